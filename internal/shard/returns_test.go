package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// replyTo is a reply that the desk's entry at a position sent.
func replyTo(asker string, position uint64, data []byte) *pb.Command {
	message := answer(asker, "q")
	message.Data = data
	return st.Deliver(&pb.OutboxItems{From: desk, Destination: &pb.OutboxItems_To{To: asker}, OutboxItems: []*pb.OutboxItem{
		{Position: position, Content: &pb.OutboxItem_Message{Message: message}},
	}})
}

func (r *rig) retireNew(subject string) {
	r.ok(r.begin(subject, runA))
	r.ok(r.step(subject, &entry{Retires: new(tesselv1.Retirement)}))
}

// returns lists, page by page, the positions of the replies that could be returned to the desk again.
func (r *rig) returns() (pages [][]uint64) {
	for after := (*pb.OutboxItem)(nil); ; {
		page, err := shard.Returns(r.tables, &pb.OutboxItems{From: retiredJob, Destination: &pb.OutboxItems_To{To: desk}}, after)
		require.NoError(r, err)
		if len(page) == 0 {
			return pages
		}
		var positions []uint64
		for _, after = range page {
			positions = append(positions, after.GetMessage().Answer.Origin.Position)
		}
		pages = append(pages, positions)
	}
}

const retiredJob = "yard/job/retired"

func TestOnlyAReturnThatWasDeliveredCanBeSentAgain(t *testing.T) {
	r := newRig(t)
	r.retireNew(retiredJob)
	r.ok(replyTo(retiredJob, 1, nil))
	r.ok(&pb.Command{Command: &pb.Command_DiscardMessages{DiscardMessages: &pb.DiscardMessages{
		Request: &tesselv1.DiscardMessagesRequest{Subject: retiredJob, To: desk, Through: 2, By: "kim", Reason: "a mistake"},
	}}})
	r.ok(r.begin(desk, runA))
	r.ok(r.step(desk, r.asking(retiredJob, "refused")))
	r.carry()
	for position := range uint64(3) {
		r.ok(replyTo(retiredJob, 3+position, make([]byte, 100<<10)))
	}
	require.Empty(t, r.returns())
	r.carry()
	r.carry()
	r.reopen()
	require.Equal(t, [][]uint64{{3, 4}, {5}}, r.returns())
}

func TestAReturnExpiresWithTheHistoryOfItsAge(t *testing.T) {
	e := newExpiring(t)
	e.retireNew(retiredJob)
	for i := range 2 {
		e.wall++
		e.tick()
		e.ok(replyTo(retiredJob, uint64(i+1), nil))
		e.carry()
		if i == 0 {
			e.sealThrough(5, 7)
		}
	}
	require.Empty(t, e.give(e.first[job], e.first[other]))
	require.Empty(t, e.cut())
	require.Equal(t, [][]uint64{{1, 2}}, e.returns(), "both are younger than that history")

	e.clock, e.wall, e.span = e.clock+keptMS, e.wall+keptMS, &pb.ExpirySpan{Segment: 2, Through: 5, DatedBy: 3}
	last := e.first[job].CloneVT()
	last.After, last.Through, last.Hash = 2, 3, e.image(job).Hash
	last.Snapshot.Position, last.Snapshot.Hash = 3, last.Hash
	require.Empty(t, e.give(last))
	require.Equal(t, [][]uint64{{1, 2}}, e.returns())
	require.Empty(t, e.cut())
	require.Equal(t, [][]uint64{{2}}, e.returns())
	dates := 0
	for key := range e.tables.rows {
		if key[0] == '*' {
			dates++
		}
	}
	require.Equal(t, 1, dates)
}

func TestAReturnAwaitsARulingIfItsReplyWasLost(t *testing.T) {
	abandoned := func(r *rig) { require.Nil(t, r.forced(r.step(desk, new(entry))).Refusal) }
	restored := func(r *rig) {
		r.restore(floor, ranOnMS)
		r.ok(r.beginAt(desk, floor+1))
	}
	const abroad = "far/job/retired"
	for name, c := range map[string]struct {
		asker string
		goOn  func(*rig)
	}{
		"no step since":                 {retiredJob, func(*rig) {}},
		"an abandonment":                {retiredJob, abandoned},
		"an abandonment, to other site": {abroad, abandoned},
		"a restore":                     {abroad, restored},
	} {
		t.Run(name, func(t *testing.T) {
			// The desk keeps two entries. A reply comes before its asker retires, or after.
			for _, waited := range []bool{false, true} {
				for position, want := range map[uint64]int{2: 1, 3: 0} {
					asker, replier := newRig(t), newRig(t)
					asker.ok(asker.begin(c.asker, runA))
					retire, reply := asker.step(c.asker, &entry{Retires: new(tesselv1.Retirement)}), replyTo(c.asker, position, nil)
					for _, command := range map[bool][]*pb.Command{false: {retire, reply}, true: {reply, retire}}[waited] {
						asker.ok(command)
					}
					replier.ok(replier.begin(desk, runA))
					replier.ok(replier.step(desk, new(entry)))
					c.goOn(replier)
					back := asker.fronts()[0]
					back.ToForcings = nil
					replier.ok(st.Deliver(back))
					require.Len(t, replier.inbox(desk), want)
					require.EqualValues(t, 1-want, replier.Query(st.Describe(desk)).GetDescription().ParkedCount)
				}
			}
		})
	}
}

func TestAReplyThatIsTurnedBackAgainAfterALossAwaitsARuling(t *testing.T) {
	again := func(asker string) *pb.Command {
		reply := replyTo(asker, 1, nil)
		reply.GetDeliver().OutboxItems[0].LostSinceUnixMs = 1
		return reply
	}
	for asker, lose := range map[string]func(*rig, string){
		retiredJob:          func(r *rig, asker string) { require.Nil(t, r.forced(again(asker)).Refusal) },
		"far/job/abandoned": func(r *rig, asker string) { require.Nil(t, r.forced(again(asker)).Refusal) },
		"far/job/restored": func(r *rig, asker string) {
			r.restore(floor, ranOnMS)
			reply := replyTo(asker, 1, nil)
			reply.GetDeliver().OutboxItems[0].FirstSentIn = shard.FirstEra
			r.ok(reply)
		},
	} {
		for _, hadFirst := range []bool{false, true} {
			lost, survivor, replier := newRig(t), newRig(t), newRig(t)
			replier.ok(replier.begin(desk, runA))
			lost.retireNew(asker)
			survivor.retireNew(asker)
			if lost.ok(replyTo(asker, 1, nil)); hadFirst {
				replier.ok(st.Deliver(lost.fronts()[0]))
			}
			lose(survivor, asker)
			replier.ok(st.Deliver(survivor.fronts()[0]))
			require.Len(t, replier.inbox(desk), 1, asker)
			require.Equal(t, hadFirst, replier.Query(st.Describe(desk)).GetDescription().ParkedCount == 1, asker)
		}
	}
}

// returnLate has a live asker send back the first reply in its inbox.
func (r *rig) returnLate(asker string) {
	item := r.inbox(asker)[0]
	back := shard.TurnBack(item.GetMessage(), refusal.New(refusal.Late, "it is"))
	r.ok(r.step(asker, &entry{Takes: item.Sequence, EchoMs: item.EchoMs, EchoUntilUnixMs: item.EchoUntilUnixMs, Messages: []*tesselv1.Message{back}}))
}

// isHeld delivers an asker's return, and reports whether it awaits a ruling.
func (r *rig) isHeld(asker *rig) bool {
	back := asker.fronts()[0]
	back.ToForcings = nil
	r.ok(st.Deliver(back))
	parked := r.Query(st.Describe(desk)).GetDescription().ParkedCount
	require.EqualValues(r, 1, len(r.inbox(desk))+int(parked))
	return parked == 1
}

func TestALiveAskersReturnAwaitsARulingIfItsReplyWasLost(t *testing.T) {
	const here, abroad = "yard/job/alive", "far/job/alive"
	abandoned := func(r *rig) { require.Nil(t, r.forced(r.step(desk, new(entry))).Refusal) }
	asleep := func(r *rig) { r.restore(floor, ranOnMS) }
	restored := func(r *rig) {
		asleep(r)
		r.ok(r.beginAt(desk, floor+1))
	}
	// The desk keeps two entries, and then may write a third.
	for name, c := range map[string]struct {
		asker                string
		goOn                 func(*rig)
		position, era, leaps uint64
		held                 bool
	}{
		"past the end":                       {asker: here, goOn: func(*rig) {}, position: 3, held: true},
		"before an abandonment":              {asker: here, goOn: abandoned, position: 2},
		"abandoned":                          {asker: here, goOn: abandoned, position: 3, held: true},
		"after an abandonment":               {asker: here, goOn: abandoned, position: 3, leaps: 2},
		"abandoned, from abroad":             {asker: abroad, goOn: abandoned, position: 3, leaps: 7 << 32, held: true},
		"before a restore":                   {asker: abroad, goOn: restored, position: 2, leaps: 7 << 32},
		"past the backup":                    {asker: abroad, goOn: restored, position: 3, held: true},
		"after a restore":                    {asker: abroad, goOn: restored, position: 3, era: floor},
		"of another restore":                 {asker: abroad, goOn: restored, position: 2, era: floor - 1, held: true},
		"before a restore, with no step yet": {asker: abroad, goOn: asleep, position: 2},
		"of a later abandonment":             {asker: abroad, goOn: restored, position: 2, leaps: 2, held: true},
		"the same, with no step yet":         {asker: abroad, goOn: asleep, position: 2, leaps: 2, held: true},
	} {
		t.Run(name, func(t *testing.T) {
			asker, replier, reply := newRig(t), newRig(t), replyTo(c.asker, c.position, nil)
			sent := reply.GetDeliver().OutboxItems[0]
			sent.Era, sent.Leaps = c.era, c.leaps
			asker.ok(asker.begin(c.asker, runA))
			asker.ok(reply)
			asker.returnLate(c.asker)
			replier.ok(replier.begin(desk, runA))
			replier.ok(replier.step(desk, new(entry)))
			c.goOn(replier)
			require.Equal(t, c.held, replier.isHeld(asker))
		})
	}
}

func TestAReplyThatMayRepeatIsRuledOnOnce(t *testing.T) {
	const asker = "yard/job/1"
	retire := func(r *rig) { r.ok(r.step(asker, &entry{Retires: new(tesselv1.Retirement)})) }
	ruleNew := func(r *rig) {
		r.ok(&pb.Command{Command: &pb.Command_Unpark{Unpark: &pb.Unpark{Subject: asker, Id: r.Query(st.Describe(asker)).GetDescription().Parked[0].Id}}})
		r.tick()
	}
	// The desk's lost steps sent the asker something else.
	repeat := func(r *rig) {
		again := replyTo(asker, 1, nil)
		again.GetDeliver().FromCuts = []*pb.OutboxItem{{Position: 1, Leaps: 2}}
		sent := again.GetDeliver().OutboxItems[0]
		sent.Leaps, sent.EchoMs = 2, 5
		r.ok(again)
	}
	for name, c := range map[string]struct {
		steps []func(*rig)
		held  bool
	}{
		"at the replier, if the asker has retired": {[]func(*rig){retire, repeat}, true},
		"at the asker, which finds it late":        {[]func(*rig){repeat, ruleNew, func(r *rig) { r.returnLate(asker) }}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r, replier, lost := newRig(t), newRig(t), replyTo(asker, 1, nil)
			lost.GetDeliver().OutboxItems[0].Content = &pb.OutboxItem_Message{Message: &tesselv1.Message{To: asker, Command: "do"}}
			r.ok(r.begin(asker, runA))
			r.ok(lost)
			r.ok(r.taking(asker, nil))
			for _, step := range c.steps {
				step(r)
			}
			require.Zero(t, r.Query(st.Describe(asker)).GetDescription().ParkedCount)
			replier.ok(replier.begin(desk, runA))
			require.Equal(t, c.held, replier.isHeld(r))
		})
	}
}

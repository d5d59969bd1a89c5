package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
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
			positions = append(positions, after.Reply.Position)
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

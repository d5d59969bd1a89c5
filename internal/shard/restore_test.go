package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const floor, ranOnMS = 1000, 60_000

func (r *rig) restore(epochFloor uint64, spanMS int64) {
	r.apply(&pb.Batch{Format: shard.BatchFormat, Restore: &pb.Restoration{EpochFloor: epochFloor, UntilUnixMs: spanMS}})
	r.reopen()
}

func (r *rig) beginAt(subject string, epoch uint64) *pb.Command {
	return r.step(subject, &entry{Run: runB, Epoch: epoch, Begin: &tesselv1.Begin{Host: hostOf(runB)}})
}

func restored(situation func(*rig)) func(*rig) {
	return func(r *rig) {
		situation(r)
		r.restore(floor, ranOnMS)
		r.ok(r.beginAt(job, floor+1))
	}
}

func reopened(r *rig) {
	restored(func(*rig) {})(r)
	r.ok(r.step(job, &entry{EchoMs: ranOnMS, Commitments: changes{plain("c")}}))
}

func TestARestoreFencesEveryEarlierRunAndEpoch(t *testing.T) {
	r := newRig(t)
	waiting(r)
	r.restore(floor, ranOnMS)
	r.expect(pb.Verdict_RUN_ENDED, r.step(job, &entry{Run: runA}))
	// These began after the backup.
	r.expect(pb.Verdict_FENCED, r.beginAt(job, 2))
	r.expect(pb.Verdict_FENCED, r.step(job, &entry{Run: runB, Epoch: 2}))
	r.expect(pb.Verdict_FENCED, r.beginAt(other, 1))
	r.ok(r.beginAt(other, r.image(other).EpochFloor+1))
}

func TestNoHostCanStartAnEchoOrCallItUnstarted(t *testing.T) {
	all := map[string]changes{
		"release": {st.Release("c")},
		"unstart": {st.Settle("c", cancelled, unstarted)},
		"fulfil":  {st.Settle("c", fulfilled, byReport)},
		"doubt":   {st.Doubt("c")},
		"done":    {st.Doubt("c"), st.Settle("c", fulfilled, byLookup)},
		"closed":  {st.Doubt("c"), st.Settle("c", cancelled, byLookup)},
		"fresh":   {st.Doubt("c"), freshKey(1)},
		"again":   {st.HandBack("c"), st.Release("c")},
	}
	for name, c := range map[string]struct {
		situation func(*rig)
		allowed   []string
	}{
		"waiting":    {restored(waiting), []string{"doubt", "done"}},
		"released":   {restored(released), []string{"doubt", "done"}},
		"given back": {restored(told(released, open)), []string{"doubt", "done"}},
		"claiming":   {restored(claiming), []string{"doubt"}},
		"reopened":   {reopened, []string{"doubt", "done"}},
	} {
		for change, list := range all {
			t.Run(name+"/"+change, func(t *testing.T) {
				r := newRig(t)
				c.situation(r)
				e := &entry{EchoMs: ranOnMS, Commitments: list}
				if inbox := r.inbox(job); len(inbox) > 0 {
					e.Takes = inbox[0].Sequence
				}
				if slices.Contains(c.allowed, change) {
					r.ok(r.step(job, e))
				} else {
					r.refused(refusal.WrongState, r.step(job, e))
				}
			})
		}
	}
}

func TestAHandBackFromAfterTheBackupProvesNothing(t *testing.T) {
	r := newRig(t)
	restored(released)(r)
	r.refused(refusal.WrongState, r.report(open))
}

func TestAStepThatHidesItsEchoIsRefused(t *testing.T) {
	for name, situation := range map[string]func(*rig){
		"request": func(r *rig) { r.ok(st.Queue(job, &tesselv1.RequestID{Name: "r"}, nil)) },
		"message": func(r *rig) {
			r.ok(r.begin(other, runA))
			r.ok(r.step(other, &entry{Messages: []*tesselv1.Message{{To: job, Command: "do"}}}))
		},
		"timer": func(r *rig) {
			r.ok(r.begin(job, runA))
			r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: "t", Due: timestamppb.New(time.UnixMilli(1))}}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			restored(situation)(r)
			r.wall = 2
			r.tick()
			r.carry()
			e := &entry{Takes: r.inbox(job)[0].Sequence}
			if queued := r.inbox(job)[0].GetRequest(); queued != nil {
				e.Request = &tesselv1.Handled{Id: queued.Id, Digest: chain.Digest(job, queued.Command, queued.Data)}
			}
			require.Contains(t, r.refused(refusal.WrongState, r.step(job, e)).Refusal.Reason, "echo")
			e.EchoMs = ranOnMS
			r.ok(r.step(job, e))
		})
	}
}

func TestATimersEchoShrinksByItsWaitAndOutlastsAnotherRestore(t *testing.T) {
	r := newRig(t)
	restored(func(*rig) {})(r)
	timer := func(name string, dueMS int64) *tesselv1.Timer {
		return &tesselv1.Timer{Name: name, Due: timestamppb.New(time.UnixMilli(dueMS))}
	}
	r.ok(r.step(job, &entry{EchoMs: ranOnMS, EchoUntilUnixMs: ranOnMS, Time: timestamppb.New(time.UnixMilli(0)), Timers: []*tesselv1.Timer{timer("a", 40_000), timer("b", 90_000)}}))
	for range 2 {
		timers := r.image(job).Timers
		require.Equal(t, []uint64{20_000, 1}, []uint64{timers[0].EchoMs, timers[1].EchoMs})
		r.restore(2*floor, 1000)
	}
}

func TestOnlyARulingFromAfterTheLastRestoreEndsAnEcho(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	timer := func(name string, dueMS int64) *tesselv1.Timer {
		return &tesselv1.Timer{Name: name, Due: timestamppb.New(time.UnixMilli(dueMS))}
	}
	r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{timer("a", 40_000), timer("b", 90_000)}}))
	requireEchoes := func(a, b uint64) {
		timers := r.image(job).Timers
		require.Equal(t, []uint64{a, b}, []uint64{timers[0].EchoMs, timers[1].EchoMs})
	}
	ending := &tesselv1.EchoEnding{By: "ops"}
	rule := st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_EndEcho{EndEcho: ending}})
	r.restore(floor, ranOnMS)
	r.ok(rule)
	r.restore(2*floor, ranOnMS)
	require.Empty(t, r.inbox(job))
	r.ok(r.beginAt(job, 2*floor+1))
	requireEchoes(20_000, 1)

	r.ok(st.Queue(job, &tesselv1.RequestID{Name: "r"}, nil))
	r.ok(rule)
	r.ok(rule)
	inbox := r.inbox(job)
	require.Len(t, inbox, 2)
	handled := &tesselv1.Handled{Id: inbox[0].GetRequest().Id, Digest: chain.Digest(job, inbox[0].GetRequest().Command, inbox[0].GetRequest().Data)}
	r.refused(refusal.WrongState, r.step(job, &entry{Takes: inbox[0].Sequence, Request: handled, EndsEcho: ending}))
	r.ok(r.step(job, &entry{Takes: inbox[1].Sequence, EndsEcho: inbox[1].GetEndEcho()}))
	requireEchoes(20_000, 0)
}

func endingEcho() *pb.Command {
	return st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_EndEcho{EndEcho: &tesselv1.EchoEnding{By: "ops"}}})
}

func TestARulingMeetsTheMessagesOfItsMoment(t *testing.T) {
	const outlived = ranOnMS // The restore was at 0.
	for name, c := range map[string]struct {
		ruledAt int64
		then    func(*rig)
		echoMS  uint64
	}{
		"one that was on its way": {outlived, func(r *rig) { r.wall += 9_000 }, 0},
		"a later one":             {outlived, func(r *rig) { r.wall += 10_000 }, ranOnMS},
		"too soon":                {outlived - 1, func(r *rig) { r.wall += 9_000 }, ranOnMS},
		"after another restore":   {outlived, func(r *rig) { r.restore(2*floor, ranOnMS) }, ranOnMS},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			restored(func(*rig) {})(r)
			r.ok(r.beginAt(other, floor+1))
			r.ok(r.step(other, &entry{EchoMs: ranOnMS, EchoUntilUnixMs: ranOnMS, Messages: []*tesselv1.Message{{To: job, Command: "do"}}}))
			r.wall = c.ruledAt
			r.apply(st.Batch(r.clock, r.wall, endingEcho()))
			c.then(r)
			r.apply(st.Batch(r.clock, r.wall, st.Deliver(r.fronts()[0])))
			require.Equal(t, c.echoMS, r.inbox(job)[0].EchoMs)
		})
	}
}

func TestARulingThatWaitsSparesWhatItCountedAsStaying(t *testing.T) {
	r := newRig(t)
	restored(func(*rig) {})(r)
	set := func(name string, waitMS int64) {
		r.ok(r.step(job, &entry{
			EchoMs: ranOnMS, EchoUntilUnixMs: ranOnMS, Time: timestamppb.New(time.UnixMilli(0)),
			Timers: []*tesselv1.Timer{{Name: name, Due: timestamppb.New(time.UnixMilli(waitMS))}},
		}))
	}
	set("a", 40_000)
	set("b", 90_000)
	require.EqualValues(t, 1, r.ok(endingEcho()).EchoesStaying)
	set("a", 80_000)
	ruling := r.inbox(job)[0]
	r.ok(r.step(job, &entry{Takes: ruling.Sequence, EndsEcho: ruling.GetEndEcho()}))
	timers := r.image(job).Timers
	require.Equal(t, []uint64{1, 0}, []uint64{timers[0].EchoMs, timers[1].EchoMs})
}

func TestAnOlderTractorIsGivenNoRulingThatEndsAnEcho(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: "t", Due: timestamppb.New(time.UnixMilli(90_000))}}}))
	r.restore(floor, ranOnMS)
	older := &tesselv1.Host{Name: "t1", Class: tesselv1.HostClass_TRACTOR, Boot: 1, LeaseMs: 60_000, Version: 3}
	r.ok(r.step(job, &entry{Run: runB, Epoch: floor + 1, Begin: &tesselv1.Begin{Host: older}}))
	r.ok(st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_EndEcho{EndEcho: &tesselv1.EchoEnding{By: "ops"}}}))
	require.Empty(t, r.inbox(job))
}

// forged gives another entry under the hash of the second.
type forged struct{ shard.Reader }

func (f forged) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	return f.Reader.Links(subject, after, func(link shard.Link) bool {
		if link.Position == 2 {
			link.Entry = append(slices.Clone(link.Entry), 0)
		}
		return visit(link)
	})
}

func TestACensusChecksEveryChain(t *testing.T) {
	r, sum, goOn := newRig(t), &pb.BackupSummary{Verified: true}, func() error { return nil }
	released(r)
	r.ok(r.begin(other, runA))
	require.NoError(t, shard.Census(r.tables, sum, goOn))
	require.Equal(t, []uint64{2, 3, 1, 1}, []uint64{sum.Subjects, sum.Entries, sum.Unsettled, sum.HighestEpoch})
	require.ErrorContains(t, shard.Census(forged{r.tables}, sum, goOn), "entry 2 of")
}

func TestAReaderIsToldOfARestoreThatAnEarlierReleaseMade(t *testing.T) {
	const era = 1_700_000_000_000
	r := newRig(t)
	inFormat3 := func(batch *pb.Batch) {
		batch.Format = 3
		r.apply(batch)
	}
	write := func(command *pb.Command) { inFormat3(st.Batch(r.clock, r.wall, command)) }
	write(r.begin(job, runA))
	write(r.step(job, &entry{}))
	inFormat3(&pb.Batch{Restore: &pb.Restoration{EpochFloor: era, UntilUnixMs: ranOnMS}})
	write(r.beginAt(job, era+1))
	write(r.step(job, &entry{}))
	r.ok(r.step(job, &entry{}))
	for after := uint64(3); after <= 5; after++ {
		page := r.Query(&pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: job, After: after}}}).GetJournal()
		require.Equal(t, uint64(5), page.GetHead())
		require.Equal(t, new(uint64(2)), page.RestoredAfter)
	}

	r.ok(r.send("north/dock/d", 1, 1))
	eras := r.fronts()[0].FromEras
	require.Len(t, eras, 1, "another site must hear of it too, or it takes an echo for a new message")
	require.Zero(t, eras[0].After)
}

// leapingRig also returns a check that a message which is delivered after a forced recovery at some time gets a far later sequence.
func leapingRig(t *testing.T) (*rig, func(forcedAt uint64, why string)) {
	r, last, sent, forcings := newRig(t), uint64(0), uint64(0), uint64(0)
	r.ok(r.begin(job, runA))
	return r, func(forcedAt uint64, why string) {
		sent++
		batch := st.Batch(r.clock, r.wall, st.Deliver(&pb.OutboxItems{
			From: other, Destination: &pb.OutboxItems_To{To: job},
			OutboxItems: []*pb.OutboxItem{{Position: sent, Content: &pb.OutboxItem_Message{Message: &tesselv1.Message{To: job, Command: "do"}}}},
		}))
		if forcings++; forcedAt == 0 { // The restore is of a backup from before them.
			forcings = 0
		}
		batch.Term, batch.Forcings = forcedAt*1_000_000_000+2, forcings
		require.Equal(t, pb.Verdict_ACCEPTED, r.apply(batch)[0].Verdict)
		inbox := r.inbox(job)
		require.Len(t, inbox, int(sent))
		require.Greater(t, inbox[sent-1].Sequence, last+1<<29, why)
		last = inbox[sent-1].Sequence
	}
}

func TestRestoresAndAbandonmentsEachLeapPastTheOthersSequences(t *testing.T) {
	const at = 1_800_000_000
	r, requireLeap := leapingRig(t)
	r.restore(at*1000, ranOnMS)
	requireLeap(0, "a restore")
	requireLeap(at+10, "an abandonment after it")
	requireLeap(at+20, "another")
	r.restore((at+30)*1000, ranOnMS)
	requireLeap(0, "a restore after those")
	requireLeap(at-3600, "an abandonment by a clock that is behind")
}

func TestEachAbandonmentLeapsThoughTheClockIsBehindTheRestore(t *testing.T) {
	const at = 1_800_000_000
	r, requireLeap := leapingRig(t)
	r.restore(at*1000, ranOnMS)
	requireLeap(0, "a restore")
	requireLeap(at-3600, "an abandonment by a clock that is behind")
	requireLeap(at-3500, "the second abandonment")
	requireLeap(at-3496, "the third")
	r.restore((at+12)*1000, ranOnMS)
	requireLeap(0, "a restore as soon as three abandonments allow")
}

func TestARestoreMarksEveryTimerAPageAtATime(t *testing.T) {
	const each, subjects = 7, 2*limits.PageItems/7 + 1
	r := newRig(t)
	for i := range subjects {
		id, step := fmt.Sprint("site/job/", i), &entry{Run: runA, Epoch: 1, Begin: &tesselv1.Begin{Host: hostOf(runA)}}
		for n := range each {
			step.Timers = append(step.Timers, &tesselv1.Timer{Name: fmt.Sprint("t", n), Due: timestamppb.New(time.UnixMilli(1000)), Command: "ring"})
		}
		require.Equal(t, pb.Verdict_ACCEPTED, r.apply(st.Batch(0, 0, r.step(id, step)))[0].Verdict)
	}
	for more := true; more; more = r.last.Restoring {
		before := r.tables.writes
		r.apply(&pb.Batch{Format: shard.BatchFormat, Restore: &pb.Restoration{EpochFloor: floor, UntilUnixMs: ranOnMS}})
		require.Less(t, r.tables.writes-before, 2*limits.PageItems+10, "a timer has a row and a place in an index")
	}
	r.reopen()
	for i := range subjects {
		image := r.image(fmt.Sprint("site/job/", i))
		require.Nil(t, image.Authority.Holder)
		require.Len(t, image.Timers, each)
		for _, set := range image.Timers {
			require.EqualValues(t, ranOnMS-1000, set.EchoMs)
		}
	}
}

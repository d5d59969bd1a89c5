package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func takeover(epoch uint64, to string) *pb.Command {
	return st.Takeover(&pb.Takeover{Subject: job, Epoch: epoch, To: to})
}

func confirm(run uint64, subject string) *pb.Command {
	return &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: run, Subject: subject}}}
}

func (r *rig) held(run uint64, after string) *pb.Held {
	return r.Query(&pb.Query{Query: &pb.Query_Held{Held: &pb.ListHeld{Run: run, After: after}}}).GetHeld()
}

func TestWhoMayWrite(t *testing.T) {
	begins := func(run, epoch uint64) *entry {
		return &entry{Run: run, Epoch: epoch, Begin: &tesselv1.Begin{Host: hostOf(run)}}
	}
	handOver := func(to string) func(*rig) { return func(r *rig) { r.ok(r.handOver(to)) } }
	after := func(commands ...*pb.Command) func(*rig) {
		return func(r *rig) {
			for _, command := range commands {
				r.ok(command)
			}
		}
	}
	for name, c := range map[string]struct {
		holder uint64
		setup  func(*rig)
		entry  *entry
		want   pb.Verdict
	}{
		"the holder":                       {runA, after(), &entry{}, pb.Verdict_ACCEPTED},
		"another run":                      {runA, after(), &entry{Run: runB}, pb.Verdict_FENCED},
		"another epoch":                    {runA, after(), &entry{Epoch: 2}, pb.Verdict_FENCED},
		"a begin while held":               {runA, after(), begins(runB, 2), pb.Verdict_FENCED},
		"a begin by the holder":            {runA, after(), begins(runA, 2), pb.Verdict_FENCED},
		"after handing over":               {runA, handOver(""), &entry{Run: runA}, pb.Verdict_FENCED},
		"a begin after a hand-over":        {runA, handOver(""), begins(runB, 2), pb.Verdict_ACCEPTED},
		"a begin of a spent epoch":         {runA, handOver(""), begins(runB, 1), pb.Verdict_FENCED},
		"a begin that skips an epoch":      {runA, handOver(""), begins(runB, 3), pb.Verdict_BROKEN_CHAIN},
		"an epoch that has not begun":      {runA, handOver(""), &entry{Run: runB, Epoch: 2}, pb.Verdict_BROKEN_CHAIN},
		"the pinned host":                  {runA, handOver("s2"), begins(runB, 2), pb.Verdict_ACCEPTED},
		"another than the pinned host":     {runA, handOver("s2"), begins(runC, 2), pb.Verdict_FENCED},
		"a fenced run":                     {runA, after(st.Fence(runA, false)), &entry{Run: runA}, pb.Verdict_RUN_ENDED},
		"a begin by a fenced run":          {runA, after(st.Fence(runA, false)), begins(runA, 2), pb.Verdict_RUN_ENDED},
		"a run fenced before it began":     {runA, after(st.Fence(runA, false), st.Fence(runB, false)), begins(runB, 2), pb.Verdict_RUN_ENDED},
		"a run that was taken over":        {runA, after(takeover(1, "")), &entry{Run: runA}, pb.Verdict_FENCED},
		"a tractor's reboot":               {firstBoot, after(), begins(secondBoot, 2), pb.Verdict_ACCEPTED},
		"a server on a tractor's subject":  {firstBoot, after(), begins(runA, 2), pb.Verdict_FENCED},
		"a tractor on a server's subject":  {runA, after(), begins(firstBoot, 2), pb.Verdict_FENCED},
		"a reboot after a fence":           {firstBoot, after(st.Fence(firstBoot, false)), begins(secondBoot, 2), pb.Verdict_FENCED},
		"a reboot after a takeover":        {firstBoot, after(takeover(1, "")), begins(secondBoot, 2), pb.Verdict_FENCED},
		"a tractor that was given it back": {firstBoot, after(st.Fence(firstBoot, false), takeover(1, "tractor")), begins(secondBoot, 2), pb.Verdict_ACCEPTED},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, c.holder))
			c.setup(r)
			r.expect(c.want, r.step(job, c.entry))
		})
	}
}

func TestAStepMustExtendTheHead(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	hash := r.image(job).Hash
	r.expect(pb.Verdict_BROKEN_CHAIN, st.Step(job, hash, &entry{Position: 3, Epoch: 1, Run: runA}))
	r.expect(pb.Verdict_BROKEN_CHAIN, st.Step(job, make([]byte, 32), &entry{Position: 2, Epoch: 1, Run: runA}))
	r.ok(st.Step(job, hash, &entry{Position: 2, Epoch: 1, Run: runA}))
	require.Equal(t, []string{job}, r.last.Appended)
	r.expect(pb.Verdict_BROKEN_CHAIN, st.Step(job, hash, &entry{Position: 2, Epoch: 1, Run: runA, Events: []*tesselv1.Event{{}}}))
}

func TestARepeatIsSavedAndAStaleStepIsToldTheHolder(t *testing.T) {
	r := newRig(t)
	first := r.begin(job, runA)
	r.ok(first)
	stale := r.step(job, &entry{})
	r.ok(st.Fence(runA, false))
	r.ok(r.begin(job, runB))
	r.idle(first)
	for _, command := range []*pb.Command{stale, confirm(runA, job)} {
		result := r.expect(pb.Verdict_RUN_ENDED, command)
		require.Equal(t, "2 s2", fmt.Sprint(result.Epoch, " ", result.Holder))
	}
	require.Len(t, r.machine.Runs(), 1)
}

func TestConfirm(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.idle(confirm(runA, job))
	r.expect(pb.Verdict_FENCED, confirm(runB, job))
	r.ok(takeover(1, ""))
	r.expect(pb.Verdict_FENCED, confirm(runA, job))
	r.idle(confirm(runA, ""))
	r.ok(st.Fence(runA, false))
	r.expect(pb.Verdict_RUN_ENDED, confirm(runA, ""))
}

func TestAPinLastsUntilItsHolderIsFenced(t *testing.T) {
	r := newRig(t)
	r.ok(takeover(0, "tractor"))
	r.ok(r.begin(job, firstBoot))
	r.ok(r.begin(other, firstBoot))
	r.ok(r.begin(other, secondBoot))
	require.Equal(t, "tractor", r.image(job).Authority.PinnedTo, "a reboot is no failure")
	r.ok(r.begin(job, secondBoot))
	r.ok(st.Fence(secondBoot, false))
	r.ok(r.begin(job, runA))
	require.Empty(t, r.image(job).Authority.PinnedTo)
}

func TestALateTakeoverDoesNothing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.refused(refusal.WrongState, takeover(2, ""))
	r.ok(takeover(1, "gone"))
	r.ok(takeover(1, "s2"))
	r.idle(takeover(1, "gone"))
	r.ok(r.begin(job, runB))
	r.idle(takeover(1, "s3"))
	for i := range 100 {
		r.ok(takeover(2, fmt.Sprint("host", i)))
	}
	r.refused(refusal.Overloaded, takeover(2, "s1"))
}

func TestAPinToAnAbsentHostIsClearedEachTime(t *testing.T) {
	r := newRig(t)
	unpin := st.Takeover(&pb.Takeover{Subject: job, Epoch: 1, IfAwaiting: "gone"})
	r.ok(r.begin(job, runA))
	r.idle(unpin)
	for _, reason := range []string{"first", "second"} {
		r.ok(st.Takeover(&pb.Takeover{Subject: job, Epoch: 1, To: "gone", Reason: reason}))
		r.ok(unpin)
		require.Empty(t, r.image(job).Authority.PinnedTo)
	}
	r.ok(takeover(1, "s2"))
	r.idle(unpin)
}

func TestASuccessorWaitsOnlyWhileAnActionMayStart(t *testing.T) {
	released := changes{plain("c"), st.Release("c")}
	for name, c := range map[string]struct {
		owes  changes
		end   *pb.Command
		quiet uint64
	}{
		"fenced":             {released, st.Fence(runA, false), barrierMS - 10},
		"taken over":         {released, takeover(1, ""), barrierMS - 10},
		"in doubt":           {append(released[:2:2], st.Doubt("c")), st.Fence(runA, false), barrierMS - 10},
		"nothing released":   {changes{plain("c")}, st.Fence(runA, false), 0},
		"settled":            {append(released[:2:2], st.Settle("c", fulfilled, byReport)), st.Fence(runA, false), 0},
		"fenced and stopped": {released, st.Fence(runA, true), 0},
		"taken and stopped":  {released, st.Takeover(&pb.Takeover{Subject: job, Epoch: 1, Stopped: true}), 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.clock = 5000
			r.ok(r.begin(job, runA, c.owes...))
			r.ok(c.end)
			r.clock += 10
			begin := r.begin(job, runB)
			require.Equal(t, c.quiet, r.ok(begin).GetQuietMs())
			r.clock = 0
			require.Equal(t, c.quiet, r.idle(begin).GetQuietMs(), "a repeat is told too, and the clock does not go back")
			require.Equal(t, c.quiet, r.image(job).QuietMs)
			r.ok(st.Fence(runA, true))
			require.Zero(t, r.image(job).QuietMs)
		})
	}
}

func TestABarrierCountsFromTheLastLeaseThatWasGranted(t *testing.T) {
	const grain, silence = 10, 300
	for name, grant := range map[string]func(*rig) *pb.Command{
		"a step":                 func(r *rig) *pb.Command { return r.change(job, plain("d"), st.Release("d")) },
		"another subject's step": func(r *rig) *pb.Command { return r.begin(job+"-2", runA) },
		"a confirmation": func(*rig) *pb.Command {
			return &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: runA, Subject: job}}}
		},
	} {
		for _, end := range []*pb.Command{st.Fence(runA, false), takeover(1, "")} {
			r := newRig(t)
			r.ok(r.begin(job, runA, plain("c"), st.Release("c")))
			r.clock = 5000
			r.ok(grant(r))
			r.clock += grain
			r.clock += silence
			r.ok(end)
			require.EqualValues(t, barrierMS-silence, r.image(job).QuietMs, name)
		}
	}
}

func TestABarrierOutlivesLaterEpochsAndThenLapses(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c"), st.Release("c")))
	r.ok(r.handOver(""))
	require.Zero(t, r.ok(r.begin(job, runB)).GetQuietMs(), "a planned move waits for nothing")
	r.ok(st.Fence(runA, false))
	r.ok(r.handOver(""))
	require.EqualValues(t, barrierMS, r.ok(r.begin(job, runC)).QuietMs)
	r.clock = barrierMS
	r.tick()
	require.Zero(t, r.image(job).QuietMs)
}

func TestAFenceTouchesOnlyWhatIsPending(t *testing.T) {
	const subjects = 12_000
	r := newRig(t)
	var commands []*pb.Command
	for i := range subjects {
		commands = append(commands, r.begin(fmt.Sprintf("site/idle/%05d", i), runA))
	}
	r.apply(st.Batch(0, 0, commands...))
	r.ok(r.begin(job, runA, plain("c"), st.Release("c")))
	r.ok(r.begin(other, runA, plain("c")))
	r.ok(r.begin("site/job/3", runB, plain("c")))

	first := r.held(runA, "")
	rest := r.held(runA, first.Subjects[len(first.Subjects)-1])
	require.True(t, first.More && !rest.More)
	require.Equal(t, subjects+2, len(first.Subjects)+len(rest.Subjects))

	r.tables.reads, r.tables.writes = 0, 0
	r.ok(st.Fence(runA, false))
	require.Less(t, r.tables.reads+r.tables.writes, 30)
	require.True(t, r.last.RunEnded)
	pending, err := shard.Sweep(r.tables, "", 10)
	require.NoError(t, err)
	require.Equal(t, []shard.PendingSubject{{Subject: job}, {Subject: other}}, slices.DeleteFunc(pending, func(p shard.PendingSubject) bool { return p.Holder != nil }))
	require.Empty(t, r.held(runA, "").Subjects)
	require.EqualValues(t, 1, r.held(runA, "").Releases)
}

func TestHeldFollowsMoves(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c"), st.Release("c")))
	r.ok(r.handOver(""))
	require.Equal(t, []string{job}, r.last.Stirred)
	r.ok(r.begin(job, runB))
	require.Empty(t, r.held(runA, "").Subjects)
	require.EqualValues(t, 1, r.held(runA, "").Releases)
	require.Equal(t, []string{job}, r.held(runB, "").Subjects)
}

func TestTheCacheKeepsTheBusySubjectsWithinItsLimit(t *testing.T) {
	r := newRig(t)
	r.cacheBytes = 50_000
	r.ok(r.begin(job, runA))
	idle := func(i int) string { return fmt.Sprint("site/idle/", i) }
	for i := range 1000 {
		r.ok(r.begin(idle(i), runA))
		require.NotNil(t, r.machine.CachedAuthority(job))
		require.NotNil(t, r.machine.CachedAuthority(idle(max(0, i-3))), "the stalest of a sample is never among the newest")
		r.ok(r.change(job))
	}
	cached := 0
	for i := range 1000 {
		if r.machine.CachedAuthority(idle(i)) != nil {
			cached++
		}
	}
	const headBytes = 256
	require.Less(t, cached, r.cacheBytes*3/4/headBytes, "heads get three quarters, and the busy one is among them")
	require.Equal(t, r.image(idle(999)).Authority.String(), r.machine.CachedAuthority(idle(999)).String())
	r.ok(st.Fence(runA, false))
	require.Nil(t, r.machine.CachedAuthority(job).Holder)
}

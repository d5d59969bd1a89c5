package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// The survivor's history ends at survivedMS, and the rest is given up at abandonedMS.
const survivedMS, abandonedMS = 10_000, 50_000

var lostEcho = shard.Echo{MS: abandonedMS - survivedMS + 60_000, UntilUnixMS: abandonedMS + 60_000}

func newSurvivor(t *testing.T) *rig {
	r := newRig(t)
	r.wall = survivedMS
	r.tick()
	return r
}

func (r *rig) loseSteps(unixMS int64) {
	r.reopen()
	r.apply(&pb.Batch{Format: shard.BatchFormat, AbandonedUnixMs: unixMS, MostAlarms: new(uint32(0))})
	r.wall = unixMS
}

// mark applies one batch of the marking, and reports whether more is needed.
func (r *rig) mark(forcings uint64) bool {
	r.apply(&pb.Batch{Format: shard.BatchFormat, ClockMs: r.clock, Term: 1 << 30, Forcings: forcings, Marks: true, MostAlarms: new(uint32(0))})
	return r.machine.Memo().Marking()
}

func (r *rig) markAll(forcings uint64) {
	for more := true; more; {
		more = r.mark(forcings)
	}
}

func (r *rig) abandon() {
	r.loseSteps(abandonedMS)
	r.markAll(1)
}

func (r *rig) okForced(command *pb.Command) *pb.Result {
	r.Helper()
	result := r.forced(command)
	require.Nil(r, result.Refusal)
	return result
}

func (r *rig) okForcedAt(format uint32, command *pb.Command) *pb.Result {
	r.Helper()
	batch := st.Batch(r.clock, r.wall, command)
	batch.Term, batch.Forcings, batch.Format = 1<<30, 1, format
	result := r.apply(batch)[0]
	require.Nil(r, result.GetRefusal())
	return result
}

func (r *rig) base() *pb.Image {
	return r.Query(&pb.Query{Query: &pb.Query_Base{Base: &pb.GetBase{Subject: job, Version: shard.BatchFormat}}}).GetBase().Image
}

// takeUp is the entry that a tractor writes on a base.
func (r *rig) takeUp(base *pb.Image, run uint64) *pb.Command {
	return r.upload(&entry{Run: run, Epoch: max(base.Authority.Epoch, base.EpochFloor) + 1, Begin: &tesselv1.Begin{Host: hostOf(run)}})
}

func timerAt(name string, unixMS int64) []*tesselv1.Timer {
	return []*tesselv1.Timer{{Name: name, Due: timestamppb.New(time.UnixMilli(unixMS))}}
}

// owingOfEverySort has a subject with a commitment, a timer, a queued request and an undelivered message.
func (r *rig) owingOfEverySort(subject string, run uint64) {
	r.ok(r.begin(subject, run, plain("c")))
	r.ok(r.step(subject, &entry{Timers: timerAt("t", 70_000), Messages: []*tesselv1.Message{{To: other, Command: "do"}}}))
	r.ok(st.Queue(subject, &tesselv1.RequestID{Name: "r"}, nil))
}

func TestAnAbandonmentMarksWhatARestoreDoes(t *testing.T) {
	abandoned, restored := newSurvivor(t), newSurvivor(t)
	for _, r := range []*rig{abandoned, restored} {
		r.owingOfEverySort(job, runA)
		r.ok(r.change(job, plain("failed"), st.Settle("failed", cancelled, unstarted)))
		r.ok(r.change(job, plain("failing"), &st.Change{Id: "failing", HandlerFailure: "no", Change: st.Settle("", cancelled, unstarted).Change}))
		r.ok(mail(other, 1, 1))
		r.ok(r.step(job, &entry{Takes: r.inbox(job)[1].Sequence, Parked: &tesselv1.Parking{Cause: &tesselv1.Cause{Command: "do"}, Failure: refusal.New(refusal.HandlerFailed, "no")}}))
	}
	abandoned.abandon()
	restored.apply(&pb.Batch{Format: shard.BatchFormat, Restore: &pb.Restoration{EpochFloor: floor, TakenUnixMs: survivedMS, UntilUnixMs: lostEcho.UntilUnixMS}})
	echoes := func(r *rig) []shard.Echo {
		d := r.Query(st.Describe(job)).GetDescription()
		require.Nil(t, d.Holder)
		return []shard.Echo{
			shard.EchoIn(d.Owes[0]), shard.EchoIn(d.Inbox[0]), shard.EchoIn(d.Parked[0].Item), shard.EchoIn(r.fronts()[0].OutboxItems[0]),
			shard.EchoIn(r.commitment("failing")), shard.EchoIn(r.commitment("failed")), shard.EchoIn(d.Timers[0]),
		}
	}
	require.Equal(t, []shard.Echo{lostEcho, lostEcho, lostEcho, lostEcho, lostEcho, {}, {MS: 40_000, UntilUnixMS: lostEcho.UntilUnixMS}}, echoes(abandoned))
	require.Equal(t, echoes(restored), echoes(abandoned))
}

func TestTheMarkingIsBoundedAndOutlastsCrashesAndASecondAbandonment(t *testing.T) {
	const subjects, mostWrites, later = 1000, 2048, abandonedMS + 5000
	r := newSurvivor(t)
	for i := range subjects {
		r.owingOfEverySort(fmt.Sprint("site/job/", i), runA)
	}
	r.loseSteps(abandonedMS)
	for range 3 {
		require.True(t, r.mark(1))
	}
	r.loseSteps(later)
	for more := true; more; r.reopen() {
		before := r.tables.writes
		more = r.mark(2)
		require.LessOrEqual(t, r.tables.writes-before, mostWrites)
	}
	want := shard.Echo{MS: lostEcho.MS + 5000, UntilUnixMS: lostEcho.UntilUnixMS + 5000}
	for i := range subjects {
		d := r.Query(st.Describe(fmt.Sprint("site/job/", i))).GetDescription()
		require.Equal(t, []shard.Echo{want, want}, []shard.Echo{shard.EchoIn(d.Owes[0]), shard.EchoIn(d.Inbox[0])})
		require.Equal(t, want.UntilUnixMS, d.Timers[0].EchoUntilUnixMs)
	}
	for _, front := range r.fronts() {
		require.Equal(t, want, shard.EchoIn(front.OutboxItems[0]))
	}
}

func TestAStaleTractorsStepsAreKeptAndCountAsEchoes(t *testing.T) {
	t.Run("format 5", func(t *testing.T) { keepStaleSteps(t, 5, st.Settle("keyed", cancelled, unstarted)) })
	t.Run("now", func(t *testing.T) { keepStaleSteps(t, shard.BatchFormat) })
}

func keepStaleSteps(t *testing.T, format uint32, more ...*st.Change) {
	r := newSurvivor(t)
	r.ok(r.begin(job, firstBoot, plain("old"), keyed("keyed", "k")))
	r.carry()
	r.ok(mail(other, 1, 1))
	message := r.inbox(job)[1].Sequence
	r.abandon()

	release := r.upload(&entry{
		Takes: message, Timers: timerAt("t", 70_000), Messages: []*tesselv1.Message{{To: other, Command: "do"}},
		Commitments: append(changes{st.Release("old"), st.HandBack("old"), plain("new"), st.Release("new")}, more...),
	})
	require.EqualValues(t, barrierMS, r.okForcedAt(format, release).QuietMs, "it must start nothing")
	require.Len(t, r.fronts(), 1, "the key stays used")
	require.Equal(t, lostEcho, shard.EchoIn(r.fronts()[0].OutboxItems[0]))
	require.NotZero(t, r.image(job).Timers[0].EchoMs)

	r.okForced(r.upload(&entry{Run: secondBoot, Begin: &tesselv1.Begin{Host: hostOf(secondBoot)}}))
	standing := r.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: job}}}).GetStanding()
	require.True(t, standing.Authority.Stale, "a reboot goes on with the chain")
	require.EqualValues(t, barrierMS, standing.QuietMs)
	require.Empty(t, standing.Inbox.Items)
	renew := &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: secondBoot, Subject: job}}}
	require.Equal(t, pb.Verdict_FENCED, r.forced(renew).Verdict)

	base := r.base()
	require.Zero(t, r.okForced(r.takeUp(base, secondBoot+1)).QuietMs)
	for i, id := range []string{"old", "new"} {
		c := r.commitment(id)
		require.Equal(t, []shard.Echo{lostEcho, lostEcho}, []shard.Echo{shard.EchoIn(c), shard.EchoIn(base.Commitments[i])})
		require.Equal(t, id == "new", c.Reopened)
	}
	require.EqualValues(t, barrierMS, r.okForced(release).QuietMs, "its verdict may have been lost")
	require.Zero(t, r.okForced(r.upload(&entry{Commitments: changes{plain("later"), st.Release("later")}})).QuietMs)
	require.Zero(t, r.commitment("later").EchoMs)
}

func TestAStaleStepSettlesOnlyWhatNoLostStepCanMakeUntrue(t *testing.T) {
	onBoard := plain("horn")
	onBoard.GetOpen().OnBoard = true
	for name, c := range map[string]struct {
		changes changes
		kept    bool
	}{
		"unstarted":        {changes: changes{st.Settle("c", cancelled, unstarted)}},
		"refused":          {changes: changes{st.Release("c"), st.Settle("c", cancelled, byReport)}},
		"refused on board": {changes: changes{onBoard, st.Release("horn"), st.Settle("horn", cancelled, byReport), st.Release("c"), st.Settle("c", fulfilled, byReport)}, kept: true},
		"done":             {changes: changes{st.Release("c"), st.Settle("c", fulfilled, byReport)}, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSurvivor(t)
			r.ok(r.begin(job, firstBoot, plain("c")))
			r.abandon()
			result := r.forced(r.upload(&entry{Commitments: c.changes}))
			require.Equal(t, c.kept, r.commitment("c").State.Settled())
			require.Equal(t, !c.kept, result.Listed)
			require.Empty(t, result.Holder, "the tractor would stand by")
		})
	}
}

// Lost steps may have run the same request, and its caller may send it again with no date.
func TestOnlyAStaleChainOfFormatFiveLeavesFreedKeysUsed(t *testing.T) {
	for name, c := range map[string]struct {
		format  uint32
		takesUp bool
		stale   bool
	}{
		"format 5":       {format: 5, stale: true},
		"no stale chain": {format: 5, takesUp: true},
		"now":            {format: shard.BatchFormat},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSurvivor(t)
			r.ok(r.begin(job, firstBoot, keyed("c", "k"), st.Settle("c", cancelled, unstarted)))
			ask := &pb.Query{AsksIfStale: true, Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: job, Id: "c"}}}
			require.Equal(t, new(false), r.Query(ask).MayBeStale, "its shard has lost nothing")
			r.abandon()
			if c.takesUp {
				r.okForcedAt(c.format, r.takeUp(r.base(), secondBoot))
			} else {
				r.okForcedAt(c.format, r.upload(new(entry)))
			}
			require.Equal(t, new(c.stale), r.Query(ask).MayBeStale)
		})
	}
}

func TestAServerThatTakesOverFromAStaleTractorStartsNothingOfIts(t *testing.T) {
	r := newSurvivor(t)
	r.ok(r.begin(job, firstBoot, plain("c")))
	r.abandon()
	r.okForced(st.Takeover(&pb.Takeover{Subject: job, Epoch: 1}))
	require.Equal(t, lostEcho, shard.EchoIn(r.image(job).Commitments[0]))
	require.Equal(t, pb.Verdict_REFUSED, r.forced(r.step(job, &entry{
		Run: runA, Epoch: r.image(job).EpochFloor + 1, Begin: &tesselv1.Begin{Host: hostOf(runA)}, Commitments: changes{st.Release("c")},
	})).Verdict)
}

func TestABaseFromBeforeTheLatestAbandonmentBeginsNothing(t *testing.T) {
	r := newSurvivor(t)
	r.ok(r.begin(job, firstBoot))
	r.abandon()
	base := r.base()
	r.loseSteps(abandonedMS + 5000)
	r.markAll(2)
	require.Equal(t, pb.Verdict_FENCED, r.forced(r.takeUp(base, secondBoot)).Verdict)
}

func TestAStaleStepMayTakeARulingThatTheMarkingDropped(t *testing.T) {
	r := newSurvivor(t)
	host := hostOf(firstBoot)
	host.Version = shard.BatchFormat
	r.ok(r.step(job, &entry{Run: firstBoot, Begin: &tesselv1.Begin{Host: host}}))
	r.ok(r.step(job, waitsFor("t", 200_000, ranOnMS)))
	r.apply(st.Batch(r.clock, r.wall, endingEcho()))
	ruling := r.inbox(job)[0]
	r.abandon()
	r.okForced(r.upload(&entry{Takes: ruling.Sequence, EndsEcho: ruling.GetEndEcho()}))
	require.NotZero(t, r.image(job).Timers[0].EchoMs)
}

func TestOnlyAStaleTractorsMessagesAreHeldAsRepeats(t *testing.T) {
	for _, stale := range []bool{false, true} {
		lost, survivor, receiver := newSurvivor(t), newSurvivor(t), newSurvivor(t)
		tell := &entry{Messages: []*tesselv1.Message{{To: other, Command: "do"}}}
		lost.ok(lost.begin(job, firstBoot))
		survivor.ok(survivor.begin(job, firstBoot))
		lost.ok(lost.step(job, new(entry)))
		lost.ok(lost.step(job, tell.CloneVT()))
		receiver.ok(st.Deliver(lost.fronts()[0]))

		if survivor.abandon(); !stale {
			survivor.okForced(survivor.takeUp(survivor.base(), secondBoot))
		}
		survivor.okForced(survivor.upload(tell))
		receiver.ok(st.Deliver(survivor.fronts()[0]))
		require.Equal(t, stale, len(receiver.inbox(other)) == 1)
	}
}

func TestAMessageWhoseDeliveryWasNotRecordedIsAnEchoInAShardThatLostSteps(t *testing.T) {
	for writtenMS, want := range map[int64]shard.Echo{abandonedMS - 1: lostEcho, abandonedMS: {}} {
		sender, receiver := newSurvivor(t), newSurvivor(t)
		sender.wall = writtenMS
		sender.ok(sender.begin(job, runA))
		sender.ok(sender.step(job, &entry{Messages: []*tesselv1.Message{{To: other, Command: "do"}}}))
		receiver.abandon()
		sender.ok(&pb.Command{Command: &pb.Command_Sending{Sending: &pb.Sending{Site: "site", Forcings: []uint64{1}}}})
		receiver.okForced(st.Deliver(sender.fronts()[0]))
		require.Equal(t, want, shard.EchoIn(receiver.inbox(other)[0]))
	}
}

func TestAMessageOfFormatFourIsAnEchoInAShardThatLostStepsOfThatFormat(t *testing.T) {
	sender, receiver := newRig(t), newRig(t)
	inFormatFour := func(command *pb.Command) {
		batch := st.Batch(sender.clock, survivedMS, command)
		batch.Format = 4
		require.Nil(t, sender.apply(batch)[0].GetRefusal())
	}
	inFormatFour(sender.begin(job, runA))
	inFormatFour(sender.step(job, &entry{Messages: []*tesselv1.Message{{To: other, Command: "do"}}}))
	receiver.abandon()
	sender.ok(&pb.Command{Command: &pb.Command_Sending{Sending: &pb.Sending{Site: "site", Forcings: []uint64{1}}}})
	receiver.okForced(st.Deliver(sender.fronts()[0]))
	require.Equal(t, lostEcho.UntilUnixMS, shard.EchoIn(receiver.inbox(other)[0]).UntilUnixMS)
}

func TestARejectedStaleStepIsNoProofThatItsCommitmentNeverStarted(t *testing.T) {
	r := newSurvivor(t)
	r.ok(r.begin(job, firstBoot))
	r.abandon()
	again := r.upload(&entry{Commitments: changes{plain("c")}})
	r.okForced(st.Takeover(&pb.Takeover{Subject: job, Epoch: 1}))
	require.True(t, r.forced(again).Listed)
	require.Nil(t, r.commitment("c"))
}

func TestEpochsAfterAnAbandonmentAreAboveThoseOfItsLostSteps(t *testing.T) {
	const mostLost = (abandonedMS - survivedMS) / 20 // A subject that moved fifty times a second.
	r := newSurvivor(t)
	r.ok(r.begin(job, runA))
	r.abandon()
	for _, subject := range []string{job, other} {
		require.Equal(t, pb.Verdict_FENCED, r.forced(r.beginAt(subject, mostLost)).Verdict)
		r.okForced(r.beginAt(subject, r.image(subject).EpochFloor+1))
	}
}

func TestATractorsSuccessorWaitsForReleasesThatOnlyLostStepsHeld(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		r := newSurvivor(t)
		r.ok(r.begin(job, firstBoot))
		r.clock += 10 * leaseMS // The lost steps renewed its lease.
		r.abandon()
		r.okForced(st.Takeover(&pb.Takeover{Subject: job, Epoch: 1, Stopped: stopped}))
		require.Equal(t, !stopped, r.okForced(r.beginAt(job, r.image(job).EpochFloor+1)).QuietMs == barrierMS)
	}
}

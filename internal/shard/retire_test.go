package shard_test

import (
	"slices"
	"strings"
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

// lastStep retires the job, and takes the first item of its inbox if it has one.
func (r *rig) lastStep(list ...*st.Change) *pb.Command {
	e := &entry{Commitments: list, Retires: new(tesselv1.Retirement)}
	if items := r.inbox(job); len(items) > 0 {
		e.Takes = items[0].Sequence
	}
	return r.step(job, e)
}

func retirement(r *pb.Retire) *pb.Command {
	r.Subject, r.Retirement = job, &tesselv1.Retirement{By: "kim", Reason: "done"}
	return &pb.Command{Command: &pb.Command_Retire{Retire: r}}
}

// mail has another subject send the job some messages, and returns the command that delivered them.
func (r *rig) mail(from string, commands ...string) *pb.Command {
	e := &entry{}
	if r.image(from).Position == 0 {
		e = &entry{Run: runA, Begin: &tesselv1.Begin{Host: hostOf(runA)}}
	}
	for _, command := range commands {
		e.Messages = append(e.Messages, &tesselv1.Message{To: job, Command: command})
	}
	r.ok(r.step(from, e))
	defer r.carry()
	return st.Deliver(r.fronts()[0])
}

func (r *rig) stranded() (commands []string) {
	for _, p := range r.parked() {
		require.EqualValues(r, refusal.Retired, p.Failure.GetCode())
		commands = append(commands, p.Item.GetMessage().GetCommand())
	}
	return commands
}

// ruledOut leaves the job with a commitment that an operator has cancelled, though its run may have carried it out.
func (r *rig) ruledOut() (id string, release *tesselv1.Release) {
	id = r.start()
	r.ok(r.change(job, st.Doubt(id)))
	r.ok(st.Rule(job, id, cancelled))
	r.ok(r.take(job, st.Settle(id, cancelled, byRuling)))
	return id, r.commitment(id).Release
}

func TestARetiredSubjectLeavesATombstoneAndTakesNoMoreSteps(t *testing.T) {
	for name, retire := range map[string]func(*rig) *pb.Command{
		"by itself":      func(r *rig) *pb.Command { return r.lastStep() },
		"by an operator": func(*rig) *pb.Command { return retirement(new(pb.Retire)) },
	} {
		t.Run(name, func(t *testing.T) {
			r, first := newRig(t), &tesselv1.RequestID{Name: "first"}
			r.ok(r.begin(job, runA))
			r.ok(r.handle(job, first, "x", 0))
			r.ok(r.step(job, &entry{NewForm: true, Events: []*tesselv1.Event{{Type: "e"}}}))
			r.ok(st.Snapshot(job, r.snapshot(3)))
			r.token()
			r.ok(&pb.Command{Command: &pb.Command_Trial{Trial: &pb.Trial{Subject: job, Id: 1, Count: 1}}})
			last := retire(r)
			r.ok(last)
			r.idle(last)

			own := slices.DeleteFunc(slices.Clone(r.tables.keys), func(key string) bool { return !strings.Contains(key, job) || key[0] == 'r' }) // Request ids last their day.
			require.Equal(t, []string{"n" + job, "s" + job}, own)
			require.LessOrEqual(t, len(shard.StoredValue("s"+job, r.tables.rows["s"+job])), 5)
			after, _, err := shard.Tail(r.tables, job)
			require.NoError(t, err)
			require.EqualValues(t, 4, after, "no entry need stay on the site")
			described := r.Query(st.Describe(job)).GetDescription()
			require.True(t, described.Retired)
			require.NotNil(t, described.Recent[3].Entry.Retires)
			require.Len(t, r.machine.Runs(), 1)

			r.expect(pb.Verdict_FENCED, r.step(job, &entry{Run: runA, Epoch: 1}))
			r.expect(pb.Verdict_FENCED, r.begin(job, runB))
			r.refused(refusal.Retired, st.Takeover(&pb.Takeover{Subject: job, Epoch: described.Epoch, To: "s2"}))
			r.refused(refusal.Retired, st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: described.Epoch}}}))
			r.refused(refusal.Retired, st.Snapshot(job, r.snapshot(4)))
			r.refused(refusal.Retired, st.Queue(job, &tesselv1.RequestID{Name: "second"}, nil))
			require.EqualValues(t, 2, r.idle(st.Queue(job, first, []byte("x"))).Receipt.Position)
			r.refused(refusal.IDConflict, st.Queue(job, first, []byte("y")))

			r.restore(1<<40, 1000)
			r.expect(pb.Verdict_FENCED, r.beginAt(job, 1<<40+1))
		})
	}
}

func TestALongJournalKeepsItsSnapshotForReaders(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.record(1000, 1)
	r.ok(st.Snapshot(job, r.snapshot(900)))
	r.ok(r.lastStep())
	require.EqualValues(t, 900, r.image(job).Snapshot.GetPosition())
}

func TestASubjectDoesNotRetireWhileItOwesOrAwaitsAnything(t *testing.T) {
	for obstacle, arrange := range map[string]func(*rig){
		"unsettled commitments": func(r *rig) { r.start() },
		"timers":                func(r *rig) { r.setTimer("t", timestamppb.New(time.Unix(1e9, 0))) },
		"the handler of a commitment": func(r *rig) {
			failed := fulfil(r.start())
			failed.HandlerFailure = "a bug"
			r.refused(refusal.WrongState, r.lastStep(failed))
			r.ok(r.change(job, failed))
		},
		"parked work": func(r *rig) {
			r.mail(other, "a")
			r.ok(r.park())
		},
		"tractor": func(r *rig) {
			r.ok(r.handOver("tractor"))
			r.refused(refusal.WrongState, retirement(new(pb.Retire))) // It may have taken its subject up already.
			r.ok(r.begin(job, firstBoot))
		},
	} {
		t.Run(obstacle, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, runA))
			arrange(r)
			for _, command := range []*pb.Command{r.lastStep(), retirement(new(pb.Retire)), retirement(&pb.Retire{DryRun: true})} {
				require.Contains(t, r.refused(refusal.WrongState, command).Refusal.Reason, obstacle)
			}
		})
	}
}

func TestAnOperatorRetiresOnlyASubjectThatIsAtRest(t *testing.T) {
	r := newRig(t)
	r.refused(refusal.NotFound, retirement(new(pb.Retire)))
	r.ok(r.begin(job, firstBoot))
	r.ok(st.Fence(firstBoot, false))
	r.refused(refusal.WrongState, retirement(new(pb.Retire))) // Its lease has lapsed, and it is due its subject back.
	r.ok(r.begin(job, runA))
	r.mail(other, "a")
	r.refused(refusal.WrongState, retirement(new(pb.Retire)))
	r.ok(r.take(job))
	r.refused(refusal.WrongState, retirement(&pb.Retire{IdleAt: 2}))
	r.refused(refusal.Unavailable, retirement(&pb.Retire{Validity: &pb.Validity{Term: 9}}))
	r.idle(retirement(&pb.Retire{DryRun: true}))
	require.EqualValues(t, 4, r.ok(retirement(&pb.Retire{IdleAt: 3})).RetiredAt)
	require.Equal(t, "s1", r.last.Dismissed[0].Holder.Name)
}

func TestAnOperatorsRetirementBeginsAnEpochAboveAnyThatWasLost(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.restore(1<<40, 1000)
	r.ok(retirement(new(pb.Retire)))
	page := r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job})).GetJournal()
	require.EqualValues(t, 1<<40+1, page.Entries[1].Entry.Epoch)
	require.EqualValues(t, 1, page.GetRestoredAfter())

	r = newRig(t)
	r.ok(r.begin(job, runA))
	r.abandon()
	floor := r.image(job).EpochFloor
	r.okForced(retirement(new(pb.Retire)))
	require.Equal(t, floor+1, r.image(job).Authority.Epoch)
}

func TestWhatComesAfterALastStepIsParkedForGood(t *testing.T) {
	r, queued := newRig(t), &tesselv1.RequestID{Name: "lane", Sequence: 1}
	r.ok(r.begin(job, runA))
	r.mail(other, "last", "behind")
	r.ok(r.park())
	r.mail("site/job/3", "rival")
	r.ok(r.park())
	r.clock += 1000
	r.tick()
	r.ok(st.Queue(job, queued, nil))
	r.ok(r.lastStep())
	r.idle(r.mail("abroad/job/1", "later"))
	r.clock += uint64(time.Hour.Milliseconds())
	r.tick()

	require.ElementsMatch(t, []string{"behind", "rival", "", "later"}, r.stranded())
	pending, err := r.Pending("", 10)
	require.NoError(t, err)
	require.Empty(t, pending)
	r.refused(refusal.Retired, &pb.Command{Command: &pb.Command_Unpark{Unpark: &pb.Unpark{Subject: job}}})
	for _, p := range r.parked() {
		require.EqualValues(t, refusal.Retired, r.outcome(queued).Receipt.Refusal.GetCode())
		r.ok(&pb.Command{Command: &pb.Command_Unpark{Unpark: &pb.Unpark{Subject: job, Id: p.Id, Discard: refusal.New(refusal.Discarded, "seen")}}})
	}
	require.EqualValues(t, refusal.Retired, r.outcome(queued).GetReceipt().GetRefusal().GetCode(), "a discard forgets no request")
	stalled, err := shard.Stalled(r.tables, time.UnixMilli(0))
	require.NoError(t, err)
	require.Zero(t, stalled.Parked)
	require.EqualValues(t, refusal.Retired, r.idle(st.Queue(job, queued, nil)).Receipt.Refusal.GetCode())
}

func TestALateReportContradictsARulingOfARetiredSubject(t *testing.T) {
	for _, waitsInInbox := range []bool{false, true} {
		r := newRig(t)
		r.ok(r.begin(job, runA))
		id, release := r.ruledOut()
		commands := []*pb.Command{r.lastStep(), st.Report(job, id, release, fulfilled)}
		if waitsInInbox {
			slices.Reverse(commands)
		}
		for _, command := range commands {
			r.ok(command)
		}
		require.Equal(t, cancelled, r.commitment(id).State)
		require.Equal(t, fulfilled, r.commitment(id).Contradiction.GetState())
		require.Empty(t, r.inbox(job))
	}
}

func TestATractorsStepsAreListedIfItsSubjectRetiredAshore(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	offline := r.upload(&entry{Events: []*tesselv1.Event{{Type: "moved"}}})
	r.ok(st.Takeover(&pb.Takeover{Subject: job, Epoch: 1}))
	r.ok(r.begin(job, runA))
	r.ok(r.lastStep())
	require.True(t, r.apply(st.Batch(0, 0, offline))[0].Listed)
	require.EqualValues(t, 1, r.Query(st.Describe(job)).GetDescription().RejectedCount)
}

func TestNoSubjectRetiresUnderTheLastFormat(t *testing.T) {
	r := newRig(t)
	step := r.step(job, &entry{Run: runA, Begin: &tesselv1.Begin{Host: hostOf(runA)}, Retires: new(tesselv1.Retirement)})
	require.True(t, refusal.IsAwaitingFinish(shard.Screen(pb.Encode(retirement(new(pb.Retire))), 4).Refusal))
	batch := st.Batch(0, 0, step)
	batch.Format = 4
	r.apply(batch)
	require.NotNil(t, r.image(job).Authority.Holder, "a replica of version 4 would not see the field")
}

func TestADiscardDoesNotDecodeEveryLateMessage(t *testing.T) {
	const late = 2000
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.lastStep())
	for i := range 20 {
		r.mail("site/vessel/"+string(rune('a'+i)), slices.Repeat([]string{"scan"}, late/20)...)
	}
	allocations := func(id uint64) float64 {
		return testing.AllocsPerRun(1, func() {
			r.ok(discard(id))
			id++
		})
	}
	require.Less(t, allocations(late-1), allocations(1)+3*late) // The rig copies each key and value.
}

func TestADiscardKeepsTheOutcomeOfARetiredSubjectsRequest(t *testing.T) {
	r, queued := newRig(t), &tesselv1.RequestID{Name: "late"}
	r.ok(r.begin(job, runA))
	r.mail(other, "last")
	r.ok(st.Queue(job, queued, nil))
	r.ok(r.lastStep())
	r.ok(&pb.Command{Command: &pb.Command_Unpark{Unpark: &pb.Unpark{Subject: job, Id: r.parked()[0].Id, Discard: refusal.New(refusal.Discarded, "seen")}}})
	require.EqualValues(t, refusal.Retired, r.outcome(queued).GetReceipt().GetRefusal().GetCode())
	require.Nil(t, r.outcome(&tesselv1.RequestID{Name: "never sent"}).Receipt)
}

package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// unknownOutcome leaves c in doubt after one release.
func unknownOutcome(promise *tesselv1.Promise) func(*rig) {
	return func(r *rig) {
		r.ok(r.begin(job, runA, st.Open("c", promise)))
		if promise.Key != "" {
			r.carry()
			r.ok(r.take(job, st.Grant("c")))
		}
		r.ok(r.change(job, st.Release("c"), st.Doubt("c")))
	}
}

func TestWhatMayFollowADoubt(t *testing.T) {
	once, chosen := unknownOutcome(&tesselv1.Promise{}), unknownOutcome(&tesselv1.Promise{Key: "k"})
	deduplicated := unknownOutcome(&tesselv1.Promise{Repeat: tesselv1.Repeat_DEDUPLICATED})
	harmless := unknownOutcome(&tesselv1.Promise{Repeat: tesselv1.Repeat_HARMLESS})
	then := func(situation func(*rig), list ...*tesselv1.CommitmentChange) func(*rig) {
		return func(r *rig) { situation(r); r.ok(r.change(job, list...)) }
	}
	reported := freshKey(1)
	reported.GetFreshKey().Basis = byReport
	all := map[string]*tesselv1.CommitmentChange{
		"release": st.Release("c"), "hand back": st.HandBack("c"),
		"first key": freshKey(1), "second key": freshKey(2), "key by report": reported,
		"closed":  st.Settle("c", cancelled, tesselv1.Basis_KEY_CLOSED),
		"unstart": st.Settle("c", cancelled, unstarted), "refused": st.Settle("c", cancelled, byReport),
	}
	for name, c := range map[string]struct {
		situation func(*rig)
		allowed   []string
	}{
		"no proof":              {once, []string{"first key", "unstart", "refused"}},
		"its run's word":        {told(once, open), []string{"first key", "key by report", "hand back", "unstart", "refused"}},
		"a fresh key":           {then(once, freshKey(1)), []string{"release", "unstart"}},
		"a second doubt":        {then(once, freshKey(1), st.Release("c"), st.Doubt("c")), []string{"second key", "unstart", "refused"}},
		"chosen":                {chosen, []string{"closed", "unstart", "refused"}},
		"deduplicated":          {deduplicated, []string{"release", "first key", "unstart", "refused"}},
		"no longer wanted":      {then(deduplicated, st.CancelRequested("c")), []string{"first key", "unstart", "refused"}},
		"repeated":              {then(deduplicated, st.Release("c")), nil},
		"a repeat never began":  {told(then(deduplicated, st.Release("c")), open), nil},
		"harmless, repeated":    {then(harmless, st.Release("c")), []string{"refused"}},
		"restored":              {restored(told(once, open)), nil},
		"restored, chosen":      {restored(chosen), []string{"closed"}},
		"restored deduplicated": {restored(deduplicated), nil},
		"restored harmless":     {restored(harmless), []string{"release"}},
	} {
		for what, change := range all {
			t.Run(name+"/"+what, func(t *testing.T) {
				r := newRig(t)
				c.situation(r)
				e := &entry{EchoMs: r.commitment("c").EchoMs, Commitments: changes{change}}
				if inbox := r.inbox(job); len(inbox) > 0 {
					e.Takes = inbox[0].Sequence
				}
				if slices.Contains(c.allowed, what) {
					r.ok(r.step(job, e))
				} else {
					r.refused(refusal.WrongState, r.step(job, e))
				}
			})
		}
	}
}

func TestARunsWordCountsOnce(t *testing.T) {
	r := newRig(t)
	doubted(r)
	word := st.Report(job, "c", r.commitment("c").Release, open)
	r.ok(word)
	r.ok(r.take(job, st.HandBack("c"), st.Release("c")))
	require.Equal(t, open, r.commitment("c").State)
	r.refused(refusal.WrongState, word)
}

func TestARulingOnOneDoubtDoesNotLandOnTheNext(t *testing.T) {
	r := newRig(t)
	doubted(r)
	first := r.commitment("c")
	require.Nil(t, commitment.CheckRuledRelease(first, cancelled, 0))
	r.ok(st.Report(job, "c", first.Release, open))
	r.ok(r.take(job, st.HandBack("c"), st.Release("c")))
	r.ok(r.change(job, st.Doubt("c")))
	second := r.commitment("c")
	require.NotNil(t, commitment.CheckRuledRelease(second, cancelled, 0), "a ruling that names no release is on the first doubt")
	on := func(seen *tesselv1.Commitment) *pb.Command {
		ruling := st.Rule(job, "c", cancelled)
		ruling.GetPost().Item.GetRuling().ReleasedAt = commitment.RuledRelease(seen)
		return ruling
	}
	r.refused(refusal.WrongState, on(first))
	r.ok(on(second))
}

func TestAReleaseAfterADoubtIsNotConfirmedWhileADecisionWaits(t *testing.T) {
	wish := &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: "c", By: "operator"}}}
	for name, decision := range map[string]*pb.Command{
		"none": nil, "ruling": st.Rule(job, "c", fulfilled),
		"cancel": {Command: &pb.Command_Post{Post: &pb.Post{Subject: job, Item: wish}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			doubted(r)
			if decision != nil {
				r.ok(decision)
			}
			r.ok(r.change(job, freshKey(1), st.Release("c")))
			ask := confirm(runB, job)
			ask.GetConfirm().Commitment, ask.GetConfirm().ReleasedAt = "c", r.commitment("c").Release.Position
			if decision == nil {
				r.ok(ask)
				return
			}
			r.refused(refusal.WrongState, ask)
			if name == "ruling" {
				r.ok(r.take(job, st.Settle("c", fulfilled, byRuling)))
				r.refused(refusal.WrongState, ask)
			}
		})
	}
}

func TestASuccessorWaitsForTheLatestLeaseEverGranted(t *testing.T) {
	r := newRig(t)
	released(r)
	extend := func(ms uint32) *pb.Command {
		ask := confirm(runA, job)
		ask.GetConfirm().LeaseMs = ms
		return ask
	}
	r.ok(extend(10_000))
	r.ok(extend(2000))
	r.refused(refusal.Invalid, extend(uint32(limits.MaxExtendedLease.Milliseconds())+1))
	r.ok(st.Fence(runA, false))
	require.InDelta(t, 10_100, r.image(job).QuietMs, 50)
}

func TestALeaseThatAStepAsksForIsWaitedOut(t *testing.T) {
	r := newRig(t)
	released(r)
	asking := func(ms uint32, id string) *pb.Command {
		step := r.change(job, st.Open(id, &tesselv1.Promise{Action: "move"}), st.Release(id))
		step.GetStep().LeaseMs = ms
		return step
	}
	r.refused(refusal.Invalid, asking(uint32(limits.MaxExtendedLease.Milliseconds())+1, "d"))
	r.ok(asking(10_000, "d"))
	r.ok(asking(2000, "e"))
	r.ok(st.Fence(runA, false))
	require.InDelta(t, 10_100, r.image(job).QuietMs, 50)
}

func TestARulingOnAnEarlierKeyIsRefused(t *testing.T) {
	r := newRig(t)
	doubted(r)
	ruling := st.Rule(job, "c", cancelled)
	ruling.GetPost().Item.GetRuling().IdempotencyKey = r.commitment("c").IdempotencyKey
	r.ok(r.change(job, freshKey(1), st.Release("c"), st.Doubt("c")))
	r.refused(refusal.WrongState, ruling)
	ruling.GetPost().Item.GetRuling().IdempotencyKey = r.commitment("c").IdempotencyKey
	r.ok(ruling)
}

func TestARejectedHandBackCountsOnlyForTheReleaseThatItIsAbout(t *testing.T) {
	for name, earlier := range map[string]changes{"the saved one": nil, "a later one": {st.Doubt("c"), freshKey(1), st.Release("c")}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
			r.ok(st.Fence(firstBoot, true))
			reject := func(list ...*st.Change) {
				require.True(t, r.apply(st.Batch(r.clock, r.wall, r.upload(&entry{Run: firstBoot, Epoch: 1, Commitments: list})))[0].Listed)
			}
			reject(earlier...)
			r.ok(r.begin(job, runB))
			r.ok(r.take(job, st.Doubt("c")))
			handBack := st.HandBack("c")
			if handBack.ReleasedAt = 1; earlier != nil {
				handBack.ReleasedAt = 2
			}
			reject(handBack)
			require.Equal(t, earlier == nil, len(r.inbox(job)) > 0, "the holder is told that the saved release never started")
		})
	}
}

func TestARejectedHandBackPassesOnItsWait(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
	r.ok(st.Fence(firstBoot, true))
	handBack := st.HandBack("c")
	handBack.ReleasedAt, handBack.NotBefore = 1, &timestamppb.Timestamp{Seconds: 1_900_000_000}
	require.True(t, r.apply(st.Batch(r.clock, r.wall, r.upload(&entry{Run: firstBoot, Epoch: 1, Commitments: changes{handBack}})))[0].Listed)
	inbox := r.inbox(job)
	require.Equal(t, handBack.NotBefore.Seconds, inbox[len(inbox)-1].GetReport().GetNotBefore().GetSeconds())
}

package host_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// keyedLift is a commitment of box whose claim the test carries.
type keyedLift struct {
	*node
	id, key string
	// recorded and used are the host's answer to its grant.
	recorded, used bool
}

func (n *node) oweUnder(key string) *keyedLift {
	id := n.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: key}}}).Commitments[0]
	synctest.Wait()
	return &keyedLift{node: n, id: id, key: key}
}

// claim reports whether a batch was granted the key.
func (l *keyedLift) claim() bool {
	return l.site.apply(st.Claims(shard.LoneClaim{From: box, Key: l.key, Commitment: l.id}))[0].Granted[0]
}

func (l *keyedLift) offer(first bool) {
	l.Grant(box, l.id, first, func(recorded, used bool) { l.recorded, l.used = recorded, used })
	synctest.Wait()
}

func (l *keyedLift) shown() *tesselv1.Commitment { return l.site.commitment(box, l.id) }

// releasedEarly has a host learn that grants come to it, and then release a commitment that awaits its key.
func releasedEarly(s *site) *keyedLift {
	s.stuck.Store(true)
	a := s.start("a")
	taught := a.oweUnder("first")
	require.Nil(s.t, taught.shown().Release)
	require.True(s.t, taught.claim())
	taught.offer(true)
	l := a.oweUnder("job-88")
	require.NotNil(s.t, l.shown().Release)
	require.Zero(s.t, s.crane.called(l.id))
	return l
}

func (s *site) requireNoClaims() {
	queues, err := s.shard.Outgoing(nil, 1)
	require.NoError(s.t, err)
	require.Empty(s.t, queues)
}

func TestAKeyedCommitmentTakesTwoEntries(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		require.True(t, l.claim())
		l.offer(true)
		c := requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1)
		require.Len(t, s.journal(box), int(c.OpenedAt)+1)
		require.True(t, l.recorded)
		s.requireNoClaims()
	})
}

func TestAnEarlyReleaseStartsOnNoGrantButTheFirst(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		require.True(t, l.claim())
		require.False(t, l.claim())
		l.offer(false)
		require.Zero(t, s.crane.called(l.id))
		s.stuck.Store(false)
		pass(500 * time.Millisecond)
		require.Empty(t, requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1).Doubt)
	})
}

func TestAnEarlyReleaseTakesItsGrantFromTheInbox(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		s.stuck.Store(false)
		pass(500 * time.Millisecond)
		c := requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1)
		require.Len(t, s.journal(box), int(c.OpenedAt)+2)
		require.False(t, l.OwesOutcomes(0))
	})
}

func TestAnEarlyReleaseThatLosesItsKeyIsToldWhoHoldsIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		winner := releasedEarly(s)
		loser := winner.oweUnder(winner.key)
		s.stuck.Store(false)
		pass(900 * time.Millisecond)
		require.Equal(t, 1, s.crane.called(winner.id))
		require.Contains(t, requireSettled(t, s, loser.id, cancelled, tesselv1.Basis_UNSTARTED, 0).Settlement.Reason, winner.id)
	})
}

func TestAnEarlyReleaseGivesItsSlotUpWhileClaimsWait(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		pass(2 * time.Second)
		require.Nil(t, l.shown().Release)
		require.Nil(t, l.oweUnder("next").shown().Release)
		require.True(t, l.claim())
		l.offer(true)
		requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestACancelStopsAnEarlyRelease(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		require.True(t, l.claim())
		l.save(box, script{Cancels: []string{l.id}})
		l.offer(true)
		s.stuck.Store(false)
		pass(time.Second)
		requireSettled(t, s, l.id, cancelled, tesselv1.Basis_UNSTARTED, 0)
		again := l.oweUnder(l.key)
		pass(time.Second)
		requireSettled(t, s, again.id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestAGrantIsRecordedWithAnyOutcome(t *testing.T) {
	for _, ending := range []kind.Ending{kind.Unknown, kind.NotSent, kind.Failed} {
		synctest.Test(t, func(t *testing.T) {
			s := openSite(t)
			l := releasedEarly(s)
			s.crane.ends(ending)
			require.True(t, l.claim())
			l.offer(true)
			require.True(t, l.recorded)
			require.False(t, l.shown().AwaitingKey)
		})
	}
}

func TestASlowCallsGrantIsRecordedWhileItRuns(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		s.crane.busy.shut()
		require.True(t, l.claim())
		l.offer(true)
		pass(2 * time.Second)
		require.True(t, l.recorded)
		s.requireNoClaims()
		s.crane.busy.open()
		synctest.Wait()
		requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

// succeed has another host take over from one that hears nothing more.
func (l *keyedLift) succeed() {
	l.commands.shut()
	l.site.start("b")
	l.site.fence(l.node, false)
	l.site.stuck.Store(false)
}

func TestASuccessorThatFindsTheKeyFreeCarriesTheCommitmentOut(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		l.succeed()
		pass(200 * time.Millisecond)
		require.False(t, l.claim(), "the earlier run's claim came late, and would start its call")
		pass(5 * time.Second)
		requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1)
		require.Zero(t, s.crane.checks.Load())
	})
}

func TestASuccessorDoubtsAnEarlyReleaseThatMayHaveBeenGranted(t *testing.T) {
	for name, before := range map[string]func(*keyedLift){
		"it was granted":                 func(l *keyedLift) { l.claim() },
		"the key's shard has had a loss": (*keyedLift).loseKeys,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				l := releasedEarly(s)
				before(l)
				l.succeed()
				pass(5 * time.Second)
				require.Equal(t, inDoubt, l.shown().State)
				require.Zero(t, s.crane.called(l.id))
				require.NotZero(t, s.crane.checks.Load())
			})
		})
	}
}

func TestACallWhoseKeyIsTakenAwayIsNotCalledUnstarted(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		s.crane.busy.shut()
		require.True(t, l.claim())
		l.offer(true)
		s.accept(st.Deliver(&pb.OutboxItems{
			From: shard.ImporterSubject, Destination: &pb.OutboxItems_Key{Key: l.key},
			OutboxItems: []*pb.OutboxItem{{Position: 1, Content: &pb.OutboxItem_Claim{Claim: shard.ImporterCommitment}}},
			Holder:      &pb.HolderWord{Of: &pb.KeyHolder{Key: l.key, Subject: box, Commitment: l.id}, GaveUp: true},
		}))
		s.stuck.Store(false)
		pass(500 * time.Millisecond)
		require.False(t, l.shown().State.Settled())
		s.crane.busy.open()
		synctest.Wait()
		requireSettled(t, s, l.id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestNoRulingIsTakenOnAnEarlyReleaseUntilItsKeyIsDecided(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		winner := releasedEarly(s)
		require.True(t, winner.claim())
		winner.offer(true)
		loser := winner.oweUnder(winner.key)
		requirePutOff := func() {
			require.Equal(t, inDoubt, loser.shown().State)
			require.True(t, refusal.Is(s.apply(st.Rule(box, loser.id, fulfilled))[0].Refusal, refusal.Unavailable), "its rival's work was taken for its own")
		}
		loser.commands.shut()
		s.chosen.Store(nil)
		s.fence(loser.node, false)
		requirePutOff()
		s.stuck.Store(false)
		pass(500 * time.Millisecond)
		s.requireNoClaims()
		requirePutOff()
		s.start("b")
		pass(5 * time.Second)
		requireSettled(t, s, loser.id, cancelled, tesselv1.Basis_UNSTARTED, 0)
	})
}

func TestAnEarlyReleaseThatIsDeniedAfterALossNamesItsRivalAndTakesARuling(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		winner := releasedEarly(s)
		require.True(t, winner.claim())
		winner.offer(true)
		loser := winner.oweUnder(winner.key)
		loser.loseKeys()
		loser.succeed()
		pass(5 * time.Second)
		require.Equal(t, inDoubt, loser.shown().State)
		require.Contains(t, loser.shown().LastFailure, winner.id)
		s.accept(st.Rule(box, loser.id, cancelled))
		pass(time.Second)
		requireSettled(t, s, loser.id, cancelled, tesselv1.Basis_RULING, 0)
	})
}

// loseKeys leaves the record of a loss, which is closed.
func (l *keyedLift) loseKeys() {
	for _, ruling := range []*pb.LossRuling{{Ruling: &pb.LossRuling_Open{Open: true}}, {Ruling: &pb.LossRuling_Close{}}} {
		ruling.By, ruling.Reason = "operator", "files of keys are gone"
		l.site.accept(&pb.Command{Command: &pb.Command_LossRuling{LossRuling: ruling}})
	}
}

func TestAGrantIsAnsweredThoughAHandOverTakesItsReleaseBack(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		l := releasedEarly(s)
		pass(lease + time.Millisecond)
		l.commands.shut() // Its call waits for a new lease.
		require.True(t, l.claim())
		l.offer(true)
		moved := make(chan error, 1)
		go func() { moved <- l.HandOver(t.Context(), box, "", "drain") }()
		synctest.Wait()
		l.commands.open()
		require.NoError(t, <-moved)
		synctest.Wait()
		require.Zero(t, s.crane.called(l.id))
		require.True(t, l.used, "its courier would wait for ever, and carry the claim no further")
	})
}

package host_test

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/shard"
)

const shortLifts, longLifts = 600, kind.ShortJournal + 600

type tariff = nodetest.Tariff

func charging(t tariff) func(*host.Config) {
	return func(c *host.Config) { c.Kinds = []kind.Hosted{t.Hosted("k")} }
}

// deploy ends every host, and starts one with a build.
func (s *site) deploy(t tariff, options ...func(*host.Config)) *node {
	if last := s.chosen.Load(); last != nil {
		pass(time.Second)
		last.Close()
		s.fence(last, true)
	}
	return s.start(fmt.Sprint("h", len(s.nodes)), append(options, charging(t))...)
}

func (n *node) command(id, name string) pending {
	return n.begin(&tesselv1.SendRequest{Subject: id, Command: name, RequestId: fmt.Sprint("lane-", lanes.Add(1)), Sequence: 1})
}

// charge opens an account, and lifts so many times.
func (n *node) charge(id string, lifts int) {
	n.command(id, "open").wait(n.site.t)
	n.lift(id, lifts)
}

func (n *node) lift(id string, lifts int) {
	for ; lifts > 0; lifts -= 50 {
		var sent []pending
		for range min(lifts, 50) {
			sent = append(sent, n.command(id, "lift"))
		}
		for _, p := range sent {
			require.Equal(n.site.t, tesselv1.Status_SAVED, p.wait(n.site.t).Status)
		}
	}
}

func (n *node) requireOwed(id string, want int) {
	n.site.t.Helper()
	receipt := n.command(id, "owed").wait(n.site.t)
	require.Equal(n.site.t, strconv.Itoa(want), string(receipt.Data), receipt.Refusal)
}

func (n *node) readOwed(replay bool) *tesselv1.SubjectState {
	state, err := n.ReadState(n.site.ctx, &tesselv1.GetStateRequest{Subject: box, Replay: replay})
	require.NoError(n.site.t, err)
	return state
}

func TestAChangedApplyPassesOverItsOldSnapshots(t *testing.T) {
	for name, c := range map[string]struct {
		lifts int
		next  tariff
	}{
		"a short journal's first event": {shortLifts, tariff{Build: 2, Fee: 10, Deposit: 7}},
		"a long journal's last events":  {longLifts, tariff{Build: 2, Fee: 12, Deposit: 5}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.deploy(tariff{Build: 1, Fee: 10, Deposit: 5}).charge(box, c.lifts)
				b, want := s.deploy(c.next), c.next.Deposit+c.lifts*c.next.Fee
				require.Equal(t, strconv.Itoa(want), string(b.readOwed(false).Data))
				b.requireOwed(box, want)
				pass(2 * time.Second)
				require.Contains(t, b.Stalled().ChangedKind, box)

				var applied atomic.Int64
				c.next.Applied = &applied
				s.deploy(c.next).requireOwed(box, want)
				require.Zero(t, applied.Load(), "it replays once")
				s.deploy(tariff{Build: 1, Fee: 10, Deposit: 5}).requireOwed(box, 5+10*c.lifts)
				pass(11 * time.Minute)
				require.Empty(t, s.chosen.Load().Stalled().ChangedKind)
			})
		})
	}
}

func TestAnUnchangedApplyReplaysOnlyTheEndOfALongJournal(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.deploy(tariff{Build: 1, Fee: 10}).charge(box, longLifts)
		for build := range 3 {
			var applied atomic.Int64
			n := s.deploy(tariff{Build: uint64(2 + build), Fee: 10, Applied: &applied})
			n.requireOwed(box, 10*(longLifts+300*build))
			require.Less(t, applied.Load(), int64(1000))
			n.lift(box, 300)
			require.Empty(t, n.Stalled().ChangedKind)
		}
	})
}

func TestOneSubjectsDifferenceOutdatesTheRestOfItsKind(t *testing.T) {
	const late = "s/k/late"
	run(t, func(_ *testing.T, s *site) {
		first, next := tariff{Build: 1, Fee: 10, Deposit: 5}, tariff{Build: 3, Fee: 10, Deposit: 7}
		a := s.deploy(first)
		a.charge(box, longLifts)
		a.charge(late, longLifts)
		first.Build = 2
		s.deploy(first).charge(other, shortLifts)

		holder := s.deploy(next)
		holder.requireOwed(box, 5+10*longLifts) // Its last entries show nothing.
		holder.lift(box, 600)
		finder := s.start("finder", charging(next))
		finder.requireOwed(other, 7+10*shortLifts)
		pass(3 * time.Second)
		holder.requireOwed(box, 7+10*(longLifts+600))

		next.Build = 4
		s.deploy(next).requireOwed(late, 7+10*longLifts)
	})
}

func TestAFullReplayFindsAChangeInOldEntries(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.deploy(tariff{Build: 1, Fee: 10, Deposit: 5})
		a.charge(box, longLifts)
		require.Equal(t, tesselv1.ReplayFinding_SNAPSHOT_AGREES, a.readOwed(true).Replay)

		b := s.deploy(tariff{Build: 2, Fee: 10, Deposit: 7})
		b.lift(box, 600)
		state := b.readOwed(true)
		require.Equal(t, tesselv1.ReplayFinding_SNAPSHOT_OUTDATED, state.Replay)
		require.Equal(t, strconv.Itoa(7+10*(longLifts+600)), string(state.Data))
		b.requireOwed(box, 7+10*(longLifts+600))
		pass(time.Second)
		require.Equal(t, tesselv1.ReplayFinding_SNAPSHOT_AGREES, b.readOwed(true).Replay)
	})
}

func TestALoadDoesNotWaitLongForOldEntriesAndIsCheckedLater(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.deploy(tariff{Build: 1, Fee: 10}).charge(box, shortLifts)
		b := s.deploy(tariff{Build: 2, Fee: 12})
		var back atomic.Bool
		b.setRewrite(func(q *pb.Query, answer *pb.Answer) *pb.Answer {
			if q.GetLoad().GetSnapshotBefore() != 0 && !back.Load() {
				return shard.Refused(refusal.New(refusal.Unavailable, "the archive is away"))
			}
			return answer
		})
		began := time.Now()
		b.lift(box, 1)
		require.Less(t, time.Since(began), 2*time.Second)
		b.lift(box, 599) // Its own snapshots do not vouch for it.
		pass(time.Minute)
		back.Store(true)
		pass(5 * time.Second)
		b.requireOwed(box, 12*(shortLifts+600))
	})
}

func TestAStandbyFromAnotherBuildsSnapshotIsCheckedAtTheTakeover(t *testing.T) {
	for _, fee := range []int{10, 12} {
		t.Run(fmt.Sprint(fee), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.deploy(tariff{Build: 1, Fee: 10})
				a.charge(box, shortLifts)
				b := s.start("b", charging(tariff{Build: 2, Fee: fee}), func(c *host.Config) { c.Replicas = &replicas{site: s} })
				s.chosen.Store(a)
				s.setFollowing(b)
				a.lift(box, 10)
				pass(time.Second)
				require.EqualValues(t, 1, b.Stats().Standbys)
				s.chosen.Store(b)
				s.fence(a, true)
				b.requireOwed(box, fee*(shortLifts+10))
				require.Equal(t, fee == 10, b.Stats().WarmLoads == 1)
			})
		})
	}
}

func TestSnapshotsAreCheckedBeforeAnUpgradeIsFinished(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		unfinished := func(c *host.Config) { c.Format = func() uint32 { return shard.NamesMakers - 1 } }
		s.deploy(tariff{Build: 1, Fee: 10}, unfinished).charge(box, shortLifts)
		b := s.deploy(tariff{Build: 2, Fee: 12}, unfinished)
		b.setRefuse(func(c *pb.Command) *pb.Result {
			if refused := shard.Screen(pb.Encode(c), shard.NamesMakers-1); refused != nil {
				t.Error(refused)
			}
			return nil
		})
		b.requireOwed(box, 12*shortLifts)
		b.lift(box, 300)
		pass(5 * time.Second)
	})
}

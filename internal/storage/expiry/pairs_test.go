package expiry_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/storage/expiry"
)

func (s *site) state(subject string) tally {
	s.T.Helper()
	state, _, err := s.Load(s.T.Context(), s.client, subject)
	require.NoError(s.T, err)
	return state
}

// A parked message fills its sender's share of the inbox, and more wait in the outbox. All outlast the entries that sent them.
func TestParkedAndWaitingMessagesOutlastTheirEntries(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const letters = 6
		var mended atomic.Bool
		take := tessel.Command(s.Kind, "take", func(_ *tessel.Decision, _ tally, _ []byte) error {
			if !mended.Load() {
				panic("it is broken")
			}
			return nil
		})
		post := tessel.Command(s.Kind, "post", func(d *tessel.Decision, _ tally, n int) error {
			take.Tell(d, named("receiver"), make([]byte, 720<<10))
			s.obey.Tell(d, named("receiver"), order{Add: n})
			return nil
		})
		s.segmentBytes = 1 << 20
		s.found().confirm(period)
		var want tally
		for n := range letters {
			_, _, err := post.Send(t.Context(), s.client, named("sender"), n)
			require.NoError(t, err)
			want.add(n)
			s.await("the first is parked", func() bool {
				d, _ := s.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: named("receiver")})
				return d.GetParkedCount() > 0
			})
		}
		s.await("the sender's entries expire", func() bool { return s.begins(named("sender")).GetAfter() == s.head(named("sender")).Position })
		require.NotZero(t, s.head(named("sender")).UndeliveredCount)
		mended.Store(true)
		s.restart()
		s.await("all arrive in order", func() bool { return s.state(named("receiver")) == want })
	})
}

func TestAHungHandlerHoldsNothingBack(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		freed := make(chan struct{})
		defer close(freed)
		hang := tessel.Command(s.Kind, "hang", func(*tessel.Decision, tally, int) error {
			<-freed
			return nil
		})
		s.found().confirm(period)
		s.fill(2)
		time.Sleep(period)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := hang.Send(ctx, s.client, named(0), 0)
		require.Error(t, err)
		s.awaitExpiry()
		s.requireStates()
	})
}

func TestASubjectMovesAndItsServerDrainsWithOnlyABeginning(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(2)
		s.awaitExpiry()
		_, err := s.client.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: named(0), To: "yard2"})
		require.NoError(t, err)
		_, err = s.client.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "yard1"})
		require.NoError(t, err)
		s.fill(1)
		s.requireStates()
		s.awaitExpiry()
		s.requireStates()
	})
}

func TestALoadPassesOverASnapshotForTheBeginning(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.segmentBytes = 1 << 20
		s.found().confirm(period)
		s.send(named(0), order{Add: 1})
		s.awaitExpiry()
		s.tallies = defineTallies((*tally).add, tessel.Version(2), tessel.Upgrade(1, func(old tally) tally { return old }))
		s.restart()
		for n := range 300 {
			s.send(named(0), order{Add: n})
		}
		page, err := s.client.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: named(0), FromSnapshot: true})
		require.NoError(t, err)
		require.EqualValues(t, 2, page.Snapshot.Version)
		s.tallies = defineTallies((*tally).add)
		require.Equal(t, s.want[named(0)], s.state(named(0)), "a reader that is still of version 1")
	})
}

func TestAQuietShardExpiresWhatAWrongClockHasDated(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		const year = 365 * 24 * time.Hour
		s.found().confirm(period)
		jump := func(by time.Duration) {
			for _, clock := range s.clocks {
				clock.Jump(by)
			}
			time.Sleep(3 * time.Second)
		}
		jump(year)
		s.fill(1)
		time.Sleep(period / 4)
		jump(-year)
		s.requireNoneExpired()
		s.awaitExpiry()
	})
}

func TestASettingThatWasTakenOffNeedsANewConfirmation(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(1)
		s.settings = map[string]time.Duration{"yard1": 0, "yard2": 0, "yard3": 0}
		s.restart()
		_, err := s.client.Admin().ConfirmExpiry(t.Context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: uint64(period.Milliseconds())})
		require.True(t, refusal.Is(err, refusal.WrongState), "%v", err)
		time.Sleep(70 * time.Second)
		clear(s.settings)
		s.restart()
		s.awaitHold("no operator has confirmed")
		time.Sleep(settled)
		s.requireNoneExpired()
	})
}

func TestAnOperatorSeesWhatWouldGoAndCanStopIt(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.settings = map[string]time.Duration{"yard2": period / 2}
		s.found().fill(2)
		time.Sleep(settled)
		confirm := func(period time.Duration) error {
			_, err := s.client.Admin().ConfirmExpiry(t.Context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: uint64(period.Milliseconds())})
			return err
		}
		sums := func() string {
			standing, err := s.client.Admin().GetExpiry(t.Context(), new(tesselv1.GetExpiryRequest))
			require.NoError(t, err)
			var expired, due uint64
			for _, shard := range standing.Shards {
				expired, due = expired+shard.ExpiredEntries, due+shard.DueEntries
			}
			return fmt.Sprint(expired, " expired, ", due, " due")
		}
		require.Equal(t, "0 expired, 24 due", sums())
		require.Contains(t, fmt.Sprint(s.AwaitHealth().Warnings), "no operator has confirmed")
		require.ErrorContains(t, confirm(period/2), "the servers' keep_history is 16s")
		require.ErrorContains(t, confirm(period), "another or none: yard2")
		clear(s.settings)
		s.restart()
		time.Sleep(period / 4)
		confirmed, err := s.client.Admin().ConfirmExpiry(t.Context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: uint64(period.Milliseconds())})
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(confirmed), "no operator has confirmed")
		s.awaitExpiry()
		require.Equal(t, "24 expired, 0 due", sums())
		require.NotContains(t, fmt.Sprint(s.AwaitHealth().Warnings), "history")

		require.NoError(t, confirm(0))
		s.send(named(0), order{Add: 1})
		time.Sleep(settled)
		require.Equal(t, "24 expired, 1 due", sums())
	})
}

func TestACommitmentWhoseOpeningExpiresDuringItsCallShowsItsSettlement(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		id := s.send(named(0), order{Job: "slow"}).Commitments[0]
		s.await("its opening expires", func() bool { return s.begins(named(0)) != nil })
		require.NotZero(t, s.head(named(0)).OwesCount)
		s.await("it is settled", func() bool { return s.head(named(0)).OwesCount == 0 })
		c, err := s.client.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: named(0), Id: id})
		require.NoError(t, err)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, c.State)
	})
}

func TestAQuietShardExpiresThoughItsServersRestartOften(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(1)
		for range 5 {
			time.Sleep(period / 2)
			s.restart()
		}
		for subject := range s.want {
			require.NotNil(t, s.begins(subject), subject)
		}
	})
}

func TestAQuietShardSealsThoughItsServersRestartOften(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const long = 32 * period
		s.settings = map[string]time.Duration{"yard1": long, "yard2": long, "yard3": long}
		s.found().fill(1)
		s.restart()
		time.Sleep(expiry.SealWithin(long) / 4)
		require.NotEmpty(t, s.files(), "only segments expire")
	})
}

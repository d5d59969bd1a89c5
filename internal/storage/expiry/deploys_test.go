package expiry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
)

// deploy restarts every server with another build.
func (s *site) deploy(build uint64, apply func(*tally, int), options ...tessel.Option) {
	s.build, s.tallies = build, defineTallies(apply, options...)
	all := s.Servers()
	s.Kill(all...)
	s.Start(all...)
}

func addTwice(s *tally, n int) { s.add(2 * n) }

func TestAWrongBuildThatIsSoonRolledBackLeavesNoMark(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		const long = 4 * period
		s.settings = map[string]time.Duration{"yard1": long, "yard2": long, "yard3": long}
		s.found().fill(2)
		time.Sleep(long + long/4)
		s.fill(1) // A shard's clock is saved with its steps.
		s.deploy(2, addTwice)
		s.confirm(long)
		time.Sleep(long / 12)
		s.deploy(1, (*tally).add)
		s.await("the first steps expire", func() bool { return s.begins(named(0)) != nil })
		s.requireStates()
	})
}

func TestAChangedApplyMakesNoBeginningUntilAnOperatorAgrees(t *testing.T) {
	for name, wakes := range map[string]bool{"a load finds it": true, "every subject sleeps": false} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				s.segmentBytes = 1 << 20
				s.found().confirm(period)
				for n := range 300 {
					s.send(named(0), order{Add: n})
				}
				time.Sleep(period / 4)
				s.deploy(2, addTwice)
				if wakes {
					_, err := s.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: named(0)})
					require.NoError(t, err)
				}
				time.Sleep(period + period/4)
				passAnHour := func() { // Hosts hold back for only ten minutes.
					for _, clock := range s.clocks {
						clock.Jump(time.Hour)
					}
				}
				passAnHour()
				time.Sleep(period / 2)
				s.requireNoneExpired()
				require.Contains(t, s.holds(), `the apply of "tally" has changed`)

				s.deploy(1, (*tally).add)
				passAnHour()
				s.confirm(period)
				s.awaitExpiry()
				s.requireStates()
			})
		})
	}
}

func TestNoClockDecidesWhetherAChangedApplyWasAgreedTo(t *testing.T) {
	const ahead = 365 * 24 * time.Hour
	for name, skew := range map[string]struct{ confirms, finds time.Duration }{
		"the period was confirmed by clocks that were ahead": {confirms: ahead},
		"the change was found by such clocks":                {finds: ahead},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				// A site that runs passes over a jump of its clocks.
				startAt := func(skew time.Duration, build uint64, apply func(*tally, int)) {
					s.deploy(build, apply)
					for _, clock := range s.clocks {
						clock.Jump(skew)
					}
					time.Sleep(period / 4)
				}
				confirm := func() {
					_, err := s.client.Admin().ConfirmExpiry(t.Context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: uint64(period.Milliseconds())})
					require.NoError(t, err)
				}
				s.segmentBytes = 1 << 20
				s.found()
				startAt(skew.confirms, 1, (*tally).add)
				confirm()
				startAt(0, 1, (*tally).add)
				for n := range 300 {
					s.send(named(0), order{Add: n})
				}
				startAt(skew.finds, 2, addTwice)
				_, err := s.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: named(0)})
				require.NoError(t, err)
				time.Sleep(period / 8)
				startAt(time.Hour, 2, addTwice) // Hosts hold back for only ten minutes.
				time.Sleep(period + period/2)
				require.Contains(t, s.holds(), `the apply of "tally" has changed`)
				s.requireNoneExpired()

				startAt(2*time.Hour, 1, (*tally).add)
				confirm()
				s.awaitExpiry()
				s.requireStates()
			})
		})
	}
}

func TestAStateThatWasReadAheadCanBeRolledBack(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		same := func(state tally) tally { return state }
		s.found().confirm(period)
		s.deploy(2, (*tally).add, tessel.Version(2), tessel.Upgrade(1, same))
		s.fill(1)
		s.awaitExpiry()
		s.deploy(1, (*tally).add, tessel.ReadAhead(2, same))
		s.fill(1)
		s.requireStates()
		s.awaitExpiry()
		s.requireStates()
	})
}

package executor_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// sharePaces makes hosts that have all heard of each other.
func sharePaces(hosts ...*host) {
	var heard []*pb.Presence
	for _, h := range hosts {
		heard = append(heard, &pb.Presence{Actions: []string{"kind/lift"}, Paces: h.Paces()})
	}
	for _, h := range hosts {
		h.TakePaces(heard)
	}
}

func warmHost(t *testing.T, to *target, limits kind.Limits, destinations int) *host {
	h := newHost(t, to, limits)
	h.destinations = destinations
	h.owe(200, 2)
	h.owed.Wait()
	return h
}

func TestAColdHostBeginsAtItsPeersPace(t *testing.T) {
	for destinations := range 3 {
		synctest.Test(t, func(t *testing.T) {
			to, limits := newTarget(1000, always(100*time.Millisecond)), kind.Limits{Timeout: time.Minute}
			cold := newHost(t, to, limits)
			cold.destinations = destinations
			sharePaces(warmHost(t, to, limits, destinations), cold)
			sharePaces(cold) // Its peer has died.
			began := time.Now()
			cold.owe(16*max(destinations, 1), 1)
			cold.owed.Wait()
			require.Less(t, time.Since(began), 110*time.Millisecond)
		})
	}
}

func TestColdHostsTogetherAtMostDoubleWhatATargetGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to, limits := newTarget(1000, always(100*time.Millisecond)), kind.Limits{Timeout: time.Minute}
		hosts := []*host{warmHost(t, to, limits, 0)}
		for range 8 {
			hosts = append(hosts, newHost(t, to, limits))
		}
		sharePaces(hosts...)
		for _, h := range hosts {
			h.owe(100, 1)
		}
		time.Sleep(50 * time.Millisecond)
		to.mu.Lock()
		underWay := to.underWay
		to.mu.Unlock()
		for _, h := range hosts {
			h.owed.Wait()
		}
		require.Equal(t, 2*64, underWay)
	})
}

func TestAHostThatHasHadToSlowDownKeepsItsOwnPaceAndHoldsBackColdOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := kind.Limits{Timeout: time.Minute}
		quick, slow := newTarget(1000, always(100*time.Millisecond)), newTarget(1000, always(5*time.Second))
		slowed, cold := warmHost(t, slow, limits, 0), newHost(t, slow, limits)
		sharePaces(warmHost(t, quick, limits, 0), slowed, cold)
		for _, h := range []*host{slowed, cold} {
			h.owe(20, 1)
			h.owed.Wait()
		}
		require.Equal(t, 4, slow.most)
	})
}

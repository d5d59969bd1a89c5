package edge_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
)

// plodding is upgraded, with events that take a while. It notes the last position that it applied.
type plodding struct {
	upgraded
	reached *atomic.Uint64
}

type ploddingState struct {
	kind.State
	reached *atomic.Uint64
}

func (k plodding) New() kind.State { return ploddingState{k.upgraded.New(), k.reached} }

func (k plodding) Restore(version uint32, data []byte) (kind.State, error) {
	state, err := k.upgraded.Restore(version, data)
	return ploddingState{state, k.reached}, err
}

func (s ploddingState) Apply(position uint64, event *tesselv1.Event) error {
	time.Sleep(20 * time.Millisecond)
	s.reached.Store(position)
	return s.State.Apply(position, event)
}

func TestATractorsLongReplayOutlastsPowerCuts(t *testing.T) {
	inYard(t, 16, func(_ *testing.T, y *yard) {
		const entries = 900
		tr := y.tractor("t1")
		tr.recordMany(saved, "e", entries)
		tr.plodThroughPowerCuts(entries)
	})
}

// A large state is seldom saved, so most of its replay may come after the spool's snapshot.
func TestATractorsReplayOfALongTailOutlastsPowerCuts(t *testing.T) {
	inYard(t, 16, func(_ *testing.T, y *yard) {
		const before, after = 300, 900
		tr := y.tractor("t1")
		tr.recordMany(saved, "before", before)
		tr.restartWith(func(k kind.Kind) kind.Kind { return upgraded{k} })
		time.Sleep(10 * time.Second) // Its new snapshot is synced first.
		tr.awaitHolding().recordMany(saved, "e", after)
		tr.plodThroughPowerCuts(before + after)
	})
}

func (tr *tractor) restartWith(code func(kind.Kind) kind.Kind) {
	tr.kill()
	cfg := tr.config()
	cfg.Kinds[0].Kind = code(cfg.Kinds[0].Kind)
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
}

func (tr *tractor) plodThroughPowerCuts(entries uint64) {
	var reached atomic.Uint64
	for range 6 {
		tr.restartWith(func(k kind.Kind) kind.Kind { return plodding{upgraded{k}, &reached} })
		time.Sleep(8 * time.Second)
	}
	require.Greater(tr.T, reached.Load(), entries)
	tr.awaitHolding().record(saved, "after")
}

func TestATractorThatIsRolledBackInAReplayWorksOffline(t *testing.T) {
	inYard(t, 16, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(saved, "before", 900)
		tr.dock()
		tr.awaitAshore()
		tr.call("ashore")
		tr.undock()
		tr.awaitHolding().recordMany(saved, "e", 100)
		tr.kill()
		var reached atomic.Uint64
		cfg := tr.config()
		cfg.Build, cfg.Kinds[0].Kind = "next", plodding{upgraded{cfg.Kinds[0].Kind}, &reached}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		for reached.Load() < 990 {
			time.Sleep(10 * time.Millisecond)
		}
		tr.cut()
		tr.restartWith(func(k kind.Kind) kind.Kind { return k })
		tr.record(provisional, "offline")
	})
}

func TestATractorWhoseReplayWasResumedWorksOfflineWithItsNextBuild(t *testing.T) {
	inYard(t, 16, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(saved, "before", 300)
		tr.dock()
		tr.awaitAshore()
		tr.call("ashore")
		tr.undock()
		tr.awaitHolding().recordMany(saved, "e", 180)
		var reached atomic.Uint64
		code := func(k kind.Kind) kind.Kind { return plodding{upgraded{k}, &reached} }
		tr.restartWith(code)
		for reached.Load() < 470 {
			time.Sleep(10 * time.Millisecond)
		}
		tr.restartWith(code)
		tr.awaitHolding()
		time.Sleep(10 * time.Second)
		tr.kill()
		tr.cut()
		cfg := tr.config()
		cfg.Build, cfg.Kinds[0].Kind = "next", code(cfg.Kinds[0].Kind)
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.record(provisional, "offline")
	})
}

func TestAReplayGoesOnIfTheLinkReturnsJustAfterItFailed(t *testing.T) {
	for range 4 { // The pause before a tractor dials again is random.
		t.Run("", func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.dock()
				tr.awaitAshore()
				y.archiveHistory(tr.subject)
				tr.undock()
				tr.awaitHolding().record(saved, "on board")
				tr.cut()
				var reached atomic.Uint64
				tr.restartWith(func(k kind.Kind) kind.Kind { return plodding{upgraded{k}, &reached} })
				_, err := tr.Send(y.ctx, tr.request("needs the state"))
				require.ErrorContains(t, err, "needs a link")
				tr.heal()
				time.Sleep(10 * time.Second)
				require.NotZero(t, reached.Load())
			})
		})
	}
}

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
	inYard(t, 16, func(t *testing.T, y *yard) {
		const entries = 900
		tr := y.tractor("t1")
		tr.recordMany(saved, "e", entries)
		var reached atomic.Uint64
		for range 6 {
			tr.kill()
			cfg := tr.config()
			cfg.Kinds[0].Kind = plodding{upgraded{cfg.Kinds[0].Kind}, &reached}
			var err error
			tr.Tractor, err = edge.Start(cfg)
			require.NoError(t, err)
			time.Sleep(8 * time.Second)
		}
		require.Greater(t, reached.Load(), uint64(entries))
		tr.awaitHolding().record(saved, "after")
	})
}

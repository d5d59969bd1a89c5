package host_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func busy(c *host.Config) { c.AlwaysBusy = true }

// fickle ends each call at once, unless it is given something else to do.
type fickle struct {
	kind.Performer
	instead   atomic.Pointer[func(context.Context)]
	onWorkers atomic.Int64
}

func (*fickle) CanCheck() bool { return false }

func (f *fickle) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	stack := make([]byte, 8<<10)
	if strings.Contains(string(stack[:runtime.Stack(stack, false)]), "runBatches") {
		f.onWorkers.Add(1)
	}
	if instead := f.instead.Load(); instead != nil && strings.Contains(c.Subject, "odd") {
		(*instead)(ctx)
	}
	return kind.Result{Ending: kind.Done}
}

// oweAtOnce has some subjects open a commitment each, all at once, and returns a function that counts those in a state.
func (n *node) oweAtOnce(t *testing.T, names ...string) (count func(tesselv1.CommitmentState) int) {
	var sent []pending
	for _, name := range names {
		sent = append(sent, n.begin(lift.to("s/k/"+name)))
	}
	var ids []string
	for _, p := range sent {
		ids = append(ids, p.wait(t).Commitments[0])
	}
	return func(state tesselv1.CommitmentState) (count int) {
		for i, id := range ids {
			if n.site.commitment("s/k/"+names[i], id).State == state {
				count++
			}
		}
		return count
	}
}

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// earnInstants makes enough quick calls for the worker to make the next itself.
func earnInstants(t *testing.T, n *node, f *fickle) {
	for before := f.onWorkers.Load(); f.onWorkers.Load() == before; pass(10 * time.Millisecond) {
		require.Less(t, n.site.clock.Uptime(), time.Minute)
		n.oweAtOnce(t, numbered("plain", 16)...)
	}
}

func TestAnInstantPerformerThatTurnsOnItsWorkerHoldsUpNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		instead func(context.Context)
		leaves  tesselv1.CommitmentState
	}{
		"it hangs":              {func(ctx context.Context) { <-ctx.Done() }, tesselv1.CommitmentState_OPEN},
		"it is slow":            {func(context.Context) { time.Sleep(5 * time.Millisecond) }, tesselv1.CommitmentState_FULFILLED},
		"it panics":             {func(context.Context) { panic("no crane") }, tesselv1.CommitmentState_IN_DOUBT},
		"it ends its goroutine": {func(context.Context) { runtime.Goexit() }, tesselv1.CommitmentState_IN_DOUBT},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				crane := new(fickle)
				a := s.start("a", busy, func(c *host.Config) { c.Kinds[0].Performers["lift"] = crane })
				a.save("s/k/odd", script{})
				crane.instead.Store(&c.instead)
				for range 2 {
					earnInstants(t, a, crane)
					before := crane.onWorkers.Load()
					odd := a.oweAtOnce(t, "odd")
					others := a.oweAtOnce(t, numbered("plain", 8)...)
					pass(20 * time.Millisecond)
					require.Greater(t, crane.onWorkers.Load(), before)
					require.Equal(t, 8, others(tesselv1.CommitmentState_FULFILLED))
					require.Equal(t, 1, odd(c.leaves))
				}
			})
		})
	}
}

func TestInstantCallsThatAllTurnSlowSoonRunSideBySide(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		crane := new(fickle)
		a := s.start("a", busy, func(c *host.Config) { c.Kinds[0].Performers["lift"] = crane })
		earnInstants(t, a, crane)
		crane.instead.Store(new(func(context.Context) { time.Sleep(100 * time.Millisecond) }))
		odd := a.oweAtOnce(t, numbered("odd", 12)...)
		pass(110 * time.Millisecond)
		require.Equal(t, 12, odd(tesselv1.CommitmentState_FULFILLED))
	})
}

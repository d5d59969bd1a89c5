package child

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// maxFailedStarts in a row end the host.
const maxFailedStarts = 5

var restartBackoff = syncx.Backoff{First: 200 * time.Millisecond, Last: 2 * time.Second}

// keeper keeps one child running.
type keeper struct {
	app      *App
	role     string
	patience time.Duration
	current  atomic.Pointer[process]
	replaced syncx.Signal
	first    *process
	// ended says that no more children will come.
	ended atomic.Bool
}

func (a *App) keep(role string, patience time.Duration) (*keeper, error) {
	k := &keeper{app: a, role: role, patience: patience}
	if err := k.start(a.tasks.Context()); err != nil {
		return nil, err
	}
	k.first = k.current.Load()
	a.tasks.Go(k.run)
	return k, nil
}

// keepOnDemand starts the first child when the function that it returns is called.
func (a *App) keepOnDemand(role string, patience time.Duration) func() *keeper {
	return sync.OnceValue(func() *keeper {
		k := &keeper{app: a, role: role, patience: patience}
		a.tasks.Go(k.run)
		return k
	})
}

func (k *keeper) hasLostChild() bool { return k.first.isDead() }

func (k *keeper) run(ctx context.Context) {
	defer k.ended.Store(true)
	for {
		if p := k.current.Load(); p != nil {
			if <-p.dead; ctx.Err() != nil {
				return
			}
			k.app.noteDeath(k.role, p)
		}
		if err := k.start(ctx); err != nil {
			k.app.failed.Report(fmt.Errorf("the app %s cannot be started again: %w", k.app.Path, err))
			return
		}
	}
}

// start tries again only if the app has run before, or was killed from outside.
func (k *keeper) start(ctx context.Context) error {
	for tries := 1; ; tries++ {
		p, err := k.app.spawn(k.role, k.patience)
		if err == nil {
			k.current.Store(p)
			k.replaced.Fire()
			return nil
		}
		hopeless := errors.Is(err, errChanged) || k.app.description == nil && !errors.Is(err, errKilled)
		if hopeless || tries == maxFailedStarts || !syncx.Sleep(ctx, restartBackoff.After(tries)) {
			return err
		}
	}
}

// await returns a child that is not known to be dead, or nil if none comes in time.
func (k *keeper) await(ctx context.Context, until time.Time) *process {
	if p := k.current.Load(); p != nil && !p.isDead() {
		return p
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for {
		replaced := k.replaced.Next()
		if p := k.current.Load(); p != nil && !p.isDead() {
			return p
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return nil
		}
	}
}

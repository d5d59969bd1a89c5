package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/cloneguard"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/wal"
	"github.com/tessel-freight/tessel/internal/storage/diskhealth"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// restartEvery spaces a server's lifetimes, and its attempts to start on a full disk.
const restartEvery = time.Second

// A store is of no use to anyone once its damage has ended so many lifetimes in a row, each within earlyLife.
const (
	maxFalseStarts = 3
	earlyLife      = 10 * time.Second
)

// Process is a running server or worker. A server that meets trouble which a
// restart mends begins a new lifetime by itself, and so does a worker whose map is of no use; to the site that is a crash.
type Process struct {
	cfg Config
	// life is nil between lifetimes.
	life   atomic.Pointer[lifetime]
	tasks  *syncx.Group
	failed chan error
	close  func() error
	// falseStarts counts the lifetimes in a row that the store's damage ended early, while they led nothing.
	falseStarts int
}

// Start starts a process. It waits neither for the rest of the site nor for room on a full disk.
func Start(cfg Config) (*Process, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	if err := cfg.loadKeys(); err != nil {
		return nil, err
	}
	p := &Process{cfg: cfg, tasks: syncx.NewGroup(), failed: make(chan error, 1)}
	stopMonitor, err := p.serveMonitor()
	if err != nil {
		return nil, err
	}
	if err := p.begin(); err != nil {
		stopMonitor()
		return nil, err
	}
	p.close = sync.OnceValue(func() error {
		stopMonitor()
		p.tasks.Stop()
		if life := p.life.Load(); life != nil {
			// What a full disk kept the store from writing is in the log.
			if err := life.Close(); !diskhealth.NoRoom(err) {
				return err
			}
		}
		return nil
	})
	p.tasks.Go(func(ctx context.Context) { cfg.keys.Follow(ctx, cfg.Log) })
	p.tasks.Go(func(ctx context.Context) {
		if err := p.supervise(ctx); err != nil {
			p.failed <- err
		}
	})
	return p, nil
}

// Failed delivers the error after which the process cannot go on, such as a lost disk.
func (p *Process) Failed() <-chan error { return p.failed }

// SiteTime returns the site's time as this process has it, and how many servers it takes the site to have. Both are zero between lifetimes.
func (p *Process) SiteTime() (now time.Time, servers int) {
	if life := p.life.Load(); life != nil {
		return life.clock.Now(), life.countServers()
	}
	return time.Time{}, 0
}

// Progress says how much of a shard's log a server knows to be committed, and has applied. Both are zero while it runs no replica.
func (p *Process) Progress(shard uint32) (committed, applied uint64) {
	if life := p.life.Load(); life != nil && life.groups != nil {
		if group := life.groups.Raft(shard); group != nil {
			status := group.Status()
			return status.Commit, status.Applied
		}
	}
	return 0, 0
}

// Leave hands the process's subjects and shards to others, so that a Close
// afterwards disturbs nothing. It gives up when ctx ends.
func (p *Process) Leave(ctx context.Context) error {
	if life := p.life.Load(); life != nil {
		return life.Leave(ctx)
	}
	return nil
}

// Close stops the process at once. To the rest of the site it is a crash.
func (p *Process) Close() error { return p.close() }

// begin starts a lifetime, unless there is no room for one.
func (p *Process) begin() error {
	life, err := begin(p.cfg)
	if diskhealth.NoRoom(err) && !errors.Is(err, store.ErrStuck) {
		p.cfg.Log.Error("waiting for room on the disk", "error", err)
		return nil
	}
	p.cfg.damage, p.cfg.superseded = nil, false
	p.life.Store(life)
	return err
}

func (p *Process) supervise(ctx context.Context) error {
	for {
		began, rested := p.cfg.Env.Clock.Uptime(), time.After(restartEvery)
		if life := p.life.Load(); life != nil {
			select {
			case <-ctx.Done():
				return nil
			case cause := <-life.failed:
				if err := p.end(life, cause, p.cfg.Env.Clock.Uptime()-began); err != nil {
					return err
				}
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-rested:
		}
		if err := p.begin(); err != nil {
			return err
		}
	}
}

func restartMends(cause error) bool {
	return storeIsDamaged(cause) || errors.Is(cause, wal.ErrDamaged) || errors.Is(cause, env.ErrUnreadable) ||
		diskhealth.NoRoom(cause) || errors.Is(cause, cloneguard.ErrReplaced) || errors.Is(cause, transport.ErrWentBack) || errors.Is(cause, topology.ErrSuperseded)
}

// end closes a failed lifetime, or says why no other can follow it.
func (p *Process) end(life *lifetime, cause error, lasted time.Duration) error {
	switch adopted := life.adoptShards(cause); {
	case errors.Is(cause, topology.ErrOtherHistory):
		p.cfg.Log.Warn("joining the site again", "reason", cause)
	case restartMends(cause):
		p.cfg.Log.Error("this server restarts itself", "reason", cause)
	case !adopted:
		return cause
	}
	p.cfg.superseded = errors.Is(cause, topology.ErrSuperseded)
	if p.life.Store(nil); p.givesUpStore(life, cause, lasted) {
		p.cfg.damage = cause
	}
	if errors.Is(cause, transport.ErrWentBack) {
		life.groups.disown()
	}
	if err := life.Close(); errors.Is(err, store.ErrStuck) {
		return err
	} else if err != nil {
		p.cfg.Log.Warn("stopping for the restart", "error", err)
	}
	return nil
}

// givesUpStore keeps a damaged store that others may need: one bad read that every leader meets in turn must
// not cost every server its store. But the others may be waiting for this server, which that store keeps from starting.
func (p *Process) givesUpStore(life *lifetime, cause error, lasted time.Duration) bool {
	damaged := storeIsDamaged(cause)
	if damaged && lasted < earlyLife && !life.groups.leads() {
		p.falseStarts++
	} else {
		p.falseStarts = 0
	}
	if !damaged || !life.groups.spared() && p.falseStarts < maxFalseStarts {
		return false
	}
	p.falseStarts = 0
	return true
}

package seeded

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/behaviour/serving"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/tractorhost"
)

// machine is a nemesis.Machine in memory. None of its methods waits with its mutex held, because
// fake time stands still while any goroutine waits for a mutex.
type machine struct {
	*fleet
	cfg  node.Config
	site *site
	// program is called with the mutex held at each start, and returns the work of that life.
	program func(*life, node.Config) func() error
	// carried says that it is a tractor.
	carried bool
	// scarred says that its store may have damage which no one has come across yet.
	scarred atomic.Bool

	mu   sync.Mutex
	dice dice
	// luck is for the extras, which must leave the draws of dice alone.
	luck dice
	// boots counts the starts of its kernel, whose uptime runs on through restarts of the process.
	boots  int
	kernel env.Clock
	// aheadUntil is when its wall clock last ceased to be far ahead, and misled says that its idea of the site's time was, when last seen.
	aheadUntil time.Time
	misled     bool
	// starts are the times at which its lives began.
	starts []time.Time
	// It runs while it is installed in its site, and no fault has killed it.
	installed, powered, paused bool
	conditions                 nemesis.Conditions
	taken                      uint64
	damages                    int
	life                       *life
	// disks has what it could start on next.
	disks map[scenario.Disk]*vfs.MemFS
	// last is its latest life.
	last    *life
	failure error
}

// life is one process. Once killed it winds down on a network and a disk that no one else sees.
type life struct {
	memory  *vfs.MemFS
	disk    drive
	clock   *fault.Clock
	freezer *freezer
	ctx     context.Context
	end     context.CancelFunc
	// server, or a tractor's crew, is nil until it has started. The machine's mutex guards them.
	server *serving.Server
	crew   *tractorhost.Crew
}

func (m *machine) locked(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	return nil
}

func (m *machine) Start(disk scenario.Disk) error {
	return m.locked(func() {
		m.powered = true
		m.boot(disk)
	})
}

func (m *machine) Kill() {
	_ = m.locked(func() {
		m.powered, m.paused = false, false
		m.crash()
	})
}

func (m *machine) setInstalled(installed bool) {
	_ = m.locked(func() {
		if m.installed = installed; installed {
			m.boot(scenario.DiskSame)
		} else {
			m.crash()
		}
	})
}

func (m *machine) Leave(ctx context.Context) { m.leave(ctx) }

// leave returns the life that has left, or nil if no server was running.
func (m *machine) leave(ctx context.Context) *life {
	m.mu.Lock()
	l := m.life
	running := l != nil && l.server != nil
	m.mu.Unlock()
	if !running {
		return nil
	}
	_ = l.server.Leave(ctx) // An impatient operator stops it anyway.
	return l
}

// restart stops the process in the orderly way, as far as ctx allows, and starts it again.
func (m *machine) restart(ctx context.Context) {
	l := m.leave(ctx)
	_ = m.locked(func() {
		if l != nil && m.life == l {
			m.crash()
			m.boot(scenario.DiskSame)
		}
	})
}

// reboot is a crash and a start with no time between them.
func (m *machine) reboot(disk scenario.Disk) {
	_ = m.locked(func() {
		m.crash()
		m.boot(disk)
	})
}

func (m *machine) SetPaused(paused bool) error {
	return m.locked(func() {
		if m.paused = paused; m.life != nil {
			m.life.freezer.set(paused)
		}
	})
}

func (m *machine) SetConditions(now nemesis.Conditions) error {
	return m.locked(func() {
		if m.life != nil {
			m.life.clock.Jump(now.Skew - m.conditions.Skew)
		}
		if m.conditions.Skew > farAhead {
			m.aheadUntil = time.Now()
		}
		m.conditions = now
		m.setDisk()
	})
}

// fill takes up the disk's room, or all but a little, until undo is called.
func (m *machine) fill(free uint64) (undo func()) {
	set := func(taken uint64) {
		_ = m.locked(func() {
			m.taken = taken
			m.setDisk()
		})
	}
	set(fault.SmallDiskBytes - free)
	return func() { set(0) }
}

func (m *machine) setDisk() {
	if m.life != nil {
		m.life.disk.SetStall(m.day.Flush + m.conditions.Stall)
		m.life.disk.room.SetFree(fault.SmallDiskBytes - m.taken)
	}
}

func (m *machine) KeepDisk() error {
	return m.locked(func() {
		if m.life != nil {
			m.disks[scenario.DiskOld] = m.copyOf(m.life.memory, 100)
		}
	})
}

func (m *machine) Usage() record.Usage { return record.Usage{Server: m.cfg.Name} }

func (m *machine) Failure() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failure
}

func (m *machine) crash() {
	l := m.life
	if l == nil {
		return
	}
	if l.crew != nil {
		l.crew.Crash()
	}
	// The network goes first, so that nothing is acknowledged after the copies are made.
	pick(m.dice, m.network.Kill, m.network.PowerOff)(m.cfg.Name)
	if m.dice.oneIn(3) {
		m.disks[scenario.DiskOld] = m.disks[scenario.DiskSame]
	}
	m.disks[scenario.DiskSame] = m.copyOf(l.memory, 100)
	m.disks[scenario.DiskSynced] = m.copyOf(l.memory, pick(m.dice, 0, 0, 30, 80))
	m.life = nil
	l.end()
	l.disk.SetStall(0)
	l.disk.room.SetFree(fault.SmallDiskBytes)
	l.freezer.set(false)
}

func (m *machine) boot(disk scenario.Disk) {
	if !m.installed || !m.powered || m.life != nil {
		return
	}
	l := &life{memory: m.restore(disk)}
	if m.day.has(Reboots) && (disk != scenario.DiskSame || m.luck.oneIn(2)) {
		m.boots, m.kernel = m.boots+1, nil
	}
	if m.kernel == nil {
		m.kernel = fault.NewFakeClock()
	}
	l.clock = fault.NewClock(m.kernel)
	l.ctx, l.end = context.WithCancel(context.Background())
	l.disk, l.freezer = newDrive(l.memory, m.damages > 0 && m.day.has(BadSectors)), &freezer{clock: l.clock}
	l.clock.Jump(m.conditions.Skew)
	l.freezer.set(m.paused)
	cfg := m.cfg
	cfg.Env = l.freezer.wrap(env.Env{Machine: fmt.Sprint(cfg.Name, "/", m.boots), Hardware: cfg.Name, FS: l.disk, Net: m.network.Boot(cfg.Name)})
	if m.scribe != nil {
		cfg.Env.FS = watchedDisk{l.disk, m.scribe}
	}
	cfg.Log = slog.New(processLog{m.log.Handler(), m, l.ctx}).With("server", cfg.Name)
	m.life, m.last, m.starts = l, l, append(m.starts, time.Now())
	m.setDisk()
	work := m.program(l, cfg)
	m.lives.Go(func() { m.live(l, work) })
}

func (m *machine) live(l *life, work func() error) {
	err := work()
	_ = m.locked(func() {
		if m.life == l {
			m.failure = fmt.Errorf("%s ended by itself: %w", m.cfg.Name, err)
		}
	})
}

// serve is the program of a server or a worker.
func (m *machine) serve(l *life, cfg node.Config) func() error {
	return func() error {
		server, err := serving.Start(cfg, m.plan, outsideAddress, m.site.liftTime)
		if err != nil {
			return err
		}
		defer server.Close()
		_ = m.locked(func() { l.server = server })
		select {
		case <-l.ctx.Done():
		case err = <-server.Failed():
		}
		return err
	}
}

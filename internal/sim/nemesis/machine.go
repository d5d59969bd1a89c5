package nemesis

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Machine is a host that faults can strike: a process, or a stand-in for one in memory.
type Machine interface {
	// Start starts a machine that is down, on the given version of its disk.
	Start(disk scenario.Disk) error
	// Kill ends it without warning, paused or not, and returns once it is down.
	Kill()
	// SetPaused freezes or wakes a machine that is up.
	SetPaused(paused bool) error
	// SetConditions holds until the next call, across restarts too.
	SetConditions(Conditions) error
	// KeepDisk saves the disk of a paused machine, for scenario.DiskOld.
	KeepDisk() error
	// Failure says why it ended by itself, or is nil.
	Failure() error
}

// Server is a Machine that is measured.
type Server interface {
	Machine
	// Leave has it hand its work over, as SIGTERM does, and returns when it is ready to be killed or ctx ends.
	Leave(ctx context.Context)
	// Usage is what all its lives have used so far.
	Usage() record.Usage
}

// Conditions are the faults that a machine runs under.
type Conditions struct {
	// Stall is added to each flush, and Skew to the wall clock.
	Stall, Skew time.Duration
	// Link is what happens to all that it sends.
	Link fault.Flaws
	// Frozen is the share of the time for which a server gets no CPU.
	Frozen float64
}

// losses lists the disks from the least lost to the most.
var losses = []scenario.Disk{scenario.DiskSame, scenario.DiskSynced, scenario.DiskOld, scenario.DiskEmpty}

// patient is a machine, and the faults that overlap on it.
type patient struct {
	machine Machine

	mu            sync.Mutex
	kills, pauses int
	// lasting has the faults that make up its Conditions.
	lasting []*scenario.Fault
	// disk is the worst that any kill has done since it last ran.
	disk         scenario.Disk
	down, paused bool
}

// apply adds a fault if sign is 1, and takes it away if sign is -1.
func (p *patient) apply(fault *scenario.Fault, sign int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch fault.Verb {
	case scenario.Kill:
		p.kills += sign
		if sign > 0 && slices.Index(losses, fault.Disk) > slices.Index(losses, p.disk) {
			p.disk = fault.Disk
		}
	case scenario.Pause:
		p.pauses += sign
	default:
		if sign > 0 {
			p.lasting = append(p.lasting, fault)
		} else if i := slices.Index(p.lasting, fault); i >= 0 {
			p.lasting = slices.Delete(p.lasting, i, i+1)
		}
		return p.machine.SetConditions(conditionsOf(p.lasting))
	}
	return p.reconcile()
}

// conditionsOf adds times up, and takes the worst of shares.
func conditionsOf(faults []*scenario.Fault) (c Conditions) {
	for _, f := range faults {
		switch f.Verb {
		case scenario.Stall:
			c.Stall += f.By
		case scenario.Clock:
			c.Skew += f.By
		case scenario.Delay:
			c.Link.Delay += f.By
		case scenario.Lose:
			c.Link.Loss = max(c.Link.Loss, f.Share)
		case scenario.Throttle:
			c.Frozen = max(c.Frozen, 1-f.Share)
		}
	}
	return c
}

func (p *patient) reconcile() error {
	switch {
	case p.kills > 0 && !p.down:
		p.machine.Kill()
		p.down, p.paused = true, false
	case p.kills == 0 && p.down:
		if err := p.machine.Start(p.disk); err != nil {
			return err
		}
		p.down, p.disk = false, ""
	}
	if p.down || p.paused == (p.pauses > 0) {
		return nil
	}
	p.paused = !p.paused
	return p.machine.SetPaused(p.paused)
}

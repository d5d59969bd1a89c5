package process

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/tractorhost"
)

const (
	// reportsFD is the first of a command's extra files.
	reportsFD = 3
	// A tractor that is alone reports less often, since there may be thousands.
	reportEvery     = 100 * time.Millisecond
	loneReportEvery = 500 * time.Millisecond
	// A collection stops all of a crew's tractors for far longer than one alone would stop, so it is made rare.
	crewSpacing = 30 * time.Second
	tractorRoom = 2.5 * (1 << 20)
)

func (c *child) serveCrew(ctx context.Context, machine env.Env) error {
	lone := len(c.Tractors) == 1
	if !lone {
		go gctune.TuneWithin(ctx, crewSpacing, float64(len(c.Tractors))*tractorRoom)
	}
	cfg := tractorhost.Config{
		Plan: c.plan, Record: record.Dir(c.Record), Mortal: c.plan.Strikes(c.Tractors[0], kills),
		APIs: c.APIs, OutsideAddress: c.OutsideAddress, Lease: c.plan.TractorLease, Log: c.log,
	}
	for _, number := range c.Tractors {
		name := c.plan.TractorName(number)
		cfg.Seats = append(cfg.Seats, tractorhost.Seat{Number: number, Env: c.addHost(machine, name), DataDir: filepath.Join(c.dir, dataDir, name), TLS: c.files(name)})
	}
	var err error
	if cfg.Operator, err = pki.Load(env.Real(), c.files(operatorName)); err != nil {
		return err
	}
	first, err := c.obey()
	if err != nil {
		return err
	}
	cfg.Life = first.Life
	running, err := tractorhost.Start(cfg)
	if err != nil {
		return err
	}
	go report(ctx, running, lone)
	return c.keepObeying(ctx, first, running.Failed(), func(told steering) error {
		if told.Start != 0 {
			running.Begin(told.Start)
		}
		if told.Finish {
			return running.Finish()
		}
		return nil
	})
}

// report tells the parent of each change in how the crew stands, and the record of a lone tractor's memory.
func report(ctx context.Context, running *tractorhost.Crew, lone bool) {
	reports, every := json.NewEncoder(os.NewFile(reportsFD, "reports")), reportEvery
	if lone {
		every = loneReportEvery
	}
	var noted uint64
	for last := down; syncx.Sleep(ctx, every); {
		if lone {
			if peak := peakMemory(); peak > noted {
				running.NoteMemory(peak)
				noted = peak
			}
		}
		if now := running.Standing(); now != last {
			if last = now; reports.Encode(now) != nil {
				return
			}
		}
	}
}

// peakMemory is 0 if it cannot be read, which a report shows as not recorded.
func peakMemory() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus()
	return status.VmHWM
}

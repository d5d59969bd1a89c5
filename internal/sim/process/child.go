package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/tessel-freight/tessel/internal/collector"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/timeline"
)

// ChildCommand is the first argument of a server's process. The second is its folder.
const ChildCommand = "steered-server"

// What a server's folder holds.
const (
	setupFile = "setup.json"
	pipeFile  = "steering"
	dataDir   = "data"
	oldDir    = "old"
	undoDir   = "undo"
)

// setup is what stays the same through all of a server's lives.
type setup struct {
	Scenario       []byte
	Number         uint32
	Peers, APIs    []string // of every server
	OutsideAddress string
	// Threads, unless 0, is its GOMAXPROCS.
	Threads int
	// Lossy says that a fault may take its unflushed writes.
	Lossy bool
}

// steering is all the faults that a server is under. Each message on the pipe replaces the last.
type steering struct {
	timeline.Conditions
	Cuts []timeline.Link
}

// Serve is the process of a server. It runs until it fails, or its pipe or ctx ends.
func Serve(ctx context.Context, dir string) error {
	var s setup
	text, err := os.ReadFile(filepath.Join(dir, setupFile))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(s.Threads)
	go collector.Tune(ctx)
	plan, err := scenario.Parse(s.Scenario)
	if err != nil {
		return err
	}
	machine, err := s.steeredMachine(dir, plan)
	if err != nil {
		return err
	}
	pipe, err := os.Open(filepath.Join(dir, pipeFile))
	if err != nil {
		return err
	}
	defer pipe.Close()
	messages := json.NewDecoder(pipe)
	if err := machine.obey(messages); err != nil {
		return err
	}
	cfg := behaviour.ServerConfig(plan, s.Number, s.Peers)
	cfg.DataDir, cfg.APIListen = filepath.Join(dir, dataDir), s.APIs[s.Number]
	cfg.Env, cfg.Log = machine.Env, slog.New(slog.NewTextHandler(os.Stderr, nil))
	server, err := behaviour.StartServer(cfg, plan, s.OutsideAddress)
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			err = machine.obey(messages)
		}
		ended <- err
	}()
	select {
	case err = <-server.Failed():
	case err = <-ended:
	case <-ctx.Done():
	}
	return err
}

// network returns a named endpoint that knows who listens where.
func (s *setup) network(plan *scenario.Plan, name string, cuts *fault.Cuts) *fault.Network {
	network := fault.NewNetwork(env.Real().Net, name, cuts)
	network.NameAddress(s.OutsideAddress, timeline.Outside)
	for server := range uint32(plan.Servers) {
		network.NameAddress(s.Peers[server], plan.ServerName(server))
		network.NameAddress(s.APIs[server], plan.ServerName(server))
	}
	return network
}

// steered is the real machine, with faults.
type steered struct {
	env.Env
	wiring timeline.Wiring
	disk   *fault.SlowDisk
	clock  *fault.Clock
	skew   time.Duration
}

func (s *setup) steeredMachine(dir string, plan *scenario.Plan) (*steered, error) {
	m := &steered{Env: env.Real(), wiring: timeline.Wiring{Cuts: new(fault.Cuts)}}
	if s.Lossy {
		lossy, err := fault.NewLossyDisk(filepath.Join(dir, undoDir))
		if err != nil {
			return nil, err
		}
		m.FS = lossy
	}
	name := plan.ServerName(s.Number)
	timeline.SetDistances(plan, m.wiring.Cuts)
	m.disk, m.clock = fault.NewSlowDisk(m.FS), fault.NewClock(m.Clock)
	m.Env = env.Env{Machine: m.Machine + "/" + name, FS: m.disk, Net: s.network(plan, name, m.wiring.Cuts), Clock: m.clock}
	return m, nil
}

// obey waits for the next message, and applies it.
func (m *steered) obey(messages *json.Decoder) error {
	var next steering
	if err := messages.Decode(&next); errors.Is(err, io.EOF) {
		return errors.New("the simulator has ended")
	} else if err != nil {
		return fmt.Errorf("reading the steering pipe: %w", err)
	}
	m.disk.SetStall(next.Stall)
	m.clock.Jump(next.Skew - m.skew)
	m.skew = next.Skew
	return m.wiring.SetCuts(next.Cuts)
}

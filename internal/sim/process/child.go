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
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// ChildCommand is the first argument of a child process. The second is its folder.
const ChildCommand = "steered-server"

// What a child's folder holds.
const (
	setupFile = "setup.json"
	dataDir   = "data"
	oldDir    = "old"
	undoDir   = "undo"
	// logDir is the write-ahead log's, in a server's data.
	logDir = "log"
	// bootFile has the id of the machine's boot, once it has had a power cut.
	bootFile = "boot"
	// leftFile says that a server has handed its work over.
	leftFile = "left"
)

// setup is what stays the same through all of a child's lives.
type setup struct {
	Scenario []byte
	// Number is a server's. A crew has Tractors instead, and writes to the Record.
	Number   uint32
	Tractors []uint32
	Record   string
	// Plain says that the servers and the outside system are someone else's.
	Plain          bool
	Peers, APIs    []string // of every server
	OutsideAddress string
	// Trust is the folder of the credentials, or empty without TLS.
	Trust string
	// Threads, unless 0, is its GOMAXPROCS.
	Threads int
	// Lossy says that a fault may take its unflushed writes.
	Lossy bool
}

// steering is all that a child is told. Each message on its standard input replaces the last.
type steering struct {
	// Conditions is by the name of a server or tractor.
	Conditions map[string]nemesis.Conditions
	Cuts       []nemesis.Link
	// Leave tells a server to hand its work over.
	Leave bool
	// The rest is for a crew: how often it has been started before, time 0 once known, and whether to finish.
	Life   int
	Start  record.Time
	Finish bool
}

// child is the process of a server or a crew.
type child struct {
	setup
	dir      string
	plan     *scenario.Plan
	log      *slog.Logger
	messages *json.Decoder
	wiring   nemesis.Wiring
	hosts    map[string]*steered
}

// Berth is all that a child knows of the server that it is to run.
type Berth struct {
	Plan   *scenario.Plan
	Number uint32
	// Peers has the peer address of each of the plan's servers.
	Peers                              []string
	DataDir, APIListen, OutsideAddress string
	Env                                env.Env
	Log                                *slog.Logger
	TLS                                pki.Files
}

// Server is a running server.
type Server interface {
	Failed() <-chan error
	Leave(context.Context) error
}

// StartServer starts a server. The program brings it, so that one for tractors need link no server.
type StartServer func(Berth) (Server, error)

// Serve is a child process. It runs until it fails, or its standard input or ctx ends. start may be nil if it runs tractors.
func Serve(ctx context.Context, dir string, start StartServer) error {
	c := &child{
		dir: dir, log: slog.New(slog.NewTextHandler(os.Stderr, nil)), messages: json.NewDecoder(os.Stdin),
		wiring: nemesis.Wiring{Cuts: new(fault.Cuts)}, hosts: map[string]*steered{},
	}
	text, err := os.ReadFile(filepath.Join(dir, setupFile))
	if err == nil {
		err = json.Unmarshal(text, &c.setup)
	}
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(c.Threads)
	if len(c.Tractors) == 1 { // Its memory is measured, so it collects as edge.Run does.
		gctune.KeepSmall()
	}
	if c.plan, err = scenario.Parse(c.Scenario); err != nil {
		return err
	}
	machine := env.Real()
	boot, _ := os.ReadFile(filepath.Join(dir, bootFile)) // Its first boot has none.
	machine.Machine += string(boot)
	if c.Lossy {
		if machine.FS, err = fault.NewLossyDisk(filepath.Join(dir, undoDir)); err != nil {
			return err
		}
	} else if len(c.Tractors) > 0 {
		machine.FS = quietIfInMemory(machine.FS, dir)
	}
	if len(c.Tractors) > 0 {
		return c.serveCrew(ctx, machine)
	}
	return c.serveServer(ctx, machine, start)
}

func (c *child) serveServer(ctx context.Context, machine env.Env, start StartServer) error {
	go gctune.Tune(ctx)
	go threads.Follow(ctx)
	nemesis.SetDistances(c.plan, c.wiring.Cuts)
	name := c.plan.ServerName(c.Number)
	berth := Berth{
		Plan: c.plan, Number: c.Number, Peers: c.Peers, DataDir: filepath.Join(c.dir, dataDir), APIListen: c.APIs[c.Number],
		OutsideAddress: c.OutsideAddress, Env: c.addHost(machine, name), Log: c.log, TLS: c.files(name),
	}
	var flushes flushTimes
	berth.Env.FS = fault.TimedDisk{FS: berth.Env.FS, Under: filepath.Join(berth.DataDir, logDir), Flushed: flushes.note}
	go flushes.report(ctx)
	first, err := c.obey()
	if err != nil {
		return err
	}
	server, err := start(berth)
	if err != nil {
		return err
	}
	leave := sync.OnceFunc(func() {
		go func() {
			err := server.Leave(ctx)
			c.log.Info("left", "error", errors.Join(err, os.WriteFile(filepath.Join(c.dir, leftFile), nil, 0o600)))
		}()
	})
	return c.keepObeying(ctx, first, server.Failed(), func(told steering) error {
		if told.Leave {
			leave()
		}
		return nil
	})
}

// keepObeying also shows each message to then, from the one that was obeyed last.
func (c *child) keepObeying(ctx context.Context, last steering, failed <-chan error, then func(steering) error) (err error) {
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			if err = then(last); err == nil {
				last, err = c.obey()
			}
		}
		ended <- err
	}()
	select {
	case err = <-failed:
	case err = <-ended:
	case <-ctx.Done():
	}
	return err
}

// network returns a named endpoint that knows who listens where.
func (s *setup) network(plan *scenario.Plan, name string, cuts *fault.Cuts) *fault.Network {
	network := fault.NewNetwork(env.Real().Net, name, cuts)
	network.Plain = s.Plain
	network.NameAddress(s.OutsideAddress, nemesis.Outside)
	for _, addresses := range [][]string{s.Peers, s.APIs} {
		for server, address := range addresses {
			network.NameAddress(address, plan.ServerName(uint32(server)))
		}
	}
	return network
}

// steered is the disk and the clock of one server or tractor.
type steered struct {
	disk  *fault.SlowDisk
	clock *fault.Clock
	skew  time.Duration
}

// addHost returns the real machine, with faults.
func (c *child) addHost(machine env.Env, name string) env.Env {
	h := &steered{disk: fault.NewSlowDisk(machine.FS), clock: fault.NewClock(machine.Clock)}
	c.hosts[name] = h
	return env.Env{Machine: machine.Machine + "/" + name, Hardware: name, Crowded: machine.Crowded, FS: h.disk, Net: c.network(c.plan, name, c.wiring.Cuts), Clock: h.clock}
}

// obey waits for the next message, and applies its faults.
func (c *child) obey() (next steering, err error) {
	if err := c.messages.Decode(&next); errors.Is(err, io.EOF) {
		return next, errors.New("the simulator has ended")
	} else if err != nil {
		return next, fmt.Errorf("reading the steering pipe: %w", err)
	}
	for name, conditions := range next.Conditions {
		h := c.hosts[name]
		h.disk.SetStall(conditions.Stall)
		h.clock.Jump(conditions.Skew - h.skew)
		h.skew = conditions.Skew
		c.wiring.Cuts.SetFlaws(name, conditions.Link)
	}
	return next, c.wiring.SetCuts(next.Cuts)
}

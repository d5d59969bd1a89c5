package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

// Setup is what a peer is started with.
type Setup struct {
	Subjects int
	Cores    [devcluster.Size][]int
	// Faults says that a server will be hit, so the client should be quick to try another.
	Faults bool
	// PostgresBin is the folder of PostgreSQL's programs.
	PostgresBin string
}

// timeout bounds one try at a batch. A short one would only add work at peak load.
func (s Setup) timeout() time.Duration {
	if s.Faults {
		return 250 * time.Millisecond
	}
	return 20 * time.Second
}

// trio is three servers in a temporary folder, and the owner that writes to them.
type trio struct {
	*owner
	setup   Setup
	dir     string
	servers []*devcluster.Process
	// cleanups run in reverse order, before the servers are killed.
	cleanups []func()
}

// starter is a peer that has yet to start.
type starter interface {
	loadgen.System
	start(ctx context.Context) error
}

func (t *trio) open(ctx context.Context, setup Setup, peer starter) (_ loadgen.System, err error) {
	t.setup = setup
	if t.dir, err = os.MkdirTemp("", "tessel-peer-"); err != nil {
		return nil, err
	}
	if err := peer.start(ctx); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return peer, nil
}

func serverName(i int) string { return fmt.Sprintf("s%d", i+1) }

func (t *trio) dataDir(i int) string { return filepath.Join(t.dir, serverName(i)) }

// reserve finds a loopback address for each server.
func (t *trio) reserve() (addresses []string, err error) {
	for range devcluster.Size {
		address, release, err := devcluster.ReservePort(0)
		if err != nil {
			return nil, err
		}
		addresses, t.cleanups = append(addresses, address), append(t.cleanups, release)
	}
	return addresses, nil
}

// launch starts the next server.
func (t *trio) launch(prepare func(*exec.Cmd), args ...string) error {
	i := len(t.servers)
	p := &devcluster.Process{Name: serverName(i), Args: args, Prepare: prepare, LogPath: t.dataDir(i) + ".log", Cores: t.setup.Cores[i]}
	t.servers = append(t.servers, p)
	return p.Start()
}

// asGoPeer trades memory for speed, and drops settings and proxies that were meant for others.
func asGoPeer(cmd *exec.Cmd) { cmd.Env = []string{"GOGC=400"} }

// await repeats a step until it works, or a server has ended.
func (t *trio) await(ctx context.Context, what string, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		try, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := step(try)
		cancel()
		if err == nil {
			return nil
		}
		for _, s := range t.servers {
			if ended := s.Obituary(); ended != nil {
				return ended
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", what, err)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (t *trio) Servers() []*devcluster.Process { return t.servers }

func (t *trio) DiskBytes() (int64, error) { return devcluster.FolderBytes(t.dir) }

func (t *trio) Close() error {
	if t.owner != nil {
		t.stop()
	}
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
	for _, s := range t.servers {
		s.Kill()
	}
	return os.RemoveAll(t.dir)
}

// output runs a program to its end, and explains a failure with what it printed.
func output(cmd *exec.Cmd) error {
	if text, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd.Path, err, strings.TrimSpace(string(text)))
	}
	return nil
}

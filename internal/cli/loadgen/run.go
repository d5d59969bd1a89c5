package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Remote loads a running cluster. Its subjects have fresh names, and stay there.
// The target of an action by HTTP listens on listen.
func Remote(ctx context.Context, shape Shape, addresses []string, credential, listen string) (Figures, error) {
	if shape.Action == ByHTTP {
		target, err := StartHTTPTarget(listen)
		if err != nil {
			return Figures{}, err
		}
		defer target.Close()
	}
	store, err := dial(ctx, addresses, credential, rand.Uint64(), shape.Action)
	if err != nil {
		return Figures{}, err
	}
	defer store.client.Close()
	return (&Load{Shape: shape, Store: store, Faults: true}).Run(ctx)
}

// Rig describes the servers that Local starts.
type Rig struct {
	// ServerCores, if set, gives each server that many cores, and the load the rest.
	ServerCores int
	// KillAt or FreezeAt, if set, is how far into the measured time the
	// hottest subject's server is hit. It does not come back.
	KillAt, FreezeAt time.Duration
	TLS              bool
	// App is the path of one whose kind takes the load, or empty.
	App string
	// MaxBacklog is passed to the Load.
	MaxBacklog int
}

// Check reports a mistake in a rig for this shape.
func (r Rig) Check(shape Shape) error {
	if r.KillAt != 0 && r.FreezeAt != 0 {
		return errors.New("a run can kill a server or freeze one, not both")
	}
	if at := r.KillAt + r.FreezeAt; at < 0 || at >= shape.Duration {
		return fmt.Errorf("the fault at %v must fall within the duration, %v", at, shape.Duration)
	}
	if r.App != "" && shape.Action == ByHTTP {
		return errors.New("an app's action runs in its own process, and not by HTTP")
	}
	if r.ServerCores < 0 {
		return errors.New("server cores cannot be negative")
	}
	return nil
}

// Local starts three servers, loads them and removes them.
func Local(ctx context.Context, shape Shape, rig Rig) (Figures, error) {
	cores, err := ShareCores(rig.ServerCores)
	if err != nil {
		return Figures{}, err
	}
	system, err := startLocal(ctx, shape, devcluster.Options{Cores: cores, TLS: rig.TLS, App: rig.App})
	if err != nil {
		return Figures{}, err
	}
	if rig.App != "" {
		system = withApp(system.(tesselSystem))
	}
	figures, err := Measure(ctx, system, shape, rig)
	return figures, errors.Join(err, system.Close())
}

// Measure loads a system that has just started, and injects the rig's fault.
func Measure(ctx context.Context, system System, shape Shape, rig Rig) (Figures, error) {
	m := &meter{rig: rig, system: system, usage: map[*devcluster.Process]devcluster.Usage{}}
	m.load = &Load{Shape: shape, Store: system, Created: m.aim, Measuring: m.measure, MaxBacklog: rig.MaxBacklog}
	figures, err := m.load.Run(ctx)
	if err = errors.Join(err, m.faultErr, m.casualties()); err != nil {
		return figures, err
	}
	figures.Cost, err = m.cost()
	return figures, err
}

// ShareCores gives each server its cores, and pins this process to the rest.
func ShareCores(each int) (shares [devcluster.Size][]int, err error) {
	if each == 0 {
		return shares, nil
	}
	cores, err := devcluster.Cores()
	if err != nil {
		return shares, err
	}
	if each > (len(cores)-1)/devcluster.Size {
		return shares, fmt.Errorf("%d cores are too few for %d servers of %d and the load", len(cores), devcluster.Size, each)
	}
	for i := range shares {
		shares[i], cores = cores[:each], cores[each:]
	}
	return shares, devcluster.PinSelf(cores)
}

// meter watches a local cluster through the measured time, and injects its fault.
type meter struct {
	rig    Rig
	system System
	load   *Load

	usage     map[*devcluster.Process]devcluster.Usage // the newest reading of each
	cpuBefore time.Duration
	victim    *devcluster.Process
	faultErr  error
}

func (m *meter) measure(ctx context.Context) {
	m.cpuBefore = m.read().CPU
	if at := m.rig.KillAt + m.rig.FreezeAt; at > 0 {
		m.faultErr = m.hit(ctx, at)
	}
	<-ctx.Done()
	m.read()
}

// aim finds the server to hit before the clock starts, since on a busy machine that can outlast the measured time.
func (m *meter) aim(ctx context.Context) (err error) {
	if m.rig.KillAt+m.rig.FreezeAt == 0 {
		return nil
	}
	if m.victim, err = m.system.Leader(ctx); m.victim == nil {
		return errors.Join(errors.New("found no server to hit"), err)
	}
	return nil
}

// secondLook is how long a fault may be put off, to see whether the leader has changed.
const secondLook = 500 * time.Millisecond

func (m *meter) hit(ctx context.Context, after time.Duration) error {
	syncx.Sleep(ctx, after)
	look, cancel := context.WithTimeout(ctx, secondLook)
	defer cancel()
	if leader, _ := m.system.Leader(look); leader != nil {
		m.victim = leader
	}
	m.read()
	m.load.Fault()
	if m.rig.FreezeAt > 0 {
		return m.victim.Freeze()
	}
	m.victim.Kill()
	return nil
}

// read takes new readings. A server that has ended keeps its last one.
func (m *meter) read() Cost {
	for _, s := range m.system.Servers() {
		if usage, err := s.Usage(); err == nil {
			m.usage[s] = usage
		}
	}
	return m.total()
}

func (m *meter) total() (cost Cost) {
	for _, usage := range m.usage {
		cost.CPU += usage.CPU
		cost.PeakMemoryBytes = max(cost.PeakMemoryBytes, usage.PeakMemoryBytes)
	}
	return cost
}

// casualties reports servers that ended by themselves: the figures would not be for three.
func (m *meter) casualties() (err error) {
	for _, s := range m.system.Servers() {
		if s != m.victim {
			err = errors.Join(err, s.Obituary())
		}
	}
	return err
}

// cost is nil on a system that gives no readings.
func (m *meter) cost() (_ *Cost, err error) {
	if len(m.usage) < devcluster.Size {
		return nil, nil
	}
	cost := m.total()
	cost.CPU -= m.cpuBefore
	cost.DiskBytes, err = m.system.DiskBytes()
	return &cost, err
}

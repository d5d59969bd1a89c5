// Package process makes a scenario's servers and tractors real processes of the running
// executable. Kills and pauses are signals. Cuts, stalls and jumps of the clock
// are sent over a pipe, and applied by the process's env.Env.
package process

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// NewFleet prepares a job's machines, without starting them. The servers' disks go
// in folders under disks, and all logs in logs. The running executable must
// call Serve when it is given ChildCommand.
func NewFleet(job *runner.Job, disks, logs string, tractors Tractors, useTLS bool) (runner.Fleet, error) {
	plan := job.Plan
	addresses, err := FreeAddresses(2*plan.Servers + 1)
	if err := errors.Join(err, os.MkdirAll(disks, 0o700), os.MkdirAll(logs, 0o700)); err != nil {
		return runner.Fleet{}, err
	}
	flush, err := flushTime(disks)
	if err != nil {
		return runner.Fleet{}, err
	}
	fixed := setup{
		Scenario: job.Text, OutsideAddress: addresses[0], Peers: addresses[1 : 1+plan.Servers], APIs: addresses[1+plan.Servers:],
		Threads: serverThreads(runtime.GOMAXPROCS(0), plan.Servers),
		Lossy: slices.ContainsFunc(plan.Faults, func(f *scenario.Fault) bool {
			return losesUnflushed(f) && len(f.Target.Servers)+len(f.Target.Subjects) > 0
		}),
	}
	if useTLS {
		if err := fixed.secure(plan, filepath.Join(disks, "trust")); err != nil {
			return runner.Fleet{}, err
		}
	}
	network := newNetwork()
	endpoint := func(name string) env.Env {
		machine := env.Real()
		machine.Net = fixed.network(plan, name, network.here.Cuts)
		return machine
	}
	fleet := runner.Fleet{APIs: fixed.APIs, Network: network, Outside: endpoint(nemesis.Outside), OutsideAddress: fixed.OutsideAddress}
	fleet.Credential = fixed.files(operatorName).Credential
	for _, site := range plan.Sites {
		fleet.Callers = append(fleet.Callers, endpoint(nemesis.CallersOf(site.Name)))
	}
	meter := new(meter)
	fleet.Meter = meter.read
	for number := range uint32(plan.Servers) {
		name := plan.ServerName(number)
		fixed.Number = number
		m, err := newMachine(name, filepath.Join(disks, name), logs, fixed)
		if err != nil {
			return runner.Fleet{}, err
		}
		m.listen, meter.servers = meter.hearFlushes, append(meter.servers, m)
		fleet.Servers = append(fleet.Servers, &server{host: network.connect(m, name), used: record.Usage{Server: name, Flush: flush}})
	}
	err = tractors.add(&fleet, network, plan, load.Whole, fixed, logs)
	for _, crew := range fleet.Crews {
		meter.crews = append(meter.crews, crew.(*crewProcess).machine)
	}
	return fleet, err
}

// serverThreads shares the cores out, twice over so that a busy server can use an
// idle one's. Go's threads spin when they have no work, and many would starve the rest.
// With fewer than four, a collection takes turns with the requests.
func serverThreads(cores, servers int) int { return min(cores, max(4, 2*cores/servers)) }

// network tells both ends of each cut.
type network struct {
	here nemesis.Wiring
	// machines has the process of each server and tractor, and cut those that were last told of any cut.
	machines map[string]*machine
	cut      map[*machine][]nemesis.Link
}

func newNetwork() *network {
	return &network{here: nemesis.Wiring{Cuts: new(fault.Cuts)}, machines: map[string]*machine{}}
}

func (n *network) connect(m *machine, name string) host {
	n.machines[name] = m
	return host{m, name}
}

func (n *network) SetCuts(links []nemesis.Link) error {
	slices.SortFunc(links, func(a, b nemesis.Link) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
	cut := map[*machine][]nemesis.Link{}
	for _, link := range links {
		for _, name := range link {
			if m := n.machines[name]; m != nil {
				cut[m] = append(cut[m], link)
			}
		}
	}
	err := n.here.SetCuts(links)
	for m := range n.cut {
		if cut[m] == nil {
			err = errors.Join(err, m.setCuts(nil))
		}
	}
	for m, links := range cut {
		err = errors.Join(err, m.setCuts(links))
	}
	n.cut = cut
	return err
}

// FreeAddresses finds ports on a loopback address of this run's own. Other
// runs and outgoing connections use other addresses, so none of them takes a
// port while its server is down.
func FreeAddresses(count int) (addresses []string, err error) {
	host := fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	for range count {
		listener, err := env.Real().Net.Listen(host)
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// flushTime is the median time of a small write and fsync in a folder.
func flushTime(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, "flush-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	times, block := make([]time.Duration, 31), make([]byte, 4<<10)
	for i := range times {
		began := time.Now()
		_, err := file.WriteAt(block, 0)
		if err := errors.Join(err, file.Sync()); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

//go:build long && linux

package blackbox

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

var app = flag.String("app", "", "the absolute path of the office in another language, to run in place of Go's")

// harmChildren kills and freezes the processes that run an app for its hosts.
func (m *machine) harmChildren(ctx context.Context, rng *rand.Rand) {
	// Nothing of the gentle tractor ever dies, so that any doubt of its own breaks a rule.
	hosts := slices.DeleteFunc(slices.Sorted(maps.Keys(m.processes)), func(name string) bool { return name == gentle })
	var children []*os.Process
	signal := func(s syscall.Signal, count int) {
		for _, child := range children[:min(count, len(children))] {
			_ = child.Signal(s) // It may have ended.
		}
	}
	freezeOne := func(least, most int) func() {
		return func() {
			signal(syscall.SIGSTOP, 1)
			time.Sleep(between(rng, least, most))
			signal(syscall.SIGCONT, 1)
		}
	}
	m.deal(ctx, rng, func() string {
		host := m.processes[pick(rng, hosts...)]
		pids := devcluster.Children(int(host.pid.Load()))
		children = nil
		for _, i := range rng.Perm(len(pids)) {
			child, err := os.FindProcess(pids[i])
			must(err)
			children = append(children, child)
		}
		return fmt.Sprintf("one of the %d children of %s", len(pids), host.name)
	}, []blow{
		{"kill a child", func() { signal(syscall.SIGKILL, 1) }},
		{"kill both children", func() { signal(syscall.SIGKILL, 2) }},
		{"freeze a child", freezeOne(100, 3500)},
		{"freeze a child for long", freezeOne(11000, 13000)},
	})
}

package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/report"
)

func TestThePartsRunAlone(t *testing.T) {
	t.Parallel()
	file := scenarioFile(t, `seed: 2
duration: 2s
fleet: {sites: 1, servers: 3, subjects: 20, tractors: 4}
groups: {lane: {tractors: 2}, crashing: {tractors: 1}, docking: {tractors: 1}, one: {servers: 1}}
load: [{to: subjects, rate: 100, commit: 20%, action: 10ms}, {to: tractors, rate: 50, onboard: true}]
faults:
  - {at: 0s, cut: lane, for: 1500ms, backlog: 10s}
  - {at: 0s, kill: crashing, for: 500ms}
  - {at: 0s, dock: docking}
  - {at: 0s, drain: one}
readers: [{of: subjects, count: 2}]
expect: [{of: [subjects, lane], saved: 100%, in_doubt: 0%}]
`)
	addresses, err := process.FreeAddresses(7)
	require.NoError(t, err)
	outsideAddress, peers, apis := addresses[0], addresses[1:4], addresses[4:]
	evidence := t.TempDir()
	outside := start(t, "outside", "--listen", outsideAddress, "--record", evidence)
	outside.await("listens")
	for i, api := range apis {
		start(t, "server", file, "--name", fmt.Sprint("server", i+1),
			"--peers", strings.Join(peers, ","), "--api-listen", api, "--outside", outsideAddress, "--data", t.TempDir())
	}
	part := func(name string, args ...string) *sim {
		return start(t, append([]string{name, file, "--servers", strings.Join(apis, ","), "--record", evidence}, args...)...)
	}
	part("setup").exits(0)
	zero := strconv.FormatInt(time.Now().Unix()+6, 10)
	var crews []*sim
	for _, share := range []string{"1/2", "2/2"} {
		crews = append(crews, part("tractors", "--share", share, "--start", zero, "--outside", outsideAddress, "--spools", t.TempDir()))
	}
	first, second := part("load", "--share", "1/2", "--start", zero), part("load", "--share", "2/2", "--start", zero)
	first.exits(0)
	second.exits(0)
	for _, crew := range crews {
		crew.await("have finished")
	}
	require.Regexp(t, "^INCOMPLETE", lastLine(start(t, "check", evidence).exits(report.ExitNoRun).out.String()))
	require.Contains(t, part("audit", "--fault", "kill server9 0s..1s").exits(report.ExitNoRun).errOut(), "server1 to server3")
	part("audit", "--fault", "stall server1,server2,server3 0s..1s").exits(0)
	for _, running := range append(crews, outside) {
		require.NoError(t, running.cmd.Process.Signal(os.Interrupt))
		running.exits(0)
	}

	r := start(t, "check", evidence, "--json").exits(report.ExitPassed).report()
	require.Greater(t, r.Figures.SavedSteps, 100)
	require.Positive(t, r.Figures.Commitments)
	require.Greater(t, r.Figures.ProvisionalEvents, 100)
	require.Positive(t, r.Figures.TractorPeakBytes)
	struck := map[string]int{}
	for _, fault := range r.Faults {
		struck[fault.Verb] = fault.Subjects
	}
	require.Contains(t, struck, "drain")
	delete(struck, "drain")
	require.Equal(t, map[string]int{"cut": 2, "kill": 1, "dock": 1, "stall": 20}, struck)
}

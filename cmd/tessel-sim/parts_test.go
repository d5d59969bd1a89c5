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
duration: 1s
fleet: {sites: 1, servers: 3, subjects: 20, tractors: 4}
load: [{to: subjects, rate: 100, commit: 20%, action: 10ms}, {to: tractors, rate: 50, onboard: true}]
readers: [{of: subjects, count: 2}]
expect: [{saved: 100%, in_doubt: 0%}]
`)
	addresses, err := process.FreeAddresses(7)
	require.NoError(t, err)
	outsideAddress, peers, apis := addresses[0], addresses[1:4], addresses[4:]
	evidence := t.TempDir()
	outside := start(t, "outside", "--listen", outsideAddress, "--record", evidence)
	outside.await("listens")
	for i, api := range apis {
		start(t, "server", file, "--tractors-on-servers", "--name", fmt.Sprint("server", i+1),
			"--peers", strings.Join(peers, ","), "--api-listen", api, "--outside", outsideAddress, "--data", t.TempDir())
	}
	part := func(name string, args ...string) *sim {
		return start(t, append([]string{name, file, "--tractors-on-servers", "--servers", strings.Join(apis, ","), "--record", evidence}, args...)...)
	}
	part("setup").exits(0)
	zero := strconv.FormatInt(time.Now().Unix()+3, 10)
	first, second := part("load", "--share", "1/2", "--start", zero), part("load", "--share", "2/2", "--start", zero)
	first.exits(0)
	second.exits(0)
	require.Regexp(t, "^INCOMPLETE", lastLine(start(t, "check", evidence).exits(report.ExitNoRun).out.String()))
	part("audit").exits(0)
	require.NoError(t, outside.cmd.Process.Signal(os.Interrupt))
	outside.exits(0)

	r := start(t, "check", evidence, "--json").exits(report.ExitPassed).report()
	require.Greater(t, r.Figures.SavedSteps, 100)
	require.Positive(t, r.Figures.Commitments)
}

package main

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/report"
)

const smallFleet = `seed: 1
fleet: {sites: 1, servers: 3, subjects: 20}
`

func TestARunIsKeptAndCanBeCheckedAgain(t *testing.T) {
	t.Parallel()
	kept := filepath.Join(t.TempDir(), "kept")
	file := scenarioFile(t, smallFleet+`duration: 2s
groups: {one: {subjects: 1, history: 50}}
load: [{to: [subjects, one], rate: 100, commit: 20%, action: 10ms}]
readers: [{of: subjects, count: 3}]
faults: [{at: 500ms, kill: one, disk: synced, for: 500ms}]
expect: [{saved: 100%, in_doubt: 0%}]
`)
	verdict := lastLine(start(t, "run", file, "--keep", kept).exits(report.ExitPassed).out.String())
	require.Regexp(t, "^PASSED", verdict)
	require.FileExists(t, filepath.Join(kept, "report.html"))
	require.FileExists(t, filepath.Join(kept, "logs", "server1.log"))

	again := start(t, "check", filepath.Join(kept, "record"), "--json").exits(report.ExitPassed).report()
	require.Equal(t, verdict, again.Verdict)
	require.Greater(t, again.Figures.SavedSteps, 100)
	require.Positive(t, again.Figures.Commitments)
	require.Positive(t, again.Figures.PeakBytes)
	require.Len(t, again.Faults, 1)
	require.Positive(t, again.Faults[0].Subjects)

	require.Contains(t, start(t, "run", file, "--keep", kept).exits(report.ExitNoRun).errOut(), "is not empty")
}

// The bounds are lower ones, which a slow machine cannot break.
func TestFrozenServersShowInFullInTheWaits(t *testing.T) {
	t.Parallel()
	file := scenarioFile(t, smallFleet+`duration: 3s
load: [{to: subjects, rate: 200, during: 1s..2s}]
faults: [{at: 0s, pause: servers}]
expect: [{max: 1s}]
`)
	r := start(t, "run", file, "--json").exits(report.ExitMissed).report()
	require.InDelta(t, 200, r.Figures.Steps, 60, "callers go on sending while nothing answers")
	require.Equal(t, r.Figures.Steps, r.Figures.SavedSteps)
	require.Greater(t, r.Figures.Waits.Max, 1900.0, "the first step waits from 1s until the servers wake")
	require.Greater(t, r.Figures.Waits.P50, 1350.0, "and so does every other step, from its own time")
}

func TestAGeneratorThatFallsBehindSaysSo(t *testing.T) {
	t.Parallel()
	s := start(t, "run", "--json", scenarioFile(t, smallFleet+`duration: 4s
load: [{to: subjects, rate: 200}]
faults: [{at: 0s, clock: servers, by: 1ms}]
`))
	s.await("clock server1")
	require.NoError(t, s.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(time.Second)
	require.NoError(t, s.cmd.Process.Signal(syscall.SIGCONT))

	r := s.exits(report.ExitPassed).report()
	require.Contains(t, lastLine(s.errOut()), "the load generator fell behind")
	require.Contains(t, r.Warnings[0], "the load generator fell behind")
	require.Greater(t, r.Figures.GeneratorLag.Max, 800.0)
	require.GreaterOrEqual(t, r.Figures.Waits.Max, r.Figures.GeneratorLag.Max)
	require.Equal(t, r.Figures.Steps, r.Figures.SavedSteps)
}

const endless = smallFleet + `duration: 10m
groups: {one: {servers: 1}}
load: [{to: subjects, rate: 50}]
faults: [{at: 0s, pause: one}]
`

func TestAnInterruptedRunLeavesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, "run", scenarioFile(t, endless))
	s.await("pause server")
	require.Len(t, s.children(), 3)
	require.NoError(t, s.cmd.Process.Signal(os.Interrupt))
	require.Regexp(t, "^NOT RUN: interrupt", lastLine(s.exits(report.ExitNoRun).errOut()))
}

func TestAServerThatEndsByItselfStopsTheRun(t *testing.T) {
	t.Parallel()
	s := start(t, "run", scenarioFile(t, endless))
	s.await("pause server")
	pid, err := strconv.Atoi(s.children()[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.Regexp(t, `^NOT RUN: server\d ended`, lastLine(s.exits(report.ExitNoRun).errOut()))
}

func TestWhatCannotRunIsRefused(t *testing.T) {
	t.Parallel()
	const rest = "seed: 1\nduration: 1s\nload: [{to: subjects, rate: 1}]\n"
	for want, text := range map[string]string{
		"line 5":                   rest + "fleet: {sites: 1, servers: 3, subjects: 1}\ncolour: red\n",
		"needs at least 3 servers": rest + "fleet: {sites: 1, servers: 2, subjects: 1}\n",
	} {
		require.Contains(t, lastLine(start(t, "run", scenarioFile(t, text)).exits(report.ExitNoRun).errOut()), want)
	}
	require.Contains(t, start(t, "check", t.TempDir()).exits(report.ExitNoRun).errOut(), "no record")
}

func TestTractorsShareProcessesUnlessTheyAreStopped(t *testing.T) {
	t.Parallel()
	file := scenarioFile(t, `seed: 1
duration: 2s
fleet: {sites: 1, servers: 3, tractors: 8, subjects: 1}
groups: {lane: {tractors: all, history: 20}, crashing: {tractors: 1}}
load: [{to: tractors, rate: 200, onboard: true}]
faults: [{at: 0s, cut: lane, backlog: 6s}, {at: 1s, kill: crashing, for: 0s}]
expect: [{saved: 100%, rejected: 0%}]
`)
	for flag, processes := range map[string][]int{"--process-per-tractor=false": {2, 3}, "--process-per-tractor": {8}} {
		spools, kept := t.TempDir(), t.TempDir()
		r := start(t, "run", file, "--json", "--spools", spools, "--keep", kept, flag).exits(report.ExitPassed).report()
		require.Greater(t, r.Figures.ProvisionalEvents, 700)
		require.Positive(t, r.Figures.TractorPeakBytes)
		logs, err := filepath.Glob(filepath.Join(kept, "logs", "tractor*"))
		require.NoError(t, err)
		require.Contains(t, processes, len(logs))
		left, err := os.ReadDir(spools)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestTractorsRunTheProgramThatIsGiven(t *testing.T) {
	t.Parallel()
	file := scenarioFile(t, "seed: 1\nduration: 1s\nfleet: {sites: 1, servers: 3, tractors: 1, subjects: 1}\nload: [{to: tractors, rate: 20, onboard: true}]\n")
	missing := filepath.Join(t.TempDir(), "tractors")
	require.Contains(t, start(t, "run", file, "--tractor-program", missing).exits(report.ExitNoRun).errOut(), missing)
}

func TestARunWithTLS(t *testing.T) {
	t.Parallel()
	file := scenarioFile(t, `seed: 1
fleet: {sites: 1, servers: 3, tractors: 2, subjects: 10}
duration: 2s
load: [{to: subjects, rate: 50}, {to: tractors, rate: 50, onboard: true, commit: 10%}]
readers: [{of: subjects, count: 1}]
faults: [{at: 500ms, cut: tractors, for: 1s}]
`)
	got := start(t, "run", file, "--tls", "--json").exits(report.ExitPassed).report()
	require.Greater(t, got.Figures.SavedSteps, 100)
}

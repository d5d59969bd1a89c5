package runner_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/behaviour/serving"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/report"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const outsideAddress = nemesis.Outside + ":1"

// memoryServer is a Machine that can only be killed and cut off.
type memoryServer struct {
	nemesis.Machine
	cfg     node.Config
	plan    *scenario.Plan
	network *fault.MemNetwork
	running *serving.Server
}

func (s *memoryServer) Start(scenario.Disk) (err error) {
	s.cfg.Env.Net = s.network.Boot(s.cfg.Name)
	s.running, err = serving.Start(s.cfg, s.plan, outsideAddress, nil)
	return err
}

func (s *memoryServer) Kill() {
	if s.running != nil {
		s.network.Kill(s.cfg.Name)
		s.running.Close()
		s.running = nil
	}
}

func (s *memoryServer) Leave(context.Context) {}

func (s *memoryServer) Usage() record.Usage { return record.Usage{Server: s.cfg.Name} }
func (s *memoryServer) Failure() error      { return nil }

func memoryFleet(plan *scenario.Plan) runner.Fleet {
	network := fault.NewMemNetwork(1, time.Millisecond, 2*time.Millisecond)
	machine := func(name string) env.Env {
		return env.Env{Machine: name, FS: vfs.NewMem(), Net: network.Boot(name), Clock: fault.NewFakeClock()}
	}
	fleet := runner.Fleet{
		Network: &nemesis.Wiring{Cuts: &network.Cuts}, Callers: []env.Env{machine(nemesis.CallersOf("site1"))},
		Outside: machine(nemesis.Outside), OutsideAddress: outsideAddress,
	}
	for number := range uint32(plan.Servers) {
		cfg := serving.Config(plan, number, []string{"server1:1", "server2:1", "server3:1"})
		cfg.DataDir, cfg.APIListen, cfg.Shards = "/data", cfg.Name+":2", 3
		cfg.Env, cfg.Log = machine(cfg.Name), slog.New(slog.DiscardHandler)
		fleet.Servers, fleet.APIs = append(fleet.Servers, &memoryServer{cfg: cfg, plan: plan, network: network}), append(fleet.APIs, cfg.APIListen)
	}
	return fleet
}

// runInMemory runs a scenario that must pass, on fake time, with warnings that match these patterns.
func runInMemory(t *testing.T, text string, warnings ...string) *checker.Result {
	t.Helper()
	job, err := runner.NewJob("memory", []byte("seed: 1\nfleet: {sites: 1, servers: 3, subjects: 30}\n"+text), record.Memory())
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		outcome, err := runner.Run(t.Context(), job, memoryFleet(job.Plan))
		require.NoError(t, err)
		require.Len(t, outcome.Warnings, len(warnings))
		for i, pattern := range warnings {
			require.Regexp(t, pattern, outcome.Warnings[i])
		}
	})
	result, err := checker.Check(job.Record)
	require.NoError(t, err)
	require.Equal(t, report.ExitPassed, report.ExitCode(result), report.Verdict(result))
	return result
}

func TestARunWorksInMemoryOnFakeTime(t *testing.T) {
	result := runInMemory(t, `duration: 10s
groups: {one: {subjects: 1}}
load: [{to: subjects, rate: 50, commit: 20%, repeat: 20%}]
readers: [{of: subjects, count: 3}]
faults: [{at: 1s, kill: one, for: 2s}, {at: 5s, cut: servers, for: 3s}]
expect: [{saved: 100%, in_doubt: 0%}]
`)
	require.Len(t, result.Faults, 2)
	require.Greater(t, result.Figures.Waits.Max, checker.Span(2800*time.Millisecond), "the cut shows in full")
}

// The survivor takes longer to say "unknown" than a caller waits before it tries again.
func TestSlowAnswersCountAndCallersGiveUpInTheEnd(t *testing.T) {
	result := runInMemory(t, `duration: 36s
groups: {two: {servers: 2}}
load: [{to: subjects, rate: 200, during: 500ms..1500ms}]
faults: [{at: 1s, kill: two}]
`)
	require.Equal(t, checker.Forever, result.Figures.Waits.Max)
}

// Actions end just as settling does, so journals and lists change while they are read.
func TestCommitmentsThatSettleDuringTheAuditRaiseNoAlarm(t *testing.T) {
	result := runInMemory(t, `duration: 1s
load: [{to: subjects, rate: 500, commit: 100%, action: 60.4s..60.6s}]
`, "settling ran out")
	require.Positive(t, result.Figures.Unsettled)
	require.Less(t, result.Figures.Unsettled, result.Figures.Commitments)
}

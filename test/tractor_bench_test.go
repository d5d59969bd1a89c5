package test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

var (
	tractorPrograms = flag.String("tractor-programs", "", "executables for BenchmarkTractorMemory, with commas between, in place of those that it builds")
	backlogSteps    = flag.Int("backlog-steps", 6000, "steps that BenchmarkTractorMemory records offline")
	backlogTime     = flag.Duration("backlog-time", 15*time.Second, "over how long it records them; a real tractor takes 10m")
)

// BenchmarkTractorMemory takes real tractors through a silence and a sync, and reports their peak resident memory.
func BenchmarkTractorMemory(b *testing.B) {
	programs := strings.Split(*tractorPrograms, ",")
	if *tractorPrograms == "" {
		programs = nil
		for _, name := range []string{"tessel", "tessel-edge"} {
			programs = append(programs, buildProgram(b, name, false), buildProgram(b, name, true))
		}
	}
	for _, program := range programs {
		b.Run(filepath.Base(program), func(b *testing.B) { measureTractor(b, program) })
	}
}

func buildProgram(b *testing.B, name string, asReleased bool) string {
	program := filepath.Join(b.TempDir(), name)
	build := exec.CommandContext(b.Context(), "go", "build")
	if asReleased {
		program += "-released"
		build.Args, build.Env = append(build.Args, "-tags", "grpcnotrace"), append(os.Environ(), "CGO_ENABLED=0")
	}
	build.Args = append(build.Args, "-o", program, "../cmd/"+name)
	output, err := build.CombinedOutput()
	require.NoError(b, err, "%s", output)
	return program
}

func measureTractor(b *testing.B, program string) {
	s := startSite(b)
	tractor, err := s.AddTractor("t1", 0, s.crane.Targets())
	require.NoError(b, err)
	b.Cleanup(func() { showLogOnFailure(b, tractor.Process) })
	tractor.Kill()
	tractor.Prepare = func(cmd *exec.Cmd) {
		if cmd.Path = program; strings.HasPrefix(filepath.Base(program), "tessel-edge") {
			cmd.Args = slices.Delete(cmd.Args, 1, 2)
		}
	}
	require.NoError(b, tractor.Start())
	require.NoError(b, tractor.AwaitHolding(b.Context()))
	onBoard, err := tractor.Dial()
	require.NoError(b, err)
	defer onBoard.Close()
	record := func(id string) *tesselv1.Receipt {
		request := appendRequest(tractor.Subject, `{"events":[{"type":"moved","data":"`+strings.Repeat("x", 200)+`"}]}`)
		request.RequestId = id
		receipt, err := onBoard.Send(s.context(), request)
		require.NoError(b, err)
		return receipt
	}
	last := record("online")
	tractor.SetWiFi(false)
	for i, began := 0, time.Now(); i < *backlogSteps; i++ {
		time.Sleep(time.Until(began.Add(*backlogTime / time.Duration(*backlogSteps) * time.Duration(i))))
		last = record(fmt.Sprintf("%036d", i))
	}
	require.Equal(b, tesselv1.Status_PROVISIONAL, last.Status)
	tractor.SetWiFi(true)
	await(b, "the tractor has synced", func() bool { return s.describe(tractor.Subject).Position >= last.Position })
	record("again")

	process, err := procfs.NewProc(tractor.PID())
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	b.ReportMetric(0, "ns/op")
	for unit, bytes := range map[string]uint64{"peak-MiB": status.VmHWM, "executable-MiB": status.RssFile + status.RssShmem, "own-MiB": status.RssAnon} {
		b.ReportMetric(float64(bytes)/(1<<20), unit)
	}
}

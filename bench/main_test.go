package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

func TestMain(m *testing.M) {
	serveIfAsked(os.Args[1:])
	m.Run()
}

func planOf(t *testing.T, args string) plan {
	p, err := parsePlan(strings.Fields(args))
	require.NoError(t, err)
	return p
}

// runsOf makes up one system's peak and waits.
func runsOf(system string, rate int64, wait time.Duration) results {
	figures := loadgen.Figures{Shape: loadgen.Shape{Duration: time.Second}, Saved: rate, Stored: rate, WorstP99: wait, Cost: &loadgen.Cost{}}
	return results{{System: system, Test: peakTest, Figures: figures}, {System: system, Test: waitsTest, Figures: figures, Overloaded: wait == 0}}
}

func TestVerdict(t *testing.T) {
	const milli = time.Millisecond
	rated := func(system, test string, rate int64) results {
		run := runsOf(system, rate, milli)[:1]
		run[0].Test, run[0].Afterwards = test, time.Second
		return run
	}
	commits := slices.Concat(
		rated(tessel, commitTest, 150_000), rated(baseline, commitTest, 75_000), rated(tessel, overloadTest, 120_000),
		rated(tessel, keysTest, 100_000), rated(baseline, keysTest, 50_000), rated(postgres, keysTest, 50_000), rated(tessel, overloadKeysTest, 80_000),
		rated(tessel, httpKeysTest, 64_000), rated(baseline, httpKeysTest, 40_000))
	slowToRecover := rated(tessel, overloadTest, 120_000)
	slowToRecover[0].Afterwards = 7 * time.Second
	others := slices.Concat(runsOf(postgres, 100_000, 10*milli), runsOf(baseline, 100_000, milli), rated(postgres, commitTest, 75_000), commits)
	enough := runsOf(tessel, 250_000, 5*milli)
	for _, c := range []struct {
		flags string
		all   results
		want  string
	}{
		{"", slices.Concat(others, enough), "targets met"},
		{"", slices.Concat(others, runsOf(tessel, 249_999, milli)), "peak_ratio=2.49 (to postgres, needs 2.5): missed"},
		{"", slices.Concat(others, enough, runsOf(baseline, 300_000, milli)), "peak_gain=1.25 (to baseline, needs 1.3): missed"},
		{"", slices.Concat(others, enough, rated(postgres, commitTest, 85_000)), "commit_ratio=1.87 (to postgres, needs 2): missed"},
		{"", slices.Concat(others, enough, rated(tessel, httpKeysTest, 56_000)), "http_keys_gain=1.50 (to baseline, needs 1.6): missed"},
		{"", slices.Concat(others, enough, rated(tessel, overloadKeysTest, 70_000)), "overload_keys_share=0.75 (to tessel, needs 0.8): missed"},
		{"", slices.Concat(others, enough, slowToRecover), "recovery_ratio=0.50 (to 2 s, needs 1): missed"},
		{"", slices.Concat(others, runsOf(tessel, 900_000, 6*milli)), "targets missed"},
		{"", slices.Concat(others, runsOf(tessel, 900_000, 0)), "wait_ratio=0.00"},
		{"", slices.Concat(others, enough, results{{System: "nats", Test: killTest, Failure: "lost"}}), "1 of the runs failed"},
		{"", slices.Concat(others[2:], enough), "peak_ratio=- (to postgres, needs 2.5): not measured"},
		{"--peak 29s", slices.Concat(others, enough), "held for under"},
		{"--peer-peak 5s", slices.Concat(others, enough), "held for under"},
		{"--server-cores 8", slices.Concat(others, enough), "not shown"},
	} {
		lines, met := c.all.verdict(planOf(t, c.flags).Terms)
		require.Contains(t, lines, c.want)
		require.Equal(t, c.want == "targets met", met, lines)
	}
}

func TestABaselinesLineIsReadBack(t *testing.T) {
	want := loadgen.Figures{
		Shape: loadgen.Shape{Rate: 10, Duration: time.Second}, Saved: 10, Wrong: 1,
		P50: time.Millisecond, P99: 2 * time.Millisecond, WorstP99: 3 * time.Millisecond, Cost: &loadgen.Cost{CPU: time.Second},
	}
	got, err := readFigures("a warning\n"+want.String()+"\n", want.Shape)
	require.NoError(t, err)
	require.Equal(t, want, got)
	_, err = readFigures("it could not start", want.Shape)
	require.Error(t, err)
}

func TestTableGivesMediansAndRanges(t *testing.T) {
	all := slices.Concat(runsOf("etcd", 90_000, 0), runsOf("etcd", 20_000, time.Second), runsOf("etcd", 30_000, 0))
	table := all.table(planOf(t, "").Terms)
	require.Contains(t, table, "30 (20-90)")
	require.Contains(t, table, "over (1000-over)")
}

func TestBadFlagsAreRefused(t *testing.T) {
	for _, args := range []string{"--systems redis", "--systems baseline", "--tests cut", "--tests overload,commit", "--repeats 0", "--peak 0s", "--rate 0", "--server-cores -1", "etcd"} {
		_, err := parsePlan(strings.Fields(args))
		require.Error(t, err, args)
	}
}

func TestRunsAddUpAndLeaveNothingBehind(t *testing.T) {
	file, scratch := filepath.Join(t.TempDir(), "results"), t.TempDir()
	t.Setenv("TMPDIR", scratch)
	small := "--quick --server-cores 0 --subjects 100 --concurrency 64 --warmup 0s --peak 1s --rate 200 --waits 1s --tests peak,waits --results " + file
	_, err := planOf(t, small+" --systems tessel").run(t.Context(), io.Discard)
	require.NoError(t, err)
	all, err := planOf(t, small+" --systems etcd").run(t.Context(), io.Discard)
	require.NoError(t, err)
	require.Len(t, all, 4)
	for _, r := range all {
		require.Empty(t, r.Failure)
		require.Greater(t, r.Stored, int64(100))
	}
	left, err := os.ReadDir(scratch)
	require.NoError(t, err)
	require.Empty(t, left)

	_, err = planOf(t, small+" --systems etcd --subjects 200").run(t.Context(), io.Discard)
	require.ErrorContains(t, err, "other settings")
}

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func shell(name, command string) *job {
	return &job{part: "test", name: name, argv: []string{"sh", "-c", command}}
}

func newQueue(t *testing.T, cores int) *queue {
	m, err := thisMachine()
	if err != nil {
		t.Skip(err)
	}
	m.cores = m.cores[:min(cores, len(m.cores))]
	return &queue{machine: m, work: t.TempDir()}
}

type ending struct{ name, failure, output string }

func runAll(t *testing.T, q *queue, jobs ...*job) (endings []ending) {
	require.NoError(t, q.run(t.Context(), jobs, func(r result) {
		output, err := os.ReadFile(r.log)
		require.NoError(t, err)
		endings = append(endings, ending{r.name, r.failure, strings.TrimSpace(string(output))})
	}))
	left, err := os.ReadDir(q.work)
	require.NoError(t, err)
	require.Empty(t, left)
	return endings
}

func TestJobsRunLongestFirstAndPastAFailure(t *testing.T) {
	short, long, early := shell("short", `touch "$TMPDIR/litter"`), shell("long", "echo broken; exit 3"), shell("early", "true")
	short.cost.time, long.cost.time, early.early = time.Second, time.Minute, true
	require.Equal(t, []ending{{name: "early"}, {"long", "exit status 3", "broken"}, {name: "short"}}, runAll(t, newQueue(t, 1), short, long, early))
}

func TestAJobIsKeptToItsCoresWhileAnyHasItsOwn(t *testing.T) {
	q := newQueue(t, 2)
	wide, narrow := shell("wide", "nproc"), shell("narrow", "nproc")
	wide.cores, narrow.early = 64, true
	require.Equal(t, []ending{{"narrow", "", "1"}, {"wide", "", strconv.Itoa(len(q.cores))}}, runAll(t, q, wide, narrow))
}

// starts takes jobs from a queue of four cores and 8 GiB until none fits.
func starts(jobs ...*job) (started []string) {
	q := &queue{machine: machine{[]int{0, 1, 2, 3}, 8 << 30}, waiting: jobs, running: map[*process]bool{}, free: []int{0, 1, 2, 3}}
	for j, cores := q.next(); j != nil; j, cores = q.next() {
		q.running[&process{job: j}] = true
		started = append(started, fmt.Sprint(j.name, cores))
	}
	return started
}

func TestWhatMayRunTogether(t *testing.T) {
	require.Equal(t, []string{"a[0 1]", "b[2]", "c[3]"}, starts(&job{name: "a", cores: 2}, &job{name: "b"}, &job{name: "c"}, &job{name: "d"}))
	require.Equal(t, []string{"a[0]"}, starts(&job{name: "a"}, &job{name: "wide", cores: 4}, &job{name: "c"}), "none passes a wide job")
	require.Equal(t, []string{"a[0]", "c[1]"}, starts(&job{name: "a", lock: "port"}, &job{name: "b", lock: "port"}, &job{name: "c"}))
	large := cost{memory: 4 << 30}
	require.Equal(t, []string{"a[0]"}, starts(&job{name: "a", cost: large}, &job{name: "b", cost: large}))
	require.Equal(t, []string{"a[0]"}, starts(&job{name: "a", cost: cost{memory: 9 << 30}}), "the largest job still runs, alone")
}

func TestAChildsCPUTimeCountsTowardsTheLimit(t *testing.T) {
	spin := shell("spin", "ulimit -c 0; sh -c 'while :; do :; done'; true")
	spin.cpuLimit = 100 * time.Millisecond
	require.Equal(t, "it took over 100ms of CPU time", runAll(t, newQueue(t, 1), spin)[0].failure)
}

func TestAJobThatTakesTooMuchMemoryIsStopped(t *testing.T) {
	q := newQueue(t, 1)
	q.memory = 2
	require.Equal(t, "it took over 0 MiB of memory", runAll(t, q, shell("hog", "ulimit -c 0; exec sleep 600"))[0].failure)
}

func TestAFuzzTestIsInterruptedOnlyOnceItHasFuzzed(t *testing.T) {
	fuzzes, quits := shell("fuzzes", "trap 'exit 0' INT; echo now fuzzing; while :; do :; done"), shell("quits", "true")
	fuzzes.fuzzFor, quits.fuzzFor = 50*time.Millisecond, 50*time.Millisecond
	require.Equal(t, []ending{{"fuzzes", "", "now fuzzing"}, {"quits", "it ended before it had fuzzed", ""}}, runAll(t, newQueue(t, 1), fuzzes, quits))
}

func awaitEnd(t *testing.T, pid string) {
	number, err := strconv.Atoi(strings.TrimSpace(pid))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		process, err := procfs.NewProc(number)
		if err != nil {
			return true
		}
		stat, err := process.Stat()
		return err != nil || stat.State == "Z"
	}, time.Minute, 10*time.Millisecond)
}

func TestWhatAJobLeavesRunningIsEnded(t *testing.T) {
	awaitEnd(t, runAll(t, newQueue(t, 1), shell("careless", "sleep 600 & echo $!"))[0].output)
}

func TestAnInterruptEndsChildrenInOtherProcessGroups(t *testing.T) {
	q, file := newQueue(t, 1), filepath.Join(t.TempDir(), "pid")
	ctx, interrupt := context.WithCancel(t.Context())
	var pid []byte
	go func() {
		defer interrupt()
		for ; len(pid) == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			pid, _ = os.ReadFile(file)
		}
	}()
	parent := &job{argv: []string{"bash", "-c", "set -m; sleep 600 & echo $! >" + file + "; wait"}}
	require.ErrorIs(t, q.run(ctx, []*job{parent}, func(result) { t.Error("the job ended by itself") }), context.Canceled)
	awaitEnd(t, string(pid))
}

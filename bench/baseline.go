package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// runBaseline has another build of tessel run its own bench, with its own client, on all of these cores.
func runBaseline(ctx context.Context, program string, cores []int, shape loadgen.Shape, rig loadgen.Rig) (loadgen.Figures, error) {
	dir, err := os.MkdirTemp("", "tessel-baseline-")
	if err != nil {
		return loadgen.Figures{}, err
	}
	defer os.RemoveAll(dir)
	load := fmt.Sprint("--rate=", shape.Rate)
	if shape.Rate == 0 {
		load = fmt.Sprint("--concurrency=", shape.Concurrency)
	}
	if shape.Action != loadgen.NoAction {
		load += fmt.Sprintf(" --action=%s --keys=%t", shape.Action, shape.Keys)
	}
	child := &devcluster.Process{
		Name: baseline, LogPath: filepath.Join(dir, "output"), Cores: cores,
		Args: strings.Fields(fmt.Sprintf("bench --local %s --subjects=%d --size=%d --skew=%g --seed=%d --warmup=%v --duration=%v --server-cores=%d --kill-at=%v --freeze-at=%v",
			load, shape.Subjects, shape.Size, shape.Skew, shape.Seed, shape.Warmup, shape.Duration, rig.ServerCores, rig.KillAt, rig.FreezeAt)),
		Prepare: func(cmd *exec.Cmd) { cmd.Path, cmd.Env = program, append(cmd.Env, "TMPDIR="+dir) },
	}
	if err := child.Start(); err != nil {
		return loadgen.Figures{}, err
	}
	for child.Running() && ctx.Err() == nil {
		syncx.Sleep(ctx, 100*time.Millisecond)
	}
	child.Stop()
	output, err := os.ReadFile(child.LogPath)
	if err != nil {
		return loadgen.Figures{}, err
	}
	figures, err := readFigures(string(output), shape)
	if err != nil {
		return figures, errors.Join(err, child.Obituary())
	}
	return figures, nil
}

// readFigures reads the line that every release of tessel bench prints. That does not say how many events were stored in all.
func readFigures(output string, shape loadgen.Shape) (_ loadgen.Figures, missing error) {
	values := map[string]string{}
	for field := range strings.FieldsSeq(output) {
		key, value, _ := strings.Cut(field, "=")
		values[key] = value
	}
	number := func(key string) float64 {
		n, err := strconv.ParseFloat(values[key], 64)
		if err != nil && values[key] != "-" {
			missing = fmt.Errorf("it printed no %s", key)
		}
		return n
	}
	span := func(key string) time.Duration { return time.Duration(number(key) * float64(time.Millisecond)) }
	f := loadgen.Figures{
		Shape: shape, Saved: int64(number("saved")), Errors: int64(number("errors")), Wrong: int64(number("wrong")),
		P50: span("p50_ms"), P99: span("p99_ms"), WorstP99: span("worst_p99_ms"), Lag: span("lag_ms"), Away: span("away_ms"),
	}
	if shape.Action != loadgen.NoAction {
		f.StartP50 = span("start_p50_ms")
	}
	f.Cost = &loadgen.Cost{CPU: time.Duration(number("cpu_us_per_event") * float64(f.Saved) * float64(time.Microsecond))}
	return f, missing
}

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
)

// gcPercent trades memory for fewer pauses of the load generator.
const gcPercent = 400

// readJob reads a scenario. Its progress goes to standard error.
func readJob(cmd *cobra.Command, file, recordDir string) (*runner.Job, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	job, err := runner.NewJob(filepath.Base(file), text, record.Dir(recordDir))
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	job.Progress = func(line string) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintln(cmd.ErrOrStderr(), line)
	}
	return job, nil
}

type runFlags struct {
	tractorFlags
	reportFlags
	keep, disks string
	tls         bool
}

func runCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Run a scenario on this machine, and judge it",
		Long: "Run a scenario on this machine, and judge it.\n\n" +
			"The exit code is 0 if every promise and expectation holds, 1 if only an expectation is missed,\n" +
			"2 if a promise is broken, and 3 for a bad file or a run that could not be made.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	f.tractorFlags.add(cmd)
	f.reportFlags.add(cmd)
	cmd.Flags().StringVar(&f.keep, "keep", "", "keep the record, the logs and the report in this new `folder`")
	cmd.Flags().StringVar(&f.disks, "disks", "", "put the servers' disks under this `folder` (default: the temporary folder)")
	cmd.Flags().BoolVar(&f.tls, "tls", false, "use mutual TLS between servers, tractors and callers")
	return cmd
}

func (f *runFlags) run(cmd *cobra.Command, file string) error {
	scratch, err := os.MkdirTemp(f.disks, "tessel-sim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	kept := cmp.Or(f.keep, scratch)
	job, err := readJob(cmd, file, filepath.Join(kept, "record"))
	if err != nil {
		return err
	}
	if err := f.prepare(); err != nil {
		return err
	}
	disks := filepath.Join(scratch, "disks")
	tractors, err := f.place(job.Plan, filepath.Join(kept, "record"))
	if err != nil {
		return err
	}
	defer os.RemoveAll(tractors.Spools)
	fleet, err := process.NewFleet(job, disks, filepath.Join(kept, "logs"), tractors, f.tls)
	if err != nil {
		return err
	}
	before := debug.SetGCPercent(gcPercent)
	outcome, err := runner.Run(cmd.Context(), job, fleet)
	debug.SetGCPercent(before)
	if err := errors.Join(err, os.RemoveAll(disks), os.RemoveAll(tractors.Spools)); err != nil {
		return err
	}
	return f.judge(cmd, job.Record, outcome)
}

// prepare finds out before the run whether its results can be kept.
func (f *runFlags) prepare() error {
	if f.keep != "" {
		if entries, _ := os.ReadDir(f.keep); len(entries) > 0 { // MkdirAll reports any other trouble.
			return fmt.Errorf("the folder %s is not empty", f.keep)
		}
		if err := os.MkdirAll(f.keep, 0o755); err != nil {
			return err
		}
		f.html = cmp.Or(f.html, filepath.Join(f.keep, "report.html"))
	}
	if _, err := os.Stat(filepath.Dir(f.html)); err != nil {
		return fmt.Errorf("the folder of the report: %w", err)
	}
	return nil
}

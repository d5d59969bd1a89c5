package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// tractorFlags are for the commands that run tractors.
type tractorFlags struct {
	spools, program string
	ownProcesses    bool
}

func (f *tractorFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.spools, "spools", "/dev/shm", "put the tractors' disks under this `folder`, which should be in memory")
	cmd.Flags().BoolVar(&f.ownProcesses, "process-per-tractor", false, "give every tractor a process of its own")
	cmd.Flags().StringVar(&f.program, "tractor-program", "", "run the tractors with this `build` of tessel-sim-tractors, so that their memory holds no server's code")
}

// place makes a folder for the spools, if there are tractors. The caller removes it.
func (f *tractorFlags) place(plan *scenario.Plan, recordDir string) (tractors process.Tractors, err error) {
	tractors = process.Tractors{Record: recordDir, OwnProcesses: f.ownProcesses, Program: f.program}
	if plan.Tractors == 0 {
		return tractors, nil
	}
	if tractors.Spools, err = os.MkdirTemp(f.spools, "tessel-sim-"); err != nil {
		return tractors, fmt.Errorf("--spools: %w", err)
	}
	return tractors, nil
}

type tractorsPartFlags struct {
	tractorFlags
	share         shareFlag
	start         int64
	outside, logs string
}

func tractorsCommand() *cobra.Command {
	var f tractorsPartFlags
	var cmd *cobra.Command
	cmd = partCommand("tractors", "Run a scenario's tractors, their faults and the operator's verbs against a running cluster, until interrupted",
		func(ctx context.Context, job *runner.Job, cluster *reach.Cluster) error {
			return f.run(ctx, job, cluster, cmd.Flag("record").Value.String())
		})
	f.add(cmd)
	f.share.add(cmd)
	cmd.Flags().Int64Var(&f.start, "start", 0, "time 0, in Unix `seconds`, as for load; the tractors' set-up must end before it")
	cmd.Flags().StringVar(&f.outside, "outside", "", "the `address` of the outside system")
	cmd.Flags().StringVar(&f.logs, "logs", "", "the `folder` for the tractors' logs (default: logs in the record's folder)")
	needs(cmd, "start", "outside")
	return cmd
}

func (f *tractorsPartFlags) run(ctx context.Context, job *runner.Job, cluster *reach.Cluster, recordDir string) error {
	if err := f.share.resolve(job.Plan); err != nil {
		return err
	}
	start := record.TimeOf(time.Unix(f.start, 0))
	if start < cluster.Now() {
		return fmt.Errorf("--start %d has passed", f.start)
	}
	tractors, err := f.place(job.Plan, recordDir)
	if err != nil {
		return err
	}
	defer os.RemoveAll(tractors.Spools)
	var apis []string
	for _, site := range cluster.Sites {
		apis = append(apis, site.Addresses...)
	}
	fleet, err := process.NewTractors(job, tractors, f.share.Share, apis, f.outside, cmp.Or(f.logs, filepath.Join(recordDir, "logs")))
	if err != nil {
		return err
	}
	return job.RunTractors(ctx, cluster, fleet, f.share.Share, start)
}

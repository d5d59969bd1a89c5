package main

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// partCommand makes a command that runs one phase against a cluster that someone else started.
func partCommand(name, short string, phase func(context.Context, *runner.Job, *reach.Cluster) error) *cobra.Command {
	var (
		servers   []string
		recordDir string
	)
	cmd := &cobra.Command{Use: name + " FILE", Short: short, Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		job, err := readJob(cmd, args[0], recordDir)
		if err != nil {
			return err
		}
		if len(servers) != job.Plan.Servers {
			return fmt.Errorf("the scenario has %d servers, and --servers has %d", job.Plan.Servers, len(servers))
		}
		cluster, err := reach.Connect(job.Plan, slices.Repeat([]env.Env{env.Real()}, len(job.Plan.Sites)), servers, "")
		if err != nil {
			return err
		}
		defer cluster.Close()
		err = phase(cmd.Context(), job, cluster)
		for _, warning := range job.Warnings() {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", warning)
		}
		return err
	}
	cmd.Flags().StringSliceVar(&servers, "servers", nil, "the API `addresses` of all the scenario's servers, in order")
	cmd.Flags().StringVar(&recordDir, "record", "", "the `folder` of the record")
	needs(cmd, "servers", "record")
	return cmd
}

// shareFlag is a load.Share, written as 2/3.
type shareFlag struct {
	load.Share
	site string
}

func (s *shareFlag) add(cmd *cobra.Command) {
	s.Share = load.Whole
	cmd.Flags().Var(s, "share", "which share of the subjects and readers this process takes, such as 2/3")
	cmd.Flags().StringVar(&s.site, "site", "", "take that share of one `site` only, such as site2")
}

// resolve finds the site in the plan.
func (s *shareFlag) resolve(plan *scenario.Plan) error {
	if s.site == "" {
		return nil
	}
	i := slices.IndexFunc(plan.Sites, func(site scenario.Site) bool { return site.Name == s.site })
	if i < 0 {
		return fmt.Errorf("the scenario's sites are site1 to site%d, and not %q", len(plan.Sites), s.site)
	}
	s.Site = &plan.Sites[i]
	return nil
}

func (s *shareFlag) String() string { return fmt.Sprintf("%d/%d", s.Index+1, s.Of) }
func (s *shareFlag) Type() string   { return "share" }

func (s *shareFlag) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Of)
	if s.Index--; err != nil || s.Index < 0 || s.Index >= s.Of || s.String() != text {
		return fmt.Errorf("%q is not a share such as 2/3", text)
	}
	return nil
}

func setupCommand() *cobra.Command {
	var share shareFlag
	cmd := partCommand("setup", "Give the subjects on a running cluster's servers their histories", func(ctx context.Context, job *runner.Job, cluster *reach.Cluster) error {
		if err := share.resolve(job.Plan); err != nil {
			return err
		}
		return job.SetUp(ctx, cluster, share.Share)
	})
	share.add(cmd)
	return cmd
}

type loadFlags struct {
	share shareFlag
	start int64
	skew  time.Duration
}

func loadCommand() *cobra.Command {
	var f loadFlags
	cmd := partCommand("load", "Run a scenario's callers and readers, but not its faults, against a running cluster", f.drive)
	f.share.add(cmd)
	cmd.Flags().Int64Var(&f.start, "start", 0, "time 0, in Unix `seconds`; every share needs the same (default: at once)")
	cmd.Flags().DurationVar(&f.skew, "skew", 0, "the most by which the clocks of the machines that write the record may differ")
	return cmd
}

func (f *loadFlags) drive(ctx context.Context, job *runner.Job, cluster *reach.Cluster) error {
	if err := f.share.resolve(job.Plan); err != nil {
		return err
	}
	start := record.TimeOf(time.Unix(f.start, 0))
	switch {
	case f.start == 0 && f.share.Share != load.Whole:
		return errors.New("--share or --site needs --start, so that the shares agree on time 0")
	case f.start != 0 && start < cluster.Now():
		return fmt.Errorf("--start %d has passed", f.start)
	case f.skew < 0:
		return errors.New("--skew is negative")
	}
	debug.SetGCPercent(gcPercent)
	traffic, err := load.Prepare(load.Config{Cluster: cluster, Record: job.Record, Share: f.share.Share})
	if err != nil {
		return err
	}
	defer traffic.Close()
	if f.start == 0 {
		start = cluster.Now().Add(runner.Lead)
	}
	if f.share.First() {
		if err := job.SaveManifest(start, f.skew); err != nil {
			return err
		}
	}
	return job.Drive(ctx, cluster, traffic, nil, start)
}

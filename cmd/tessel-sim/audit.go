package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

type auditFlags struct {
	start  int64
	faults []string
}

func auditCommand() *cobra.Command {
	var f auditFlags
	cmd := partCommand("audit", "Let a running cluster settle, and copy its journals and commitments into the record", f.audit)
	cmd.Flags().Int64Var(&f.start, "start", 0, "time 0, in Unix `seconds` (default: that of the record's manifest)")
	cmd.Flags().StringArrayVar(&f.faults, "fault", nil, "a `fault` that you made on servers, such as 'kill server1,server2 30.2s..40s'; may be repeated")
	return cmd
}

func (f *auditFlags) audit(ctx context.Context, job *runner.Job, cluster *reach.Cluster) error {
	start := record.TimeOf(time.Unix(f.start, 0))
	if f.start == 0 {
		manifest, err := job.Record.Manifest()
		if err != nil {
			return fmt.Errorf("time 0 is unknown without --start: %w", err)
		}
		start = manifest.Start
	}
	var made []scenario.Hit
	for _, text := range f.faults {
		hit, err := parseFault(job.Plan, text)
		if err != nil {
			return fmt.Errorf("--fault %q: %w", text, err)
		}
		made = append(made, hit)
	}
	job.Settle(ctx, cluster, cluster.Now().Add(scenario.Settling))
	hosts, err := job.Audit(ctx, cluster)
	if err != nil {
		return err
	}
	part, err := job.Record.Create("audit-hosts", record.Live)
	if err != nil {
		return err
	}
	nemesis.WriteHosts(part, job.Plan, start, hosts, made)
	return part.Close()
}

func parseFault(plan *scenario.Plan, text string) (hit scenario.Hit, err error) {
	words := strings.Fields(text)
	if len(words) != 3 {
		return hit, errors.New("it needs a verb, servers and a range of times")
	}
	verb := scenario.Verb(words[0])
	if !verb.Hinders() && verb != scenario.Kill && verb != scenario.Clock {
		return hit, errors.New("the verb must be cut, pause, kill, stall, delay, lose, throttle or clock")
	}
	for name := range strings.SplitSeq(words[1], ",") {
		server, err := serverNumber(plan, name)
		if err != nil {
			return hit, err
		}
		hit.Members.Servers = append(hit.Members.Servers, server)
	}
	slices.Sort(hit.Members.Servers)
	hit.Fault = &scenario.Fault{Verb: verb, Target: hit.Members}
	from, to, _ := strings.Cut(words[2], "..")
	if hit.At, err = time.ParseDuration(from); err == nil {
		hit.Until, err = time.ParseDuration(to)
	}
	if err != nil || hit.Until < hit.At {
		return hit, fmt.Errorf("%q is not a range such as 30.2s..40s", words[2])
	}
	return hit, nil
}

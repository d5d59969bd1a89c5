package runner

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// RunTractors runs a fleet of tractors alone, on a cluster that someone else
// started. It sets them up, and plays their load, their faults and the share's
// operator's verbs. Then it keeps them running until ctx ends.
func (j *Job) RunTractors(ctx context.Context, cluster *reach.Cluster, fleet Fleet, share load.Share, start record.Time) error {
	r := &run{Job: j, fleet: fleet, cluster: cluster, share: share, start: start}
	j.sayWhatIsLeft()
	var played bool
	err := r.supervise(ctx, func(ctx context.Context) error {
		if err := r.playTractors(ctx); err != nil {
			return err
		}
		played = true
		j.say("the tractors have finished, and run on until they are interrupted")
		<-ctx.Done()
		return nil
	})
	if played && errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return err
}

func (r *run) playTractors(ctx context.Context) error {
	noOthers := func(context.Context, *atomic.Int64) error { return nil }
	err := r.setUp(ctx, r.cluster, r.fleet.Crews, r.share.Only(r.Plan.Groups["tractors"].Tractors), noOthers)
	if err == nil {
		err = r.keepDisks(ctx)
	}
	if late := time.Duration(r.cluster.Now() - r.start); err == nil && late > 0 {
		err = fmt.Errorf("it ended %v after time 0", late.Round(time.Millisecond))
	}
	if err != nil {
		return fmt.Errorf("set-up: %w", err)
	}
	r.say("the tractors are ready")
	both, playing := errgroup.WithContext(ctx)
	both.Go(func() error { return r.faults.Run(playing, r.start) })
	both.Go(func() error { return r.Drive(playing, r.cluster, load.None(), r.fleet.Crews, r.start) })
	if err := both.Wait(); err != nil {
		return err
	}
	part, err := r.Record.Create(r.share.Name("faults"), record.Live)
	if err != nil {
		return err
	}
	r.faults.Write(part, nil)
	return part.Close()
}

// sayWhatIsLeft lists the faults on servers, which only the cluster's owner can make.
func (j *Job) sayWhatIsLeft() {
	for _, hit := range j.Plan.Hits {
		var targets []string
		for _, server := range hit.Members.Servers {
			targets = append(targets, j.Plan.ServerName(server))
		}
		if len(hit.Members.Subjects) > 0 {
			targets = append(targets, "the host of "+j.Plan.SubjectID(hit.Members.Subjects[0]))
		}
		if more := len(hit.Members.Subjects) - 1; more > 0 {
			targets = append(targets, fmt.Sprintf("those of %d more", more))
		}
		if hit.Members.Outside {
			targets = append(targets, "outside")
		}
		if verb := hit.Fault.Verb; len(targets) > 0 && verb != scenario.Drain && verb != scenario.Takeover {
			j.say("left to you, from line %d: %s %s during %v..%v", hit.Fault.Line, verb, strings.Join(targets, ", "), hit.At, hit.Until)
		}
	}
}

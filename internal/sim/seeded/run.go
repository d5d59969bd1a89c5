package seeded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/report"
	"github.com/tessel-freight/tessel/internal/sim/runner"
)

// Run plays a day inside the caller's synctest bubble. It returns the checker's
// verdict, and fails if a promise was broken or the cluster did not recover.
func Run(ctx context.Context, day *Day, log *slog.Logger) (verdict string, err error) {
	job, err := runner.NewJob(fmt.Sprint("seed ", day.Seed), []byte(day.Scenario), record.Memory())
	if err != nil {
		return "", err
	}
	job.Progress = func(line string) { log.Info(strings.TrimSpace(line)) }
	m := &meddler{fleet: newFleet(day, job.Plan, log)}
	var endings []*ending
	var unrecovered error
	fleet := m.forRunner()
	m.addTractors(&fleet, job.Record)
	fleet.Meddle, fleet.Intercept = m.meddle, m.decisions.intercept
	fleet.Inspect = func(ctx context.Context, cluster *reach.Cluster) {
		endings, unrecovered = m.inspect(ctx, cluster)
		unrecovered = errors.Join(unrecovered, demandSynced(ctx, cluster, fleet.Crews), m.demandExpiry(ctx), m.demandBookings(ctx), m.errands, m.unmended, day.demandLookups(ctx, cluster), m.decisions.demandLastWords(endings), m.demandReasonsForDoubt(ctx, endings), m.demandBackups(ctx, endings))
		if unrecovered == nil {
			unrecovered = m.demandAllExpired(ctx, endings)
		}
		if unrecovered == nil {
			endings, unrecovered = m.forget(ctx, endings)
		}
		if day.CacheBytes != nil {
			unrecovered = errors.Join(unrecovered, m.haltLogs(ctx, endings))
		}
	}
	if day.retires() {
		job.AtRest = retireHalf
	}
	if day.has(RoughFounding) {
		m.lives.Go(m.upsetFounding)
	}
	outcome, err := runner.Run(ctx, job, fleet)
	if m.lives.Wait(); err != nil {
		return "", err
	}
	for _, warning := range outcome.Warnings {
		log.Warn(warning)
	}
	for _, e := range endings {
		unrecovered = errors.Join(unrecovered, e.compareReplicas(m.recall()))
		if day.CacheBytes != nil {
			unrecovered = errors.Join(unrecovered, e.compareRows())
		}
	}
	if m.scribe != nil {
		unrecovered = errors.Join(unrecovered, m.scribe.breach)
	}
	result, err := checker.Check(job.Record)
	if err != nil {
		return "", err
	}
	return report.Verdict(result), errors.Join(failureIn(result), demandReceipts(job, m.machines), unrecovered, m.misplaced)
}

func failureIn(result *checker.Result) error {
	if report.ExitCode(result) == report.ExitPassed {
		return nil
	}
	lines := []string{report.Verdict(result)}
	for _, broken := range result.Broken() {
		lines = append(lines, fmt.Sprintf("%s: %s (%s)", broken.Promise, broken.Shortest.Summary, broken.Shortest.Subject))
		for _, fact := range broken.Shortest.History {
			lines = append(lines, fmt.Sprintf("  %v: %s", fact.At, fact.Text))
		}
	}
	return errors.New(strings.Join(lines, "\n"))
}

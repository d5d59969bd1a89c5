//go:build long

package test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// Ten thousand stay accepted throughout. Some more are reported on, twice each, while every fault strikes.
func TestAcceptedActionsOutlastKillsAndARollingRestart(t *testing.T) {
	const (
		kills, faults      = 20, 20 + devcluster.Size
		lasting, eachFault = 10_000, 100
		eachSubject        = 10
	)
	g, targets := startGarage(t)
	s := startSiteWith(t, targets)
	var subjects, ids []string
	for len(ids) < lasting+faults*eachFault {
		subject := fmt.Sprint("yard/log/job-", len(subjects))
		calls := strings.Repeat(`{"target":"drive"},`, eachSubject-1) + fmt.Sprintf(`{"target":"drive","key":%q}`, subject)
		subjects, ids = append(subjects, subject), append(ids, s.append(subject, `{"commitments":[`+calls+`]}`).Commitments...)
	}
	for _, subject := range subjects {
		await(t, subject+" has had all its drives accepted", func() bool {
			accepted := 0
			for _, c := range s.describe(subject).Owes {
				if commitment.Accepted.Has(c) {
					accepted++
				}
			}
			return accepted == eachSubject
		})
	}

	report := func(ids []string) (wait func() error) {
		var reports errgroup.Group
		for _, id := range ids {
			for range 2 {
				reports.Go(func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
					defer cancel()
					_, err := s.client.ReportDone(ctx, g.calls(id)[0], []byte(id))
					return err
				})
			}
		}
		return reports.Wait
	}
	for fault := 0; fault*eachFault < len(ids); fault++ {
		wait := report(ids[fault*eachFault:][:eachFault])
		if server := s.Servers[fault%devcluster.Size]; fault < faults {
			if fault < kills {
				server.Kill()
			} else {
				server.Stop()
			}
			require.NoError(t, wait())
			require.NoError(t, server.Start())
			await(t, "the site is whole again", func() bool {
				status, err := s.client.Admin().GetSite(s.context(), new(tesselv1.GetSiteRequest))
				return err == nil && len(status.Problems) == 0 && s.AwaitReady(s.context()) == nil
			})
		}
		require.NoError(t, wait())
	}

	settlements, epochs := map[string]int{}, uint64(0)
	for _, subject := range subjects {
		accepted, entries := map[string]bool{}, s.journal(subject)
		epochs += entries[len(entries)-1].Entry.Epoch
		for _, e := range entries {
			for _, change := range e.Entry.Commitments {
				require.False(t, accepted[change.Id] && change.GetDoubt() != "", "%s: %v", subject, change)
				accepted[change.Id] = accepted[change.Id] || change.GetAccept() != nil
				if end := change.GetSettle(); end != nil {
					require.Equal(t, []any{tesselv1.CommitmentState_FULFILLED, tesselv1.Basis_OUTSIDE_REPORT, change.Id}, []any{end.State, end.Basis, string(end.Data)})
					settlements[change.Id]++
				}
			}
		}
	}
	for _, id := range ids {
		assert.Equal(t, [2]int{1, 1}, [2]int{len(g.calls(id)), settlements[id]}, "calls and settlements of %s", id)
	}
	t.Logf("%d commitments of %d subjects, in %d epochs", len(ids), len(subjects), epochs)
}

func TestTheConsoleMetricsAndStatusShowLongActions(t *testing.T) {
	_, targets := startGarage(t)
	s, b := startSiteWith(t, targets), startBrowser(t)
	const job = "yard/log/job"
	s.append(job, `{"commitments":[{"target":"drive"}]}`)
	await(t, "it is accepted", func() bool { return commitment.Accepted.Has(s.describe(job).Owes[0]) })
	c := s.describe(job).Owes[0]
	_, err := s.client.ReportWorking(s.context(), commitment.TokenOf(c), "<b>half way</b>")
	require.NoError(t, err)
	c.Release.Epoch++
	_, err = s.client.ReportFailed(s.context(), commitment.TokenOf(c), "a flat tyre")
	require.ErrorContains(t, err, "settles nothing")

	b.open(s.Servers[0].API, subjectPage(job))
	b.awaitText(card("What it owes"), "accepted by the outside system", "report due", "<b>half way</b>", "stray report", "a flat tyre")
	b.awaitText(card("What it did"), "accepted, report due", "had a stray report: failed")
	await(t, "the status warns", func() bool {
		status, _ := s.client.Admin().GetSite(s.context(), new(tesselv1.GetSiteRequest))
		return strings.Contains(strings.Join(status.GetWarnings(), "\n"), "matches no saved release, on commitment "+c.Id)
	})
	await(t, "the metrics count them", func() bool {
		var all string
		for _, server := range s.Servers {
			all += s.fetchFrom(server.API, "/metrics")
		}
		return strings.Contains(all, "\ntessel_commitments_accepted 1\n") && regexp.MustCompile("\ntessel_stray_reports_total [1-9]").MatchString(all)
	})
}

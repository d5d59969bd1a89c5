package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

var (
	refuseAll = tessel.Command(pads, "refuse", func(*tessel.Decision, pad, string) error { return tessel.Refuse("busy", "not now") })
	pester    = tessel.Command(pads, "pester", func(d *tessel.Decision, _ pad, to string) error {
		refuseAll.Tell(d, to, "")
		return nil
	})
)

func (s *site) says(t *testing.T, exit int, args ...string) string {
	t.Helper()
	return run(t, exit, s.addressed(args)...)
}

func (s *site) addressed(args []string) []string {
	return append(args, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")
}

func (s *site) awaitSaying(t *testing.T, text string, args ...string) {
	t.Helper()
	var said string
	defer func() { t.Log(said) }()
	await(t, "it says "+text, func() bool {
		var exit int // A site that was just founded may still be catching up.
		exit, said = try(t, s.addressed(args)...)
		return exit == 0 && strings.Contains(said, text)
	})
}

func (s *site) page(t *testing.T, server int, path string) string {
	response, err := http.Get("http://" + s.Servers[server].API + path) //nolint:noctx // The test has its own limit.
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func lateJob(vessel string, lateBy time.Duration) string {
	return fmt.Sprintf(`{"labels":{"vessel":%q},"due":{"by":%q,"reason":"waiting for a tractor"}}`, vessel, time.Now().Add(-lateBy).Format(time.RFC3339))
}

func TestLateJobsAreFoundByTheCommandTheAPIAndTheMetrics(t *testing.T) {
	s := startSite(t)
	s.append("yard/log/a", lateJob("aurora", time.Minute))
	s.append("yard/log/b", lateJob("aurora", time.Hour))
	s.append("yard/log/c", lateJob("aurora", -time.Hour))
	s.append("yard/log/d", lateJob("borealis", time.Hour))
	s.append("yard/log/e", `{"labels":{"vessel":"aurora"}}`)
	require.Regexp(t, `^yard/log/b .* late: waiting for a tractor  \[vessel=aurora\]\nyard/log/a .*\n$`, s.says(t, 0, "subject", "list", "--label", "vessel=aurora", "--late", "--all-sites"))
	require.Regexp(t, `^\{"subjects":\[\{"subject":"yard/log/d",.*"labels":\{"vessel":"borealis"\},"due":\{"by":"[^}]*\}\}\]\}`, s.page(t, 0, "/v1/subjects?labels=vessel=borealis&late=true"))
	require.Contains(t, s.page(t, 0, "/v1/subjects?labels=vessel"), "is not NAME=VALUE")
	s.awaitSaying(t, "3 subjects are late", "status")
	await(t, "the metric has them", func() bool { return strings.Contains(s.page(t, 0, "/metrics"), "tessel_subjects_late 3") })
	require.Contains(t, s.says(t, 0, "subject", "retire", "--kind", "log", "--label", "vessel=aurora", "--idle", "0s"), "To retire: 1. To keep: 3.")

	s.append("yard/log/b", `{"labels":{"vessel":""},"due":{}}`)
	require.Regexp(t, `label vessel removed\n +due time cleared`, s.says(t, 0, "subject", "journal", "yard/log/b"))
	require.Regexp(t, `labels +vessel=aurora\ndue +by `, s.says(t, 0, "subject", "describe", "yard/log/a"))
	for _, bad := range []string{`{"labels":{"a b":"c"}}`, `{"labels":["a"]}`, `{"labels":{"a":1}}`, `{"due":{"reason":"when?"}}`, `{"due":{"by":"soon"}}`} {
		require.Contains(t, s.says(t, 3, "subject", "send", "yard/log/a", "append", bad), "invalid", bad)
	}
}

func TestAnOperatorMendsMishapsFromTheCommandLine(t *testing.T) {
	s := startSite(t)
	s.startWorker("w1")
	sender, ended := pads.Subject(devcluster.Site, "sender"), pads.Subject(devcluster.Site, "ended")

	order(s, pester, sender, ended)
	s.awaitSaying(t, "refuse to "+ended, "subject", "describe", sender)
	require.Contains(t, s.page(t, 0, "/metrics")+s.page(t, 1, "/metrics")+s.page(t, 2, "/metrics"), "tessel_messages_refused_total 1")

	order(s, post, sender, letter{To: "nroth/pad/a", Note: "lost"})
	require.Contains(t, s.says(t, 0, "message", "discard", sender, "--to", "nroth/pad/a", "--reason", "a typo", "--by", "kim"), "Discarded the message to nroth/pad/a")
	s.awaitSaying(t, "discarded by kim: a typo", "subject", "journal", sender)

	s.says(t, 0, "subject", "retire", ended, "--reason", "done", "--yes")
	for i := range 20 {
		order(s, post, sender, letter{To: ended, Note: fmt.Sprint("late ", i)})
	}
	discard := []string{"parked", "discard", "--retired", "--kind", "pad", "--reason", "late replies", "--by", "kim"}
	s.awaitSaying(t, "To discard: 20.", discard...)
	require.Contains(t, s.says(t, 0, "parked", "discard", "--kind", "log", "--reason", "none", "--yes"), "Discarded: 0.")
	require.Contains(t, s.says(t, 0, append(discard, "--yes")...), "Discarded: 20.")
	require.Contains(t, s.says(t, 0, "parked", "list"), "Nothing is parked.")
	require.Equal(t, 20, strings.Count(s.says(t, 0, "subject", "describe", ended), "by kim: late replies"))

	id := s.append("yard/log/K-1", `{"commitments":[{"target":"crane","destination":"crane-14","data":{"jam":true}}]}`).Commitments[0]
	s.awaitCommitment("yard/log/K-1", id, inDoubt)
	require.Contains(t, s.says(t, 0, "commitment", "list", "--destination", "crane-14"), id)
	require.Contains(t, s.says(t, 0, "commitment", "resolve", "yard/log/K-1", id, "not-started", "--reason", "the crane never got it"), "ruling that it never started")
	s.awaitSaying(t, "No commitments.", "commitment", "list", "--destination", "crane-14")
	require.Contains(t, s.says(t, 0, "commitment", "list", "--destination", "crane-14", "--state", "cancelled"), id)
}

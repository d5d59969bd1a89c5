package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func TestTractorVerbs(t *testing.T) {
	s := startSite(t)
	tractor, err := s.AddTractor("t1", 0, s.crane.Targets())
	require.NoError(t, err)
	t.Cleanup(func() { showLogOnFailure(t, tractor.Process) })
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	ashore := func(args ...string) string {
		t.Helper()
		return run(t, 0, append(args, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")...)
	}
	onBoard := func(args ...string) string {
		t.Helper()
		return run(t, 0, append(args, "--server", tractor.API, "--api-token-file", tractor.TokenFile, "--timeout", "1m")...)
	}
	awaitText := func(text string, args ...string) {
		t.Helper()
		await(t, "it says "+text, func() bool { return strings.Contains(ashore(args...), text) })
	}
	subject := tractor.Subject
	awaitText("linked to s", "host", "list")

	tractor.SetWiFi(false)
	require.Contains(t, onBoard("subject", "send", subject, "append", `{"events":[{"type":"lost"}]}`, "--id", "r1"), "provisional")
	require.Regexp(t, `provisional .* request append\n +event lost`, onBoard("subject", "journal", subject, "--provisional"))
	require.Contains(t, onBoard("subject", "describe", subject, "--provisional"), "provisional the last 1 entries")
	require.NotContains(t, onBoard("subject", "describe", subject, "--provisional"), "(shard")
	awaitText("t1, silent since", "subject", "describe", subject)

	ashore("subject", "takeover", subject, "--reason", "it does not answer")
	tractor.SetWiFi(true)
	awaitText("event lost", "subject", "rejected", subject)
	await(t, "the tractor knows", func() bool {
		var out strings.Builder
		exit := cli.Run(t.Context(), []string{"subject", "outcome", subject, "r1", "--server", tractor.API, "--api-token-file", tractor.TokenFile, "--timeout", "1m"}, nil, &out, &out)
		rejected := strings.Contains(out.String(), "rejected")
		require.Equal(t, map[bool]int{false: 0, true: 3}[rejected], exit, out.String())
		return rejected
	})
	awaitText("t1, linked to", "subject", "describe", subject)
	ashore("subject", "move", subject, "t1")
	awaitText("held by     tractor t1", "subject", "describe", subject)
	require.NotContains(t, ashore("subject", "journal", subject), "event lost")
	if usage, err := tractor.Usage(); err == nil {
		t.Logf("the tractor's peak memory was %d MiB", usage.PeakMemoryBytes>>20)
	}
}

func TestALogOwesCallsWithTerms(t *testing.T) {
	targets := map[string]config.Target{"crane": {URL: config.CounterURL}, "brake": {URL: config.CounterURL, StartsOffline: true}}
	s := startSiteWith(t, targets)
	tractor, err := s.AddTractor("t1", 0, targets)
	require.NoError(t, err)
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	tractor.SetWiFi(false)
	run(t, 0, "subject", "send", tractor.Subject, "append", `{"commitments":[{"target":"brake"}]}`, "--server", tractor.API, "--api-token-file", tractor.TokenFile, "--timeout", "1m")
	await(t, "it brakes with no link", func() bool {
		return strings.Contains(run(t, 0, "subject", "journal", tractor.Subject, "--provisional", "--server", tractor.API, "--api-token-file", tractor.TokenFile, "--timeout", "1m"), "fulfilled")
	})

	const job = "yard/log/job"
	ids := s.append(job, `{"commitments":[{"target":"crane","earliest_start":"2999-01-01T00:00:00Z"},{"target":"crane","after_previous":true},
		{"target":"crane","after_previous":true,"latest_start":"2001-01-01T00:00:00Z"}]}`).Commitments
	s.awaitCommitment(job, ids[2], settled)
	for i, text := range []string{"its earliest start is 2999", "it follows commitment " + ids[0], "it expired: its latest start was 2001"} {
		require.Contains(t, run(t, 0, "commitment", "describe", job, ids[i], "--server", s.Addresses()[0], "--timeout", "1m"), text)
	}
}

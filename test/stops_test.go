package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node/config"
)

// brakes is the stop_url of a garage.
type brakes struct {
	mu     sync.Mutex
	status int
	// heard has the tokens of the stops that it did not fail.
	heard []string
}

func (b *brakes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.WriteHeader(b.status); b.status < http.StatusInternalServerError {
		b.heard = append(b.heard, r.Header.Get("Tessel-Token"))
		fmt.Fprint(w, "over the ship")
	}
}

func (b *brakes) answer(status int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.status = status
}

func (b *brakes) hasHeard(token string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Contains(b.heard, token)
}

func startGarageWithBrakes(t *testing.T) (*garage, *brakes, map[string]config.Target) {
	g, targets := startGarage(t)
	b := &brakes{status: http.StatusBadGateway}
	stops := httptest.NewServer(b)
	t.Cleanup(stops.Close)
	drive := targets["drive"]
	drive.StopURL = stops.URL
	targets["drive"] = drive
	return g, b, targets
}

func TestATargetIsToldToStopByAServerAndByATractorWithNoLink(t *testing.T) {
	g, b, targets := startGarageWithBrakes(t)
	s := startSiteWith(t, targets)
	tractor, err := s.AddTractor("t1", 0, targets)
	require.NoError(t, err)
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	command := func(args ...string) string {
		return run(t, 0, append(append([]string{"commitment"}, args...), "--server", s.Addresses()[0], "--timeout", "1m")...)
	}
	shows := func(subject, id, text string) {
		await(t, "describe shows "+text, func() bool { return strings.Contains(command("describe", subject, id), text) })
	}
	accepted := func(subject string) (id, token string) {
		id = s.append(subject, `{"commitments":[{"target":"drive"}]}`).Commitments[0]
		shows(subject, id, "[accepted]")
		return id, g.calls(id)[0]
	}

	const job = "yard/log/job"
	id, token := accepted(job)
	s.append(job, fmt.Sprintf(`{"cancel":[%q]}`, id))
	shows(job, id, "[stop unanswered]")
	require.Contains(t, command("describe", job, id), "HTTP 502")
	b.answer(http.StatusUnprocessableEntity)
	shows(job, id, `HTTP 422: "over the ship"`)
	require.Contains(t, command("describe", job, id), "[stop refused]")
	require.True(t, b.hasHeard(token))

	b.answer(http.StatusAccepted)
	id, token = accepted(tractor.Subject)
	tractor.SetWiFi(false)
	run(t, 0, "subject", "send", tractor.Subject, "append", fmt.Sprintf(`{"cancel":[%q]}`, id), "--server", tractor.API, "--api-token-file", tractor.TokenFile, "--timeout", "1m")
	await(t, "the tractor stops its drive", func() bool { return b.hasHeard(token) })
	tractor.SetWiFi(true)
	shows(tractor.Subject, id, "[stop heard]")
	command("report", token, "failed", "--reason", "stopped")
	require.Equal(t, "stopped", s.awaitCommitment(tractor.Subject, id, settled).Settlement.Reason)
}

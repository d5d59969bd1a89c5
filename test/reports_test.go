package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// garage is a target that accepts every call, unless a check has closed its key.
type garage struct {
	mu sync.Mutex
	// tokens has those of the accepted calls, by commitment.
	tokens map[string][]string
	// began is false for a closed key.
	began map[string]bool
}

func startGarage(t *testing.T) (*garage, map[string]config.Target) {
	g := &garage{tokens: map[string][]string{}, began: map[string]bool{}}
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	return g, map[string]config.Target{"drive": {URL: server.URL, CheckURL: server.URL + "/check", ReportWithin: time.Hour}}
}

func (g *garage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	key, id, checks := r.Header.Get("Idempotency-Key"), r.Header.Get("Tessel-Commitment"), r.URL.Path == "/check"
	if _, known := g.began[key]; !known {
		g.began[key] = !checks
	}
	switch {
	case checks && g.began[key]:
		fmt.Fprint(w, `{"outcome":"working"}`)
	case checks:
		fmt.Fprint(w, `{"outcome":"closed"}`)
	case g.began[key]:
		g.tokens[id] = append(g.tokens[id], r.Header.Get("Tessel-Token"))
		w.WriteHeader(http.StatusAccepted)
	default:
		w.WriteHeader(http.StatusGone)
	}
}

func (g *garage) calls(id string) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tokens[id]
}

func postReport(t *testing.T, address, apiToken, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/commitments/report", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+apiToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	raw, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(raw)
}

func TestATargetAcceptsCallsAndReportsOnBoardOrToAServer(t *testing.T) {
	g, targets := startGarage(t)
	s := startSiteWith(t, targets)
	tractor, err := s.AddTractor("t1", 0, targets)
	require.NoError(t, err)
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	command := func(args ...string) string {
		return run(t, 0, append(append([]string{"commitment"}, args...), "--server", s.Addresses()[0], "--timeout", "1m")...)
	}
	accepted := func(subject string) (id, token string) {
		id = s.append(subject, `{"commitments":[{"target":"drive"}]}`).Commitments[0]
		await(t, "the drive is accepted", func() bool { return strings.Contains(command("describe", subject, id), "[accepted]") })
		return id, g.calls(id)[0]
	}
	report := func(address, token string) (status int, answer string) {
		await(t, "the report is answered", func() bool {
			status, answer = postReport(t, address, apiToken(t, tractor), fmt.Sprintf(`{"token":%q,"outcome":"DONE","data":{"metres":412}}`, token))
			return status < http.StatusInternalServerError
		})
		return status, answer
	}

	const job = "yard/log/job"
	id, token := accepted(job)
	require.Contains(t, command("describe", job, id), token)
	status, _ := report(s.Addresses()[1], token[1:])
	require.Equal(t, http.StatusBadRequest, status)
	command("report", token, "failed", "--reason", "a flat tyre")
	require.Equal(t, "a flat tyre", s.awaitCommitment(job, id, settled).Settlement.Reason)

	id, token = accepted(tractor.Subject)
	tractor.SetWiFi(false)
	_, answer := report(tractor.API, token)
	require.JSONEq(t, `{"state":"FULFILLED","provisional":true}`, answer)
	tractor.SetWiFi(true)
	require.JSONEq(t, `{"metres":412}`, string(s.awaitCommitment(tractor.Subject, id, settled).Settlement.Data))
	require.Contains(t, command("describe", tractor.Subject, id), "fulfilled (outside")
}

// Only workers run washes.
var (
	washes = tessel.Define[tessel.None]("wash")
	rinse  = tessel.Action[tessel.None, string](washes, "rinse", nil).Harmless().ReportsWithin(time.Hour)
	begin  = tessel.Command(washes, "begin", func(d *tessel.Decision, _ tessel.None, box string) error {
		rinse.Owe(d, box)
		return nil
	})
)

// boundWashes gives each call's token as the reason for its acceptance.
func boundWashes() tessel.Hostable {
	bound, err := washes.Bind(rinse.With(tessel.Performer[string]{Do: func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
		return nil, fmt.Errorf("%s %w", call.Token, tessel.Accepted)
	}}))
	if err != nil {
		panic(err)
	}
	return bound
}

func TestAcceptedWorkOutlastsItsOnlyWorker(t *testing.T) {
	s := startSite(t)
	first := s.startWorker("worker1")
	const wash = "yard/wash/1"
	id := order(s, begin, wash, "K-1").Commitments[0]
	await(t, "it is accepted", func() bool { return s.describe(wash).Owes[0].Acceptance != nil })
	token, _, _ := strings.Cut(s.describe(wash).Owes[0].Acceptance.Reason, " ")
	first.Kill()
	await(t, "its worker is fenced", func() bool { return s.describe(wash).Holder == nil })
	answer, err := s.client.ReportDone(s.context(), token, nil)
	require.NoError(t, err)
	require.Equal(t, []any{tessel.Open, true}, []any{answer.State, answer.Pending})
	s.startWorker("worker2")
	require.Equal(t, tessel.ByOutsideReport, s.awaitCommitment(wash, id, settled).Settlement.Basis)
}

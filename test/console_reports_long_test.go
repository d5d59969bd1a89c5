//go:build long

package test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func TestConsoleTellsTheTruthAboutReports(t *testing.T) {
	g, targets := startGarage(t)
	broken := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	t.Cleanup(broken.Close)
	targets["hurry"] = config.Target{URL: targets["drive"].URL, CheckURL: broken.URL, ReportWithin: time.Second}
	s, b := startSiteWith(t, targets), startBrowser(t)
	api := s.Servers[0].API
	lookAt := func(subject, id string) *tesselv1.Commitment {
		c, _ := s.client.API().GetCommitment(s.context(), &tesselv1.GetCommitmentRequest{Subject: subject, Id: id})
		return c
	}
	accepted := func(subject, call string) (id, token string) {
		id = s.append(subject, `{"commitments":[`+call+`]}`).Commitments[0]
		await(t, "the work is accepted", func() bool { return lookAt(subject, id).GetAcceptance() != nil })
		return id, g.calls(id)[0]
	}

	tractor, err := s.AddTractor("t1", 0, targets)
	require.NoError(t, err)
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	reported, token := accepted(tractor.Subject, `{"target":"hurry"}`)
	await(t, "the journal has the doubt", func() bool { return lookAt(tractor.Subject, reported).GetLastFailure() != "" })
	ruled, ruledToken := accepted(tractor.Subject, `{"target":"hurry"}`)
	s.awaitCommitment(tractor.Subject, ruled, inDoubt)
	tractor.SetWiFi(false)
	_, err = s.client.ReportFailed(s.context(), token, "stuck")
	require.NoError(t, err)
	b.open(api, subjectPage(tractor.Subject))
	row := func(id string) string { return `tr[id="` + id + `"]` }
	b.awaitText(row(reported), "in doubt", "has reported it failed")
	require.NotContains(t, b.text(row(reported)), "Resolve")
	b.rule(row(ruled), "it stands still", "kim")
	b.confirmRuling()
	b.awaitText(row(ruled), "ruling pending")
	b.snap("report-waits")
	onBoard, err := tractor.Dial()
	require.NoError(t, err)
	defer onBoard.Close()
	_, err = onBoard.ReportDone(s.context(), ruledToken, nil)
	require.NoError(t, err)
	tractor.SetWiFi(true)
	b.awaitText(card("What it did"), "overtaken", "kim", "it stands still")
	b.snap("overtaken")

	const job = "yard/log/job"
	id, token := accepted(job, `{"target":"drive","destination":"crane-14"}`)
	accepted("yard/log/other", `{"target":"drive","destination":"crane-15"}`)
	b.open(api, "commitments?destination=crane-14&crane=15")
	b.awaitText(card("Results"), "crane-14")
	require.NotContains(t, b.text(card("Results")), "crane-15")
	b.awaitText("main > .error", "ignores these parts of its address: crane.")

	_, err = s.client.ReportDone(s.context(), token, nil)
	require.NoError(t, err)
	s.awaitCommitment(job, id, settled)
	run(t, 0, "subject", "retire", job, "--reason", "it is done", "--yes", "--server", api, "--timeout", "1m")
	b.open(api, subjectPage(job))
	b.awaitText(card("What it did"), "report due", "retired")
	require.Regexp(t, `report due \d+ \w+ 2\d{3},`, b.text(card("What it did")))
	_, err = s.client.ReportFailed(s.context(), token, "it never left")
	require.Error(t, err)
	b.awaitText(card("Contradicted"), "fulfilled", "it never left")
	b.snap("retired")
}

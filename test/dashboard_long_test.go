//go:build long && linux

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func reservePort(t *testing.T) string {
	address, release, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

// fetch gives the status 0 if nothing answers.
func fetch(address string) (status int, body string) {
	response, err := http.Get("http://" + address)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// startPrometheus returns what gives the values of a query. It has the shipped alerts too.
func startPrometheus(t *testing.T, targets []string) (query func(string) (values []string)) {
	dir, address := t.TempDir(), reservePort(t)
	alerts, err := filepath.Abs("../deploy/alerts.yml")
	require.NoError(t, err)
	settings := fmt.Sprintf(`{global: {scrape_interval: 500ms, evaluation_interval: 1s}, rule_files: [%q],
scrape_configs: [{job_name: tessel, static_configs: [{targets: ["%s"], labels: {site: yard}}]}]}`, alerts, strings.Join(targets, `", "`))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(settings), 0o600))
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	cmd.Dir, cmd.Stderr = dir, t.Output()
	require.NoError(t, cmd.Start(), "install Prometheus")
	t.Cleanup(func() { _ = cmd.Wait() })
	return func(expression string) (values []string) {
		status, body := fetch(address + "/api/v1/query?query=" + url.QueryEscape(expression))
		require.NotContains(t, []int{http.StatusBadRequest, http.StatusUnprocessableEntity}, status, "%s: %s", expression, body)
		var answer struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		_ = json.Unmarshal([]byte(body), &answer) // It may still be starting.
		for _, series := range answer.Data.Result {
			if series.Value[1] != "NaN" {
				values = append(values, series.Value[1].(string))
			}
		}
		return values
	}
}

func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct{ Targets []struct{ Expr string } }
	}
	file, err := os.ReadFile("../deploy/dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(file, &dashboard))
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			metric, label, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(variable.Query, "label_values("), ")"), ", ")
			queries = append(queries, fmt.Sprintf(`%s{%s="yard"}`, metric, label))
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$site", "yard", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	require.Greater(t, len(queries), 30)
	return queries
}

func TestEveryQueryOfTheDashboardHasDataFromARealSite(t *testing.T) {
	const name = "no-label-has-this"
	s := startSite(t)
	onWorker, onTractor := reservePort(t), reservePort(t)
	worker, err := s.NewWorker("w1", workCommand)
	require.NoError(t, err)
	worker.Args = append(worker.Args, s.crane.URL)
	worker.Prepare = func(cmd *exec.Cmd) { cmd.Env = append(cmd.Env, "TESSEL_METRICS_LISTEN="+onWorker) }
	require.NoError(t, worker.Start())
	t.Cleanup(worker.Kill)
	tractor, err := s.NewTractor("t1", "edge", 0, func(c *config.Tractor) { c.Subject, c.MetricsListen = "yard/log/t-"+name, onTractor })
	require.NoError(t, err)
	require.NoError(t, tractor.Start())
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	targets := append(s.Addresses(), onWorker, onTractor)
	query := startPrometheus(t, targets)
	for _, target := range targets {
		for _, probe := range []string{"/healthz", "/readyz", "/safe-to-stop"} {
			await(t, target+probe+" passes", func() bool {
				status, _ := fetch(target + probe)
				return status == http.StatusOK
			})
		}
	}

	counted := []string{`tessel_kind_commitments_fulfilled_total{kind="pad"} > 0`, `tessel_kind_steps_total{instance="` + onTractor + `"} > 1`}
	for _, expression := range append(dashboardQueries(t), counted...) {
		await(t, expression+" has data", func() bool {
			if query(expression) != nil {
				return true
			}
			_, err := s.client.Send(s.context(), appendRequest(tractor.Subject, `{"events":[{"type":"moved"}]}`))
			require.NoError(t, err)
			_, err = s.client.Send(s.context(), appendRequest("yard/log/"+name, "not JSON"))
			require.Error(t, err)
			order(s, assign, "yard/pad/"+name, "box")
			return false
		})
	}

	for _, target := range []string{targets[0], onWorker, onTractor} {
		_, page := fetch(target + "/metrics")
		require.Contains(t, page, "tessel_kind_steps_total")
		require.NotContains(t, page, name)
		lint := exec.CommandContext(t.Context(), "promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(page)
		complaints, err := lint.CombinedOutput()
		require.NoError(t, err, "%s", complaints)
	}
	tractor.SetWiFi(false)
	await(t, "the tractor shows that it has no link", func() bool { return query(`tessel_onboard_linked == 0`) != nil })
}

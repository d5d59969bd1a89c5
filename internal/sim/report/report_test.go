package report_test

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/report"
)

const (
	ms  = checker.Span(time.Millisecond)
	sec = checker.Span(time.Second)
)

func passed() *checker.Result {
	r := &checker.Result{
		Name: "<b>yard</b>.yaml", Duration: 60 * sec,
		Promises:     []checker.Verdict{{Promise: checker.SavedOnce, Statement: "Saved once."}},
		Expectations: []checker.Expectation{{Line: 9, Figure: "p99", Of: "lane", Limit: "20ms", Measured: "31ms", Met: true}},
		Figures:      checker.Figures{Steps: 3_000_000, SavedSteps: 3_000_000, EventsPerSecond: 50_000, Waits: checker.Spread{Count: 9, P99: 4 * ms, Max: checker.Forever}},
		Faults:       []checker.FaultCost{{Verb: "kill", Targets: []string{"server2"}, At: 20 * sec, Until: 30 * sec, Away: new(600 * ms)}},
	}
	for i := range checker.Span(60) {
		in := checker.Interval{From: i * sec, To: (i + 1) * sec, Offered: 50_000, Saved: 50_000, Waits: checker.Spread{Count: 5, P50: ms, P99: (3 + i%3) * ms, Max: 9 * ms}}
		if i == 20 {
			in.Saved, in.Waits.P99, in.Waits.Max = 31_000, 600*ms, checker.Forever
		}
		r.Timeline = append(r.Timeline, in)
	}
	return r
}

func breach(r *checker.Result) {
	r.Promises[0].Breaches = 2
	r.Promises[0].Shortest = &checker.Breach{Subject: "site1/sim/subject1", Summary: "a step\nis lost", History: []checker.Fact{
		{At: new(20*sec - ms), Text: "the caller is told: <script>saved"}, {Text: "the journal ends at position 1"},
	}}
}

func TestTheWorstFindingDecides(t *testing.T) {
	r := passed()
	is := func(code int, verdict string) {
		t.Helper()
		require.Equal(t, code, report.ExitCode(r))
		require.Equal(t, verdict, report.Verdict(r))
	}
	is(0, "PASSED: every promise held, and 1 of 1 expectations; 3000000 of 3000000 steps saved, 50000 events/s, p99 wait 4ms")
	r.Figures.SavedSteps, r.Figures.Unsaved = 2_999_997, map[string]int64{"rejected": 1, "expired": 2}
	is(0, "PASSED: every promise held, and 1 of 1 expectations; 2999997 of 3000000 steps saved (2 expired, 1 rejected), 50000 events/s, p99 wait 4ms")
	r.Expectations[0].Met = false
	is(1, "MISSED: every promise held, but 1 of 1 expectations did not; line 9: p99 of lane is 31ms, against 20ms")
	r.Incomplete = []string{"the audit did not finish"}
	is(3, "INCOMPLETE: the audit did not finish")
	breach(r)
	is(2, "BROKEN: saved-once: a step is lost (site1/sim/subject1)")
}

func TestAGeneratorThatFellBehindSaysSo(t *testing.T) {
	r := passed()
	r.Figures.GeneratorLag = checker.Spread{P99: 80 * ms, Max: 1234567 * ms / 1000}
	require.Contains(t, report.Verdict(r), "the load generator fell behind (p99 80ms, at most 1.235s)")
}

func TestAPassThatProvesLessThanItSeemsSaysSo(t *testing.T) {
	r := passed()
	r.Expectations[0].Measured, r.Unfinished = "nothing to measure", []string{"the drain at 1s left 1 of 1 servers undrained"}
	require.Contains(t, report.Verdict(r), "1 of the expectations had NOTHING TO MEASURE, first line 9: p99 of lane")
	require.Contains(t, report.Verdict(r), "1 of the faults were UNFINISHED, first the drain at 1s")
}

func TestJSON(t *testing.T) {
	var out bytes.Buffer
	require.NoError(t, report.WriteJSON(&out, passed()))
	var decoded struct {
		Version int
		Figures struct{ Waits map[string]any }
	}
	require.NoError(t, json.Unmarshal(out.Bytes(), &decoded))
	require.Equal(t, 1, decoded.Version)
	require.Equal(t, map[string]any{"count": 9.0, "p50_ms": 0.0, "p99_ms": 4.0, "p999_ms": 0.0, "max_ms": nil}, decoded.Figures.Waits)
}

func TestHTML(t *testing.T) {
	r := passed()
	breach(r)
	var out bytes.Buffer
	require.NoError(t, report.WriteHTML(&out, r))
	for _, want := range []string{"&lt;b&gt;yard", "19.999000s", "&lt;script&gt;saved", "kill server2, 20s to 30s", "never saved", `<path class="p99" d="M0.0 `, "3,000,000"} {
		require.Contains(t, out.String(), want)
	}
	for _, unwanted := range []string{"<script", "://", "NaN", "ZgotmplZ"} {
		require.NotContains(t, out.String(), unwanted)
	}
	require.NoError(t, report.WriteHTML(&out, &checker.Result{}))
}

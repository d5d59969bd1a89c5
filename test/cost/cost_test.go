package cost

import (
	"flag"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

var update = flag.Bool("update", false, "rewrite "+budgetFile)

func TestNoCostPassesItsBudget(t *testing.T) {
	if raceDetector {
		t.Skip("the race detector drops what pools would keep, and so changes the counts")
	}
	// With more threads, how work falls into batches would be left to chance.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	budgets := readBudgets(t)
	for _, w := range works {
		t.Run(w.name, func(t *testing.T) {
			if *update {
				budgets[w.name] = countRuns(t, w, updateRuns, math.Max).withSlack()
				return
			}
			got := countRuns(t, w, checkRuns, math.Min)
			for i, m := range measures {
				budget := budgets[w.name][i]
				assert.LessOrEqual(t, got[i], budget, "%s have risen", m.name)
				assert.GreaterOrEqual(t, got.withSlack()[i], budget*stale-0.1, "%s have fallen, so lower their budget with -update", m.name)
			}
		})
	}
	if *update {
		writeBudgets(t, budgets)
	}
}

// Chance only adds to a count, as when a comparison of replicas falls into a run. So a budget is
// set by the most of some runs, and is checked against the least of others. A real rise is in them all.
const updateRuns, checkRuns = 5, 3

func countRuns(t *testing.T, w work, runs int, pick func(a, b float64) float64) (picked costs) {
	for run := range runs {
		synctest.Test(t, func(t *testing.T) {
			got := startSite(t).measure(w)
			if t.Logf("%.2f", got); run == 0 {
				picked = got
			}
			for i := range got {
				picked[i] = pick(picked[i], got[i])
			}
		})
	}
	return picked
}

// stale is the share of its budget below which a cost could rise again unseen.
const stale = 0.75

func (s *site) measure(w work) (got costs) {
	const each = 8
	run, pieces := func() { s.atOnce(w.piece, each) }, each*subjects
	// The wait for the rows ends leases and connections, so a round renews them first.
	begin, counted := func() { s.atOnce(w.piece, 1) }, pieces+subjects
	if w.burst != nil {
		begin, run, pieces = w.burst(s)
		counted = pieces
	} else {
		run() // Subjects are loaded, and caches and limits settle.
	}
	rows, entries := s.written()
	begin()
	sent := s.sent.Load()
	got[allocs] = allocatedBy(run) / float64(pieces)
	got[linkBytes] = float64(s.sent.Load()-sent) / float64(pieces)
	rowsAfter, entriesAfter := s.written()
	got[journalEntries], got[rowsWritten] = (entriesAfter-entries)/float64(counted), (rowsAfter-rows)/float64(counted)
	if w.piece != nil {
		got[flushes], got[rounds] = s.inSeries(w.piece, s.stallFlushes), s.inSeries(w.piece, s.delayRoundTrips)
		time.Sleep(time.Second) // For the last reports to be answered.
	}
	return got
}

// allocatedBy covers the whole process: three servers, their client and the rig.
func allocatedBy(run func()) float64 {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would empty the pools.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return float64(after.Mallocs - before.Mallocs)
}

// inSeries counts how many of something a lone piece waits for, by making each take a unit of fake time.
func (s *site) inSeries(piece func(*site, int), slow func(time.Duration)) float64 {
	const unit = 10 * time.Millisecond
	slow(unit)
	defer slow(0)
	var took []time.Duration
	for range 21 {
		time.Sleep(77 * time.Millisecond) // The last one's follow-up has ended.
		began := time.Now()
		piece(s, 0)
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	return math.Round(float64(took[len(took)/2]) / float64(unit))
}

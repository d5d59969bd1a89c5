package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// maxIntervals bounds the timeline. Intervals are whole seconds.
const maxIntervals = 600

func (c *checker) result() *Result {
	slices.Sort(c.incomplete)
	r := &Result{Name: c.Name, Duration: Span(c.Duration), Incomplete: c.incomplete, Unfinished: c.unfinished(), Promises: c.promises}
	for _, v := range r.Broken() {
		c.explain(v.Shortest)
	}
	var group sync.WaitGroup
	group.Go(func() { r.Figures = c.figures() })
	group.Go(func() { r.Timeline = c.timeline() })
	group.Go(func() { r.Faults = c.faultCosts() })
	if c.plan != nil {
		r.Bystanders = make([]SiteWaits, len(c.plan.Sites))
		for i, site := range c.plan.Sites {
			group.Go(func() { r.Bystanders[i] = c.bystandersOf(site) })
		}
		r.Expectations = make([]Expectation, len(c.plan.Expect))
		for i, e := range c.plan.Expect {
			group.Go(func() { r.Expectations[i] = c.judge(e) })
		}
	}
	group.Wait()
	return r
}

func (c *checker) bystandersOf(site scenario.Site) SiteWaits {
	in := &scope{checker: c, members: make([]bool, len(c.subjects)), limit: Forever}
	in.During = scenario.Windows{{To: c.plan.Duration}}
	if i := slices.IndexFunc(c.plan.Expect, func(e scenario.Expectation) bool { return e.Bystanders && !e.Figure.IsShare() }); i >= 0 {
		in.During = c.plan.Expect[i].During
	}
	in.selectBystanders()
	for _, other := range c.plan.Sites {
		if other.Name != site.Name {
			in.mark(other.AllSubjects(), false)
		}
	}
	w := in.percentile(990)
	return SiteWaits{Site: site.Name, Steps: w.samples, P99: w.span, Window: w.where, Machine: c.machineUse(w.window.From, w.window.To)}
}

func (c *checker) figures() (f Figures) {
	var waits, lags distribution
	var inTime int64
	var syncs []Span
	f.Unsaved = map[string]int64{}
	for n := range c.subjects {
		s := &c.subjects[n]
		f.JournalEntries += int64(s.journal.position)
		f.TractorPeakBytes = max(f.TractorPeakBytes, s.footprint)
		synced := Span(-1)
		for id, st := range s.steps() {
			if f.add(st); st.entry == 0 && !st.stillborn() {
				f.Unsaved[s.fate(id, st)]++
			}
			if took, ok := s.syncTime(id, st); ok {
				synced = max(synced, took)
			}
			inTime += int64(st.events) * count(st.acked <= c.Start.Add(c.Duration))
			if wait, ok := s.wait(st); ok {
				waits.add(wait, 1)
			}
			for lag := range s.lags(st) {
				lags.add(lag, int64(st.events))
			}
		}
		if synced >= 0 {
			syncs = append(syncs, synced)
		}
	}
	f.noteSyncs(syncs)
	f.Machine = c.machineUse(0, c.Duration)
	f.Waits, f.ReaderLag, f.GeneratorLag = waits.spread(), lags.spread(), c.lateness.spread()
	var cpu time.Duration
	for _, u := range c.usage {
		cpu += u.CPU
		f.PeakBytes, f.DiskFlush = max(f.PeakBytes, u.PeakBytes), max(f.DiskFlush, Span(u.Flush))
	}
	if inTime > 0 && c.Duration > 0 {
		f.EventsPerSecond, f.CPUPerEvent = float64(inTime)/c.Duration.Seconds(), Span(cpu)/Span(inTime)
	}
	return f
}

func (f *Figures) add(st *step) {
	events, saved := int64(st.events), count(st.entry != 0)
	f.Steps += count(!st.stillborn())
	f.SavedSteps += saved
	f.SavedEvents += saved * events
	f.ProvisionalEvents += count(st.is(provisional)) * events
	f.RejectedEvents += count(st.is(rejected)) * events
	f.Commitments += count(st.is(commits)) * saved
	f.Unsettled += count(st.is(unsettled))
	f.Endings.add(st)
}

// Fates says in words what became of the unsaved steps, or returns "" if there are none.
func (f Figures) Fates() string {
	var parts []string
	for _, fate := range slices.Sorted(maps.Keys(f.Unsaved)) {
		parts = append(parts, fmt.Sprint(f.Unsaved[fate], " ", fate))
	}
	return strings.Join(parts, ", ")
}

func (c *checker) timeline() []Interval {
	if c.Duration <= 0 {
		return nil
	}
	width := Span(time.Second * ((c.Duration-1)/(maxIntervals*time.Second) + 1))
	intervals := make([]Interval, (Span(c.Duration)-1)/width+1)
	waits := make([]distribution, len(intervals))
	index := func(t record.Time) (Span, bool) {
		return c.offset(t) / width, c.Start <= t && t < c.Start.Add(c.Duration)
	}
	for n := range c.subjects {
		s := &c.subjects[n]
		for _, st := range s.steps() {
			if i, ok := index(st.acked); ok {
				intervals[i].Saved += float64(st.events)
			}
			if i, ok := index(st.meant); ok {
				intervals[i].Offered += float64(st.events)
				if wait, ok := s.wait(st); ok {
					waits[i].add(wait, 1)
				}
			}
		}
	}
	for i := range intervals {
		in := &intervals[i]
		in.From, in.To, in.Waits = Span(i)*width, min(Span(i+1)*width, Span(c.Duration)), waits[i].spread()
		in.Machine = c.machineUse(time.Duration(in.From), time.Duration(in.To))
		seconds := time.Duration(in.To - in.From).Seconds()
		in.Offered, in.Saved = in.Offered/seconds, in.Saved/seconds
	}
	return intervals
}

func (c *checker) faultCosts() (costs []FaultCost) {
	for _, f := range c.faults {
		var w worst
		for _, n := range f.Subjects {
			if away, ok := c.subjects[n].away(f); ok {
				w.observe(away, c.subjects[n].id, 1)
			}
		}
		cost := FaultCost{Verb: f.Verb, Targets: f.Targets, At: c.offset(f.At), Until: c.offset(f.until), Subjects: len(f.Subjects)}
		if w.samples > 0 {
			cost.Away, cost.WorstHit = &w.span, w.where
		}
		costs = append(costs, cost)
	}
	return costs
}

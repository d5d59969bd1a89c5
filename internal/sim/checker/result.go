package checker

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// Result is everything that a record shows.
type Result struct {
	Name     string `json:"name"`
	Duration Span   `json:"duration_ms"`
	// Incomplete lists what the record lacks. With anything here, the run has not passed.
	Incomplete []string `json:"incomplete,omitempty"`
	// Unfinished lists the operators' faults that did not take full effect, so that the run was milder than its scenario.
	Unfinished   []string      `json:"unfinished,omitempty"`
	Promises     []Verdict     `json:"promises"`
	Expectations []Expectation `json:"expectations,omitempty"`
	Figures      Figures       `json:"figures"`
	Bystanders   []SiteWaits   `json:"bystanders,omitempty"`
	Faults       []FaultCost   `json:"faults,omitempty"`
	Timeline     []Interval    `json:"timeline,omitempty"`
}

// Broken lists the promises that were broken.
func (r *Result) Broken() []Verdict {
	return slices.DeleteFunc(slices.Clone(r.Promises), func(v Verdict) bool { return v.Breaches == 0 })
}

// Missed lists the expectations that were not met.
func (r *Result) Missed() []Expectation {
	return slices.DeleteFunc(slices.Clone(r.Expectations), func(e Expectation) bool { return e.Met })
}

// Unmeasured lists the expectations that were met only because nothing fell under them.
func (r *Result) Unmeasured() []Expectation {
	return slices.DeleteFunc(slices.Clone(r.Expectations), func(e Expectation) bool { return e.Measured != nothing })
}

// Verdict says whether one promise held.
type Verdict struct {
	Promise   Promise `json:"promise"`
	Statement string  `json:"statement"`
	Breaches  int     `json:"breaches"`
	// Shortest is the breach with the shortest history.
	Shortest *Breach `json:"shortest,omitempty"`
}

// Breach is one proof that a promise was broken.
type Breach struct {
	Subject string `json:"subject"`
	Summary string `json:"summary"`
	History []Fact `json:"history"`
}

// Fact is one line of a history.
type Fact struct {
	// At counts from the start of the timeline. Facts of the audit have none.
	At   *Span  `json:"at_ms,omitempty"`
	Text string `json:"text"`
}

// Expectation is one figure of the scenario's `expect`, judged.
type Expectation struct {
	Line   int    `json:"line"`
	Figure string `json:"figure"`
	Of     string `json:"of"`
	// Limit and Measured are written as in a scenario, such as 20ms or 0.5%.
	Limit    string `json:"limit"`
	Measured string `json:"measured"`
	Met      bool   `json:"met"`
	// Samples counts the steps, events, commitments or servers behind the figure.
	Samples int64 `json:"samples"`
	// Where names the worst window, subject or server.
	Where string `json:"where,omitempty"`
}

// Figures is what every report gives. Set-up is left out, except from JournalEntries.
type Figures struct {
	Steps      int64 `json:"steps"`
	SavedSteps int64 `json:"saved_steps"`
	// Unsaved counts the other steps by what became of them, such as "expired".
	Unsaved        map[string]int64 `json:"unsaved_steps"`
	SavedEvents    int64            `json:"saved_events"`
	JournalEntries int64            `json:"journal_entries"`
	// EventsPerSecond counts the events acknowledged during the timeline.
	EventsPerSecond   float64 `json:"saved_events_per_second"`
	ProvisionalEvents int64   `json:"provisional_events"`
	RejectedEvents    int64   `json:"rejected_events"`
	// Sync is the longest that a provisional step waited for its verdict after its tractor last came back.
	Sync Span `json:"sync_ms"`
	// HalfSynced and MostSynced are when half, and nine in ten, of the tractors had none left.
	HalfSynced  Span    `json:"half_synced_ms"`
	MostSynced  Span    `json:"nine_in_ten_synced_ms"`
	Commitments int64   `json:"commitments"`
	Unsettled   int64   `json:"unsettled_commitments"`
	Endings     Endings `json:"commitment_endings"`

	Waits     Spread `json:"waits"`
	ReaderLag Spread `json:"reader_lag"`
	// GeneratorLag is how late steps were first sent. Waits include it.
	GeneratorLag Spread `json:"generator_lag"`

	// These three are 0 if the servers' use was not recorded.
	CPUPerEvent Span   `json:"server_cpu_per_event_ms"`
	PeakBytes   uint64 `json:"server_peak_memory_bytes"`
	DiskFlush   Span   `json:"disk_flush_ms"`
	// TractorPeakBytes is the most among the tractors that had a process of their own, or 0.
	TractorPeakBytes uint64 `json:"tractor_peak_memory_bytes"`
	// Machine is nil if its use was not recorded, here as in SiteWaits and Interval.
	Machine *MachineUse `json:"machine,omitempty"`
}

// SiteWaits is the worst 5 s for the bystanders of one site. It is sought in the
// times of the scenario's first expectation of their waits, or else in the whole run.
type SiteWaits struct {
	Site    string      `json:"site"`
	Steps   int64       `json:"steps"`
	P99     Span        `json:"p99_ms"`
	Window  string      `json:"window,omitempty"`
	Machine *MachineUse `json:"machine,omitempty"`
}

// Spread sums up many times. Percentiles are rounded up by at most 1%.
type Spread struct {
	Count int64 `json:"count"`
	P50   Span  `json:"p50_ms"`
	P99   Span  `json:"p99_ms"`
	P999  Span  `json:"p999_ms"`
	Max   Span  `json:"max_ms"`
}

// FaultCost is one fault as it happened.
type FaultCost struct {
	Verb    string   `json:"verb"`
	Targets []string `json:"targets"`
	At      Span     `json:"at_ms"`
	Until   Span     `json:"until_ms"`
	// Subjects counts those that it named or whose host it struck.
	Subjects int `json:"subjects"`
	// Away runs from the fault until its worst-hit subject saved again. It is
	// absent if none of them had a step while the fault lasted.
	Away     *Span  `json:"time_away_ms,omitempty"`
	WorstHit string `json:"worst_hit,omitempty"`
}

// Interval is one stretch of the timeline.
type Interval struct {
	From Span `json:"from_ms"`
	To   Span `json:"to_ms"`
	// Offered and Saved are events a second: meant to be sent, and acknowledged.
	Offered float64 `json:"offered_per_second"`
	Saved   float64 `json:"saved_per_second"`
	// Waits is for the steps that were meant to be sent in the interval.
	Waits   Spread      `json:"waits"`
	Machine *MachineUse `json:"machine,omitempty"`
}

// Span is a length of time. In JSON it is milliseconds, or null for Forever.
type Span time.Duration

// Forever is the wait for something that never happened.
const Forever Span = math.MaxInt64

// String keeps four digits.
func (s Span) String() string {
	if s == Forever {
		return "for ever"
	}
	unit := time.Duration(1)
	for time.Duration(s).Abs()/unit >= 10_000 {
		unit *= 10
	}
	return time.Duration(s).Round(unit).String()
}

// MarshalJSON gives milliseconds.
func (s Span) MarshalJSON() ([]byte, error) {
	if s == Forever {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(s)/float64(time.Millisecond), 'f', -1, 64), nil
}

// Package scenario reads a scenario file (docs/internals/scenarios.md) and resolves it,
// from its seed alone, into a Plan. Every process that parses the same text
// gets the same plan, so the processes of a run need share only the file.
//
// Servers and subjects are numbered from 0, site by site. The tractors'
// subjects come first, so tractor n carries subject n. All times count from
// the start of the timeline.
package scenario

import (
	"fmt"
	"slices"
	"time"
)

// Fixed parts of the format.
const (
	// Settling is how long pending work gets after the timeline.
	Settling = 60 * time.Second
	// RetryAfter is how long a caller waits for an answer before it tries again.
	RetryAfter = time.Second
	// GiveUpAfter is how long a caller keeps trying.
	GiveUpAfter = 30 * time.Second
	// RepeatWithin bounds the delay of a request's second copy.
	RepeatWithin = 5 * time.Second
	// ReconnectEvery is how often a reader changes server.
	ReconnectEvery = 5 * time.Second
	// Slice is the length of the windows in which percentiles of waits are judged.
	Slice = 5 * time.Second
)

// Kind is the kind in every simulated subject's id.
const Kind = "sim"

// Plan is a resolved scenario. It is read-only, and safe for concurrent use.
type Plan struct {
	Seed     uint64
	Duration time.Duration
	Fleet
	// Groups holds the file's groups, the sites and the other built-in names.
	Groups map[string]Members
	// Rooms is by server.
	Rooms   map[uint32]Room
	Streams []*Stream
	// Readers has one element for each reader, whose number is its index.
	Readers []Reader
	Faults  []*Fault
	// Hits is every fault's timetable, in order of time.
	Hits   []Hit
	Expect []Expectation

	setups map[uint32]Setup
}

// Fleet is the machines and subjects of every site.
type Fleet struct {
	Sites   []Site
	SiteRTT time.Duration
	// TractorLease is 0 for the product's default.
	TractorLease time.Duration
	// CanAsk says that the outside system can be asked whether a key has run.
	CanAsk bool
	// Labels says that steps change their subjects' labels and due times.
	Labels bool
	// Questions says that half of the messages are questions.
	Questions bool
	// Stops says that subjects cancel most of their long actions, and that the outside system takes stops.
	Stops bool
	// Servers and Tractors are totals. Subjects includes the tractors' own.
	Servers, Tractors, Subjects int
}

// Site is one terminal. Its Subjects leaves out the tractors' own.
type Site struct {
	Name string
	Members
}

// Has reports whether the site is the home of a subject or a tractor.
func (s *Site) Has(subject uint32) bool {
	return within(s.Tractors, subject) || within(s.Subjects, subject)
}

// Members is a set of parts of the fleet. Each list is sorted.
type Members struct {
	Servers []uint32
	// Tractors and Subjects hold subject numbers.
	Tractors, Subjects []uint32
	Outside            bool
}

// AllSubjects lists the tractors' subjects and then the others, in order.
func (m Members) AllSubjects() []uint32 { return slices.Concat(m.Tractors, m.Subjects) }

func (m Members) union(other Members) Members {
	return Members{
		Servers:  merged(m.Servers, other.Servers),
		Tractors: merged(m.Tractors, other.Tractors),
		Subjects: merged(m.Subjects, other.Subjects),
		Outside:  m.Outside || other.Outside,
	}
}

func merged(a, b []uint32) []uint32 {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

func has(sorted []uint32, n uint32) bool {
	_, found := slices.BinarySearch(sorted, n)
	return found
}

// IsTractor reports whether a tractor carries the subject.
func (f *Fleet) IsTractor(subject uint32) bool { return int(subject) < f.Tractors }

// SiteOf is the index of a subject's, or a tractor's, home site.
func (f *Fleet) SiteOf(subject uint32) int {
	return slices.IndexFunc(f.Sites, func(s Site) bool { return s.Has(subject) })
}

// SiteOfServer is the index of a server's site.
func (f *Fleet) SiteOfServer(server uint32) int {
	return slices.IndexFunc(f.Sites, func(s Site) bool { return within(s.Servers, server) })
}

// within relies on a site's numbers having no gaps.
func within(run []uint32, n uint32) bool { return len(run) > 0 && run[0] <= n && n <= run[len(run)-1] }

// ServerName is a server's host name, which is unique in the fleet.
func (f *Fleet) ServerName(server uint32) string { return fmt.Sprintf("server%d", server+1) }

// TractorName is a tractor's host name, which is unique in the fleet.
func (f *Fleet) TractorName(tractor uint32) string { return fmt.Sprintf("tractor%d", tractor+1) }

// SubjectID is a subject's id, such as site1/sim/tractor7 or site2/sim/subject12.
func (f *Fleet) SubjectID(subject uint32) string {
	prefix := f.Sites[f.SiteOf(subject)].Name + "/" + Kind + "/"
	if f.IsTractor(subject) {
		return prefix + f.TractorName(subject)
	}
	return fmt.Sprintf("%ssubject%d", prefix, int(subject)-f.Tractors+1)
}

// SubjectIDs lists every subject's id by number.
func (f *Fleet) SubjectIDs() []string {
	ids := make([]string, f.Subjects)
	for n := range ids {
		ids[n] = f.SubjectID(uint32(n))
	}
	return ids
}

// Setup is what a subject is given before the timeline.
type Setup struct {
	// History is a number of steps; Plan.HistoryStep gives each.
	History int
	// State is the size of the subject's state in bytes.
	State int

	like *Stream // gives the history its sizes and commitments
}

// Setup says how a subject starts.
func (p *Plan) Setup(subject uint32) Setup {
	if setup, ok := p.setups[subject]; ok {
		return setup
	}
	return Setup{History: 1, State: 256}
}

// Window is the times from From up to, but not including, To.
type Window struct{ From, To time.Duration }

// Windows is sorted, and has no overlaps.
type Windows []Window

// Contains reports whether one of the windows holds the time.
func (ws Windows) Contains(at time.Duration) bool {
	return slices.ContainsFunc(ws, func(w Window) bool { return w.From <= at && at < w.To })
}

// Reader follows one subject. Between its windows it keeps its cursor.
type Reader struct {
	Subject uint32
	During  Windows
	// Replay starts from the first entry, and not from the latest.
	Replay bool
}

// Expectation is one figure of one entry of `expect`.
type Expectation struct {
	Line   int
	Figure Figure
	// Time is the limit, unless the figure is a share.
	Time time.Duration
	// Share is the limit, from 0 to 1, of a figure that is a share.
	Share float64
	// Of is the groups as written. It is empty for every subject.
	Of         []string
	Members    Members
	Bystanders bool
	During     Windows
}

// Figure names something that a scenario can expect.
type Figure string

// The figures.
const (
	P50      Figure = "p50"
	P99      Figure = "p99"
	P999     Figure = "p999"
	Max      Figure = "max"
	Answer   Figure = "answer"
	Saved    Figure = "saved"
	Sync     Figure = "sync"
	Rejected Figure = "rejected"
	Drained  Figure = "drain"
	InDoubt  Figure = "in_doubt"
	Lag      Figure = "lag"
	Start    Figure = "start"

	Once          Figure = "once"
	Cancelled     Figure = "cancelled"
	Person        Figure = "person"
	NeedlessDoubt Figure = "needless_doubt"
)

var figures = []Figure{P50, P99, P999, Max, Answer, Saved, Sync, Rejected, Drained, InDoubt, Lag, Start, Once, Cancelled, Person, NeedlessDoubt}

// IsShare reports whether the figure is a share, and not a time.
func (f Figure) IsShare() bool {
	return slices.Contains([]Figure{Saved, Rejected, InDoubt, Once, Cancelled, Person, NeedlessDoubt}, f)
}

// IsFloor reports whether the figure must reach its limit, and not stay within it.
func (f Figure) IsFloor() bool { return f == Saved || f == Once }

package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// reader is what one reader was given, up to its first breach.
type reader struct {
	id     uint32
	broken bool
	// contents sums up the entries from position first on.
	first    uint64
	contents []uint32
	pages    []arrival
	// caughtUp holds the stretches from its reaching the head until it stopped.
	caughtUp  []stretch
	following bool
	started   bool
}

// arrival says that a reader had everything up to a position at a time.
type arrival struct {
	position uint64
	at       record.Time
}

type stretch struct{ from, to record.Time }

func (r *reader) cursor() arrival {
	if len(r.pages) == 0 {
		return arrival{}
	}
	return r.pages[len(r.pages)-1]
}

// gotAt is when the reader was given a position at or after its first.
func (r *reader) gotAt(position uint64) record.Time {
	if i := sort.Search(len(r.pages), func(i int) bool { return r.pages[i].position >= position }); i < len(r.pages) {
		return r.pages[i].at
	}
	return never
}

func (s *subject) loadRead(read *record.Read) {
	i := slices.IndexFunc(s.readers, func(r *reader) bool { return r.id == read.Reader })
	if i < 0 {
		i, s.readers = len(s.readers), append(s.readers, &reader{id: read.Reader})
	}
	if r := s.readers[i]; !r.broken {
		r.broken = !s.advance(r, read)
		r.track(read)
	}
}

// advance moves a reader's cursor over a page, and reports whether the page was in order.
func (s *subject) advance(r *reader, read *record.Read) bool {
	c, last := s.checker, r.cursor()
	broke := func(problem string, now Fact) bool {
		before := c.seen(last.at, "reader %d is given position %d", r.id, last.position)
		if last.position == 0 {
			before = c.seen(read.At, "reader %d has asked for the journal from its start", r.id)
		}
		s.broke(Readers, problem, before, now)
		return false
	}
	if read.Head != 0 && read.Head < last.position {
		return broke("a reader was shown an older prefix than before", c.seen(read.At, "it is told that the journal ends at position %d", read.Head))
	}
	for _, seen := range read.Entries {
		if len(r.contents) == 0 {
			r.first = seen.Position
		}
		if (len(r.contents) > 0 || read.Replay) && seen.Position != last.position+1 {
			problem := "a reader saw a gap"
			if seen.Position <= last.position {
				problem = "a reader was given an entry again, or out of order"
			}
			return broke(problem, c.seen(read.At, "it is next given position %d", seen.Position))
		}
		r.contents = append(r.contents, seen.Content)
		last = arrival{seen.Position, read.At}
	}
	if len(read.Entries) > 0 {
		r.pages = append(r.pages, last)
	}
	return true
}

// track notes when the reader is caught up, for the figure lag.
func (r *reader) track(read *record.Read) {
	fromHead := !r.started && !read.Replay
	reachedHead := r.cursor().position >= read.Head && (read.Head > 0 || len(read.Entries) > 0)
	if !r.following && (fromHead || reachedHead) {
		r.following, r.caughtUp = true, append(r.caughtUp, stretch{from: read.At})
	}
	if r.following {
		r.caughtUp[len(r.caughtUp)-1].to = read.At
	}
	r.started, r.following = true, r.following && !read.Last
}

// checkSeen compares an entry with what each reader was given at its position.
func (s *subject) checkSeen(e *tesselv1.Entry, hash []byte) {
	if len(s.readers) == 0 {
		return
	}
	content := record.SeenOf(e, hash).Content
	for _, r := range s.readers {
		if r.first <= e.Position && e.Position <= r.cursor().position && r.contents[e.Position-r.first] != content {
			s.broke(Readers, "a reader was given other content than the journal has",
				s.checker.seen(r.gotAt(e.Position), "reader %d is given position %d, with content %08x", r.id, e.Position, r.contents[e.Position-r.first]),
				found("the journal has content %08x at position %d, in epoch %d", content, e.Position, e.Epoch))
		}
	}
}

func (s *subject) concludeReaders() {
	c, head := s.checker, s.journal.position
	const problem = "a reader saw entries that are not in the journal"
	for _, r := range s.readers {
		if last := r.cursor(); last.position > head {
			s.broke(Readers, problem, c.seen(last.at, "reader %d is given position %d", r.id, last.position), found("the journal ends at position %d", head))
		}
	}
	for _, g := range s.glances {
		if g.Head > head {
			s.broke(Readers, problem, c.seen(g.At, "a plain read gives position %d", g.Head), found("the journal ends at position %d", head))
		}
	}
	if len(s.glances) > 0 {
		s.checkGlances()
	}
}

func (s *subject) sortGlances() {
	slices.SortFunc(s.glances, func(a, b record.Glance) int { return cmp.Compare(a.Began, b.Began) })
}

// glancesUntil counts the plain reads that may have begun by a time.
func (s *subject) glancesUntil(at record.Time) int {
	return sort.Search(len(s.glances), func(i int) bool { return s.glances[i].Began.Add(-s.checker.Skew) > at })
}

// checkGlances holds each plain read to everything that was known before it began.
func (s *subject) checkGlances() {
	c := s.checker
	// known[i] is the highest position that became known just before glance i began.
	type knowledge struct {
		arrival
		how string
	}
	known := make([]knowledge, len(s.glances)+1)
	learn := func(position uint64, at record.Time, how string) {
		if i := s.glancesUntil(at); position > known[i].position {
			known[i] = knowledge{arrival{position, at}, how}
		}
	}
	learn(s.history.last, c.Start, "set-up has saved")
	for _, st := range s.steps() {
		if st.is(receiptSaved) {
			learn(min(st.position, uint64(st.entry)), st.acked, "a caller is told: saved at")
		}
	}
	for _, mark := range s.syncs {
		learn(mark.position, mark.at, "the tractor is told: saved up to")
	}
	for _, r := range s.readers {
		for _, page := range r.pages {
			learn(page.position, page.at, "a reader is given")
		}
	}
	for _, g := range s.glances {
		learn(g.Head, g.At, "a plain read gives")
	}
	var newest knowledge
	for i, g := range s.glances {
		if known[i].position > newest.position {
			newest = known[i]
		}
		if g.Head < newest.position {
			s.broke(Readers, "a plain read missed what was saved before it began", c.seen(newest.at, "%s position %d", newest.how, newest.position),
				c.seen(g.Began, "a plain read begins"), c.seen(g.At, "it says that the journal ends at position %d", g.Head))
		}
	}
}

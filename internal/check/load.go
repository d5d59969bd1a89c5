package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// maxSeq bounds one stream's steps to one subject, and so one allocation.
const maxSeq = 1 << 28

// errUntimed refuses an item whose missing time would quietly exempt it from a check.
var errUntimed = errors.New("a step, a plain read or a journal page lacks the time at which it began")

// fault is a record.Fault with its end.
type fault struct {
	record.Fault
	until record.Time
}

// load reads all parts but the journals, twice: the first pass counts the
// steps, so that their tables never grow, and finds the torn parts.
func (c *checker) load(rec *record.Record, parts []record.Part) error {
	parts = slices.DeleteFunc(slices.Clone(parts), func(p record.Part) bool { return p.Role == record.Journals })
	torn := make([]bool, len(parts))
	err := inParallel(len(parts), func(i int) (err error) {
		torn[i], err = rec.Scan(parts[i], c.count)
		return err
	})
	if err != nil {
		return err
	}
	for i, part := range parts {
		if torn[i] && part.Role != record.Mortal {
			c.gaps = true
			c.lacks("the part %q was cut short", part.Name)
		}
	}
	c.eachSubject((*subject).allocate)
	err = inParallel(len(parts), func(i int) error {
		l := loader{checker: c, torn: torn[i]}
		_, err := rec.Scan(parts[i], l.apply)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.lateness.merge(&l.lateness)
		return err
	})
	if err != nil {
		return err
	}
	return c.spreadFaults()
}

// with runs do while it holds a subject's lock.
func (c *checker) with(number uint32, do func(*subject) error) error {
	if int(number) >= len(c.subjects) {
		return fmt.Errorf("there is no subject %d; the manifest names %d", number, len(c.subjects))
	}
	s := &c.subjects[number]
	s.mu.Lock()
	defer s.mu.Unlock()
	return do(s)
}

func (c *checker) count(item record.Item) error {
	step, ok := item.(*record.Sent)
	if !ok {
		return nil
	}
	id := step.Step
	if id.Seq >= maxSeq || id.Stream == record.HistoryStream {
		return fmt.Errorf("%v cannot be recorded as sent: Seq must be below %d, and set-up has History", id, maxSeq)
	}
	return c.with(id.Subject, func(s *subject) error {
		if s.stream(id.Stream) == nil {
			s.streams = append(s.streams, stream{id: id.Stream})
		}
		in := s.stream(id.Stream)
		in.count = max(in.count, id.Seq+1)
		return nil
	})
}

func (s *subject) allocate() {
	slices.SortFunc(s.streams, func(a, b stream) int { return cmp.Compare(a.id, b.id) })
	for i := range s.streams {
		s.streams[i].steps = slices.Repeat([]step{{answered: never, acked: never}}, int(s.streams[i].count))
	}
}

// loader applies the items of one part.
type loader struct {
	*checker
	torn     bool
	lateness distribution
}

func (l *loader) apply(item record.Item) error {
	switch item := item.(type) {
	case *record.Sent:
		if item.Meant == 0 {
			return errUntimed
		}
		l.lateness.add(Span(item.At-item.Meant), 1)
		return l.with(item.Step.Subject, func(s *subject) error { return s.loadSent(item, l.torn) })
	case *record.Answer:
		return l.with(item.Step.Subject, func(s *subject) error { return s.loadAnswer(item) })
	case *record.History:
		return l.with(item.Subject, func(s *subject) error { return s.loadHistory(item) })
	case *record.Synced:
		return l.with(item.Subject, func(s *subject) error { s.loadSynced(item); return nil })
	case *record.Read:
		return l.with(item.Subject, func(s *subject) error { s.loadRead(item); return nil })
	case *record.Glance:
		if item.Began == 0 {
			return errUntimed
		}
		return l.with(item.Subject, func(s *subject) error { s.glances = append(s.glances, *item); return nil })
	case *record.Ousted:
		return l.with(item.Subject, func(s *subject) error { s.ousters = append(s.ousters, *item); return nil })
	case *record.Footprint:
		return l.with(item.Subject, func(s *subject) error { s.footprint = max(s.footprint, item.PeakBytes); return nil })
	case *record.Action:
		return l.with(item.Step.Subject, func(s *subject) error { s.loadAction(*item); return nil })
	case *record.Commitment:
		return l.with(item.Subject, func(s *subject) error {
			s.listed = append(s.listed, new(tesselv1.Commitment))
			return s.listed[len(s.listed)-1].UnmarshalVT(item.Raw)
		})
	case *record.Journal:
		return errors.New("a journal page belongs in a part of journals")
	}
	l.applyToRun(item)
	return nil
}

// applyToRun takes the items that are not about one subject.
func (c *checker) applyToRun(item record.Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch item := item.(type) {
	case *record.Fault:
		c.loadFault(item)
	case *record.Lifted:
		c.lifted[item.Hit] = max(c.lifted[item.Hit], item.At)
	case *record.Placement:
		c.placements[item.Server] = append(c.placements[item.Server], item.Subjects...)
	case *record.Drained:
		c.drained[item.Server] = append(c.drained[item.Server], item.At)
	case *record.Usage:
		c.usage = append(c.usage, *item)
	case *record.Audited:
		c.audited = true
	}
}

// loadFault joins the shares of one hit.
func (c *checker) loadFault(share *record.Fault) {
	i := slices.IndexFunc(c.faults, func(f *fault) bool { return f.Hit == share.Hit })
	if i < 0 {
		i, c.faults = len(c.faults), append(c.faults, &fault{Fault: record.Fault{Hit: share.Hit, At: share.At, Verb: share.Verb}})
	}
	f := c.faults[i]
	f.At, f.LosesDisk = min(f.At, share.At), f.LosesDisk || share.LosesDisk
	for _, target := range share.Targets {
		if !slices.Contains(f.Targets, target) {
			f.Targets = append(f.Targets, target)
		}
	}
	f.Subjects, f.Offline = union(f.Subjects, share.Subjects), union(f.Offline, share.Offline)
}

func union(a, b []uint32) []uint32 {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// spreadFaults tells each subject of its faults, in order of time.
func (c *checker) spreadFaults() error {
	slices.SortFunc(c.faults, func(a, b *fault) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Hit, b.Hit)) })
	var err error
	for _, f := range c.faults {
		var lifted bool
		if f.until, lifted = c.lifted[f.Hit]; !lifted {
			f.until = max(f.At, c.Start.Add(c.Duration))
		}
		for _, n := range f.Subjects {
			err = cmp.Or(err, c.with(n, func(s *subject) error { s.faults = append(s.faults, f); return nil }))
		}
		for _, n := range f.Offline {
			err = cmp.Or(err, c.with(n, func(s *subject) error { s.outages = append(s.outages, f); return nil }))
		}
	}
	return err
}

func (s *subject) loadSent(item *record.Sent, torn bool) error {
	in := s.stream(item.Step.Stream)
	if in == nil || item.Step.Seq >= in.count {
		return errors.New("the part is still being written")
	}
	st := &in.steps[item.Step.Seq]
	if st.is(sent) {
		return fmt.Errorf("%v is recorded as sent twice", item.Step)
	}
	st.meant, st.events, st.content = item.Meant, uint32(item.Events.Count), uint32(item.Events.Hash)
	st.flags |= sent | flagIf(item.Commit, commits) | flagIf(item.Onboard, onboard) | flagIf(torn, orphaned)
	return nil
}

func flagIf(condition bool, f flags) flags {
	if condition {
		return f
	}
	return 0
}

// tooOld is the refusal of a retry that the runtime can no longer check. The request may have run.
const tooOld = "superseded"

func (s *subject) loadAnswer(a *record.Answer) error {
	in := s.stream(a.Step.Stream)
	if in == nil || a.Step.Seq >= in.count {
		if s.checker.gaps {
			return nil
		}
		return fmt.Errorf("%v has an answer, but is not recorded as sent", a.Step)
	}
	st := &in.steps[a.Step.Seq]
	switch a.Status {
	case record.Saved:
		st.acked = min(st.acked, a.At)
		s.loadReceipt(st, a, receiptSaved)
	case record.Provisional:
		st.flags |= provisional
		s.loadReceipt(st, a, receiptProvisional)
	case record.Queued:
		st.flags |= queued
	case record.Refused, record.Retry:
		s.loadRefusal(st, a)
	case record.Rejected:
		st.flags |= rejected | provisional | flagIf(a.Code == record.Listed, listedRejected)
		s.keep(a)
		return nil
	case record.Unknown, record.Failed:
		st.flags |= uncertain | heard
		return nil
	case record.GaveUp:
		st.flags |= uncertain
		return nil
	default:
		return fmt.Errorf("%v has an answer with %v", a.Step, a.Status)
	}
	st.flags |= heard
	st.answered = min(st.answered, a.At)
	return nil
}

func (s *subject) loadReceipt(st *step, a *record.Answer, kind flags) {
	if !st.is(receiptSaved | receiptProvisional) {
		st.position, st.epoch, st.result = a.Position, uint32(a.Epoch), a.Result
	}
	if st.position == a.Position && uint64(st.epoch) == a.Epoch && st.result == a.Result {
		st.flags |= kind
	} else {
		s.keep(a)
	}
}

func (s *subject) loadRefusal(st *step, a *record.Answer) {
	switch {
	case a.Code == "":
		s.broke(Answered, "a request was refused without a reason", s.checker.seen(a.At, "the caller of %v is told: %v, with no code", a.Step, a.Status))
	case a.Code == tooOld:
		st.flags |= uncertain
	case a.Status == record.Refused:
		s.keep(a)
	}
}

func (s *subject) keep(a *record.Answer) {
	if s.rare == nil {
		s.rare = map[record.StepID][]record.Answer{}
	}
	s.rare[a.Step] = append(s.rare[a.Step], *a)
}

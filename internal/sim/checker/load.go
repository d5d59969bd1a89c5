package checker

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
	case *record.Stop:
		return l.with(item.Step.Subject, func(s *subject) error { s.loadStop(*item); return nil })
	case *record.Report:
		return l.with(item.Step.Subject, func(s *subject) error { s.loadReport(*item); return nil })
	case *record.Commitment:
		return l.with(item.Subject, func(s *subject) error {
			s.listed = append(s.listed, new(tesselv1.Commitment))
			return s.listed[len(s.listed)-1].UnmarshalVT(item.Raw)
		})
	case *record.Expired:
		return l.with(item.Subject, func(s *subject) error {
			s.expired = item.Through
			return nil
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
	case *record.MachineUse:
		use := *item
		use.Flushes = slices.Clone(use.Flushes)
		c.machine = append(c.machine, use)
	case *record.Audited:
		c.audited = true
	}
}

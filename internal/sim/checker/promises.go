package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

// Promise is the short name of a promise.
type Promise string

// The promises.
const (
	SavedOnce   Promise = "saved-once"
	TrueResults Promise = "true-results"
	Chain       Promise = "chain"
	OneWriter   Promise = "one-writer"
	Provisional Promise = "provisional"
	Commitments Promise = "commitments"
	AtMostOnce  Promise = "at-most-once"
	Readers     Promise = "readers"
	Answered    Promise = "answered"
	Messages    Promise = "messages"
	Timers      Promise = "timers"
	Questions   Promise = "questions"
)

func newVerdicts() []Verdict {
	return []Verdict{
		{Promise: SavedOnce, Statement: "Every acknowledged step is in its journal once, whole and at the acknowledged position. A journal holds nothing that was not sent, or was refused for good."},
		{Promise: TrueResults, Statement: "Every reply agrees with the journal, and a repeated request gets the first result."},
		{Promise: Chain, Statement: "Every journal counts from 1 without a gap, and its hash chain holds."},
		{Promise: OneWriter, Statement: "No subject has two writers, and nothing from a fenced epoch is in a journal."},
		{Promise: Provisional, Statement: "Every provisional event is saved or reported as rejected, unless the only disk that held it was lost."},
		{Promise: Commitments, Statement: "Every commitment is in exactly one state, which agrees with its journal and with the outside system. None vanishes."},
		{Promise: AtMostOnce, Statement: "No action starts without a saved commitment and release, twice under one key, or against its terms. One that starts offline needs only its step on a disk."},
		{Promise: Readers, Statement: "No reader sees a gap, another order, other content or an older prefix. A plain read sees all that was acknowledged before it began."},
		{Promise: Answered, Statement: "Every request is answered, or its caller sees the connection fail. Every queued request runs or is refused."},
		{Promise: Messages, Statement: "Every message of a saved step is applied once, in its sender's order. No other is applied."},
		{Promise: Timers, Statement: "Every timer that is not replaced or cancelled fires once, and not early. No other fires."},
		{Promise: Questions, Statement: "Every question ends once, with its receiver's answer or a timeout. Every reply reaches one handler: in time, late, or back at its sender."},
	}
}

// broke counts a breach, and keeps it if its history is the shortest so far.
func (s *subject) broke(promise Promise, summary string, history ...Fact) {
	c := s.checker
	breach := &Breach{s.id, summary, history}
	c.mu.Lock()
	defer c.mu.Unlock()
	v := &c.promises[slices.IndexFunc(c.promises, func(v Verdict) bool { return v.Promise == promise })]
	v.Breaches++
	if v.Shortest == nil || compareBreaches(breach, v.Shortest) < 0 {
		v.Shortest = breach
	}
}

// compareBreaches is a total order, so that the choice does not depend on which goroutine came first.
func compareBreaches(a, b *Breach) int {
	return cmp.Or(
		cmp.Compare(len(a.History), len(b.History)),
		slices.CompareFunc(a.History, b.History, compareTimes),
		strings.Compare(a.Subject, b.Subject),
		strings.Compare(a.Summary, b.Summary),
		slices.CompareFunc(a.History, b.History, func(x, y Fact) int { return strings.Compare(x.Text, y.Text) }),
	)
}

func (f Fact) time() Span {
	if f.At == nil {
		return Forever
	}
	return *f.At
}

func compareTimes(a, b Fact) int { return cmp.Compare(a.time(), b.time()) }

// explain adds the likely cause to a history: the fault on its subject that is nearest in time.
func (c *checker) explain(b *Breach) {
	slices.SortStableFunc(b.History, compareTimes)
	start := b.History[0].time()
	if faults := c.subjects[slices.Index(c.Subjects, b.Subject)].faults; len(faults) > 0 && start != Forever {
		distance := func(f *fault) Span { return max(c.offset(f.At)-start, start-c.offset(f.until), 0) }
		f := slices.MinFunc(faults, func(a, b *fault) int { return cmp.Compare(distance(a), distance(b)) })
		b.History = append(b.History, c.seen(f.At, "fault: %s %s, until %v", f.Verb, strings.Join(f.Targets, ", "), c.offset(f.until)))
		slices.SortStableFunc(b.History, compareTimes)
	}
}

func (c *checker) offset(t record.Time) Span { return Span(t - c.Start) }

// seen is a fact that someone observed during the run.
func (c *checker) seen(at record.Time, format string, args ...any) Fact {
	return Fact{new(c.offset(at)), fmt.Sprintf(format, args...)}
}

// found is a fact of the audit.
func found(format string, args ...any) Fact { return Fact{Text: fmt.Sprintf(format, args...)} }

package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func (c *checker) judge(e scenario.Expectation) Expectation {
	in := &scope{checker: c, Expectation: e, limit: Span(e.Time)}
	var result Expectation
	switch missing := in.selectMembers(); {
	case missing != "":
		result.Measured = missing
	case e.Figure.IsShare():
		result = in.share()
	default:
		result = in.duration()
	}
	result.Line, result.Figure, result.Of = e.Line, string(e.Figure), cmp.Or(strings.Join(e.Of, ", "), "every subject")
	if result.Limit = e.Time.String(); e.Figure.IsShare() {
		result.Limit = percent(e.Share)
	}
	return result
}

func percent(share float64) string {
	return strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(100*share, 'f', 6, 64), "0"), ".") + "%"
}

const nothing = "nothing to measure"

func (in *scope) share() Expectation {
	var part, whole int64
	for s := range in.samples() {
		weight, counts, owes := int64(1), s.entry != 0, s.is(commits) && s.entry != 0
		switch in.Figure {
		case scenario.Rejected:
			weight, counts = int64(s.events)*count(s.is(provisional)), s.is(rejected)
		case scenario.InDoubt:
			weight, counts = count(owes), s.is(unsettled)
		case scenario.Once:
			weight, counts = count(owes && !s.is(chosenKey)), s.is(ranOnce)
		case scenario.Cancelled:
			weight, counts = count(owes), s.is(cancelledUnrun)
		case scenario.Person:
			weight, counts = count(owes), s.is(doubted|ruled)
		case scenario.NeedlessDoubt:
			weight, counts = count(owes), s.is(doubtedInVain)
		}
		part, whole = part+weight*count(counts), whole+weight
	}
	if whole == 0 {
		return Expectation{Measured: nothing, Met: true}
	}
	const rounding = 1e-12 // of a share that was written in decimal
	measured := float64(part) / float64(whole)
	met := measured <= in.Share+rounding
	if in.Figure.IsFloor() {
		met = measured >= in.Share-rounding
	}
	return Expectation{Measured: percent(measured), Met: met, Samples: whole, Where: fmt.Sprintf("%d of %d", part, whole)}
}

func count(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// worst keeps the longest of some times.
type worst struct {
	span    Span
	where   string
	samples int64
	// window is where, for a percentile.
	window scenario.Window
}

func (w *worst) observe(span Span, where string, samples int64) {
	if w.samples == 0 || span > w.span {
		w.span, w.where = span, where
	}
	w.samples += samples
}

func (in *scope) duration() Expectation {
	var w worst
	switch in.Figure {
	case scenario.P50:
		w = in.percentile(500)
	case scenario.P99:
		w = in.percentile(990)
	case scenario.P999:
		w = in.percentile(999)
	case scenario.Lag:
		w = in.lag()
	case scenario.Drained:
		w = in.drain()
	default:
		w = in.longest()
	}
	switch {
	case w.samples > 0:
		return Expectation{Measured: w.span.String(), Met: w.span <= in.limit, Samples: w.samples, Where: w.where}
	case in.unrecorded():
		return Expectation{Measured: "not recorded"}
	}
	return Expectation{Measured: nothing, Met: true}
}

// unrecorded reports whether the scenario has readers or drains, and the record has none.
func (in *scope) unrecorded() bool {
	switch in.Figure {
	case scenario.Lag:
		return slices.ContainsFunc(in.plan.Readers, func(r scenario.Reader) bool {
			return in.members[r.Subject] && len(in.subjects[r.Subject].readers) == 0
		})
	case scenario.Drained:
		return slices.ContainsFunc(in.plan.Faults, func(f *scenario.Fault) bool { return f.Verb == scenario.Drain }) &&
			!slices.ContainsFunc(in.faults, (*fault).isDrain)
	}
	return false
}

func (in *scope) longest() (w worst) {
	for s := range in.samples() {
		var span Span
		var ok bool
		switch in.Figure {
		case scenario.Answer:
			span, ok = s.subject.firstAnswer(s.step), true
		case scenario.Start:
			span, ok = s.subject.startWait(s.id, s.step)
		case scenario.Sync:
			span, ok = s.subject.syncTime(s.id, s.step)
		default:
			span, ok = s.subject.wait(s.step)
		}
		if ok {
			w.observe(span, s.subject.id, 1)
		}
	}
	return w
}

// percentile judges each window in slices, which count from the window's start.
func (in *scope) percentile(perMille int64) (w worst) {
	waits := make([][]bounded, len(in.During))
	for i, window := range in.During {
		waits[i] = make([]bounded, (window.To-window.From-1)/scenario.Slice+1)
	}
	for s := range in.samples() {
		if wait, ok := s.subject.wait(s.step); ok {
			at := time.Duration(in.offset(s.meant))
			i := slices.IndexFunc(in.During, func(window scenario.Window) bool { return at < window.To })
			waits[i][(at-in.During[i].From)/scenario.Slice].observe(wait, in.limit, 1)
		}
	}
	for i, window := range in.During {
		for n, slice := range waits[i] {
			if from := window.From + time.Duration(n)*scenario.Slice; slice.count > 0 {
				to := min(from+scenario.Slice, window.To)
				where := fmt.Sprintf("%v..%v", from, to)
				if w.observe(slice.measure(perMille, in.limit), where, slice.count); w.where == where {
					w.window = scenario.Window{From: from, To: to}
				}
			}
		}
	}
	return w
}

func (in *scope) lag() worst {
	var lags bounded
	for s := range in.samples() {
		for lag := range s.subject.lags(s.step) {
			lags.observe(lag, in.limit, int64(s.events))
		}
	}
	return worst{span: lags.measure(990, in.limit), samples: lags.count}
}

// drain is about the servers that `of` names, or all if it names none.
func (in *scope) drain() (w worst) {
	for _, f := range in.faults {
		if !f.isDrain() || !in.During.Contains(min(max(time.Duration(in.offset(f.At)), 0), in.plan.Duration-1)) {
			continue
		}
		for _, server := range f.Targets {
			if named := in.Members.Servers; len(named) > 0 && !slices.ContainsFunc(named, func(n uint32) bool { return in.plan.ServerName(n) == server }) {
				continue
			}
			w.observe(between(f.At, in.drainedAt(f, server)), server, 1)
		}
	}
	return w
}

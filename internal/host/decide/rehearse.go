package decide

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/shard"
)

// leastEarlierWait makes every chain of echoes end.
const leastEarlierWait = time.Second

func isSet(t *tesselv1.Timer) bool { return t.GetDue() != nil }

// rehearse finds out how long an echo's timers waited at the earlier site. A handler that goes by a timetable chose other
// waits there, so it is run once more, as of that time, and all else that it decides is dropped.
func (d *Draft) rehearse() {
	if d.step.Entry.EchoMs == 0 || !slices.ContainsFunc(d.out.Timers, isSet) {
		return
	}
	in := d.in
	in.Now, in.NewID = shard.EarliestTime(&d.step.Entry).In(d.now.Location()), func() string { return "0" }
	d.rehearseAs(&in)
	if in.Late { // The earlier site may have been late too, or on time.
		in.Late = false
		d.rehearseAs(&in)
	}
}

// rehearseAs keeps the shortest wait that it finds for each timer.
func (d *Draft) rehearseAs(in *kind.Input) {
	then, _ := d.outputFor(in) // If it fails, it has set none.
	if in.Late != d.in.Late && d.didMore(&then) {
		then.Timers = nil // Whatever their names, the late step's timers may be for the work that it missed.
	}
	for _, timer := range d.out.Timers {
		if !isSet(timer) {
			continue
		}
		// Where it set no such timer, it may have done the work at once.
		wait := leastEarlierWait
		if earlier := d.counterpart(timer, &then); earlier != nil {
			wait = max(wait, earlier.Due.AsTime().Sub(in.Now))
		}
		if ms := uint64(wait.Milliseconds()); wait < timer.Due.AsTime().Sub(d.now) {
			timer.EarlierWaitMs = min(ms, cmp.Or(timer.EarlierWaitMs, ms))
		}
	}
}

// counterpart finds the timer that a rehearsal set in place of this one, if any. A name may be made from the time or an id,
// so failing that it is the soonest with the same command and a name that only the rehearsal used.
func (d *Draft) counterpart(timer *tesselv1.Timer, then *kind.Output) (soonest *tesselv1.Timer) {
	if same := setUnder(timer.Name, then); same != nil || d.didMore(then) {
		return same
	}
	for _, t := range then.Timers {
		if isSet(t) && t.Command == timer.Command && setUnder(t.Name, &d.out) == nil && (soonest == nil || t.Due.AsTime().Before(soonest.Due.AsTime())) {
			soonest = t
		}
	}
	return soonest
}

// didMore reports whether a rehearsal did work at once that the step may have left to a timer.
func (d *Draft) didMore(then *kind.Output) bool {
	return len(then.Opens) > len(d.out.Opens) || len(then.Messages) > len(d.out.Messages)
}

func setUnder(name string, out *kind.Output) *tesselv1.Timer {
	if i := slices.IndexFunc(out.Timers, func(t *tesselv1.Timer) bool { return isSet(t) && t.Name == name }); i >= 0 {
		return out.Timers[i]
	}
	return nil
}

func (d *Draft) outputFor(in *kind.Input) (_ kind.Output, err error) {
	defer d.calls.leave(d.calls.enter())
	defer rescue(&err)
	var out kind.Output
	if refused := d.view.state.Decide(in, &out); refused != nil {
		return kind.Output{}, refused
	}
	return out, nil
}

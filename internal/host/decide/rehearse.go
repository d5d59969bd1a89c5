package decide

import (
	"bytes"
	"cmp"
	"maps"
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
	atOnce := doesMore(&then, &d.out)
	for _, timer := range d.out.Timers {
		if !isSet(timer) {
			continue
		}
		wait := leastEarlierWait
		if earlier := d.soonestFor(timer, then.Timers); earlier != nil && !atOnce {
			wait = max(wait, earlier.Due.AsTime().Sub(in.Now))
		}
		if ms := uint64(wait.Milliseconds()); wait < timer.Due.AsTime().Sub(d.now) {
			timer.EarlierWaitMs = min(ms, cmp.Or(timer.EarlierWaitMs, ms))
		}
	}
}

// soonestFor returns the first to fire of a rehearsal's timers that may do this one's work, or nil.
// Names and data may be made from the time, so that is any which the step has not set as well.
func (d *Draft) soonestFor(timer *tesselv1.Timer, rehearsed []*tesselv1.Timer) (soonest *tesselv1.Timer) {
	for _, t := range rehearsed {
		isAnother := slices.ContainsFunc(d.out.Timers, func(other *tesselv1.Timer) bool {
			return other != timer && isSet(other) && other.Name == t.Name && other.Command == t.Command && bytes.Equal(other.Data, t.Data)
		})
		if isSet(t) && !isAnother && (soonest == nil || t.Due.AsTime().Before(soonest.Due.AsTime())) {
			soonest = t
		}
	}
	return soonest
}

// doesMore reports whether a rehearsal owed or told anything that the step did not, and so may have left to a timer.
// Payloads may hold the time, so they are not compared.
func doesMore(then, now *kind.Output) bool {
	type deed struct{ to, what string }
	deeds := map[deed]int{}
	count := func(out *kind.Output, by int) {
		for _, open := range out.Opens {
			deeds[deed{what: open.Promise.Action}] += by
		}
		for _, message := range out.Messages {
			deeds[deed{message.To, message.Command}] += by
		}
	}
	count(then, 1)
	count(now, -1)
	return slices.ContainsFunc(slices.Collect(maps.Values(deeds)), func(more int) bool { return more > 0 })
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

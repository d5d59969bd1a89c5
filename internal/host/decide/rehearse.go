package decide

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/shard"
)

// leastEarlierWait makes every chain of echoes end.
const leastEarlierWait = time.Second

// rehearse finds out how long an echo's timers waited at the earlier site. A handler that goes by a timetable chose other
// waits there, so it is run once more, as of that time, and all else that it decides is dropped.
func (d *Draft) rehearse() {
	sets := func(t *tesselv1.Timer) bool { return t.GetDue() != nil }
	if d.step.Entry.EchoMs == 0 || !slices.ContainsFunc(d.out.Timers, sets) {
		return
	}
	in := d.in
	in.Now, in.NewID = shard.EarliestTime(&d.step.Entry).In(d.now.Location()), func() string { return "0" }
	then, _ := d.timersFor(&in) // If it fails, it has set none.
	for _, timer := range d.out.Timers {
		if !sets(timer) {
			continue
		}
		// Where it set no such timer, it may have done the work at once.
		wait := leastEarlierWait
		if i := slices.IndexFunc(then, func(t *tesselv1.Timer) bool { return sets(t) && t.Name == timer.Name }); i >= 0 {
			wait = max(wait, then[i].Due.AsTime().Sub(in.Now))
		}
		if wait < timer.Due.AsTime().Sub(d.now) {
			timer.EarlierWaitMs = uint64(wait.Milliseconds())
		}
	}
}

func (d *Draft) timersFor(in *kind.Input) (_ []*tesselv1.Timer, err error) {
	defer d.calls.leave(d.calls.enter())
	defer rescue(&err)
	var out kind.Output
	if refused := d.view.state.Decide(in, &out); refused != nil {
		return nil, refused
	}
	return out.Timers, nil
}

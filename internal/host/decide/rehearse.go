package decide

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard"
)

// leastEarlierWait makes every chain of echoes end.
const leastEarlierWait = time.Second

// handDowns is for how many steps after a divergence any wait may be one that an earlier step chose.
const handDowns = 3

func isSet(t *tesselv1.Timer) bool { return t.GetDue() != nil }

// rehearse finds out how long an echo's timers waited at the earlier site. A handler that goes by a timetable chose other
// waits there, so it is run once more, as of that time. It may also leave the waiting to a later step, which is told so.
func (d *Draft) rehearse() {
	if d.step.Entry.EchoMs == 0 || len(d.out.Timers)+len(d.out.Messages)+len(d.out.Opens) == 0 {
		return
	}
	in := d.in
	in.Now = shard.EarliestTime(&d.step.Entry).In(d.now.Location())
	d.diverged = max(d.diverged, divergenceOf(cmp.Or(d.in.Settled, d.in.Overdue)))
	rehearsals := []kind.Output{d.rehearseAs(&in)}
	if in.Late { // The earlier site may have been late too, or on time.
		in.Late = false
		rehearsals = append(rehearsals, d.rehearseAs(&in))
	}
	d.markDiverged(rehearsals)
}

// rehearseAs keeps the shortest wait that it finds for each timer, and returns what the handler decided.
func (d *Draft) rehearseAs(in *kind.Input) kind.Output {
	opens := d.out.Opens
	in.NewID = func() (id string) { // The step's own, since payloads may hold them.
		if len(opens) == 0 {
			return "0"
		}
		id, opens = opens[0].ID, opens[1:]
		return id
	}
	then, _ := d.outputFor(in) // If it fails, it has set none.
	atOnce := doesMore(&then, &d.out)
	for _, timer := range d.out.Timers {
		if !isSet(timer) {
			continue
		}
		wait := leastEarlierWait
		if earlier := d.soonestFor(timer, then.Timers); earlier != nil && !atOnce && !d.mayBeHandedDown(timer, earlier) {
			wait = max(wait, earlier.Due.AsTime().Sub(in.Now))
		}
		if ms := uint64(wait.Milliseconds()); wait < timer.Due.AsTime().Sub(d.now) {
			timer.EarlierWaitMs = min(ms, cmp.Or(timer.EarlierWaitMs, ms))
		}
	}
	return then
}

// divergenceOf is the count on a commitment, which may be nil. A harmless action has run again, so its answer diverges too.
func divergenceOf(c *tesselv1.Commitment) uint32 {
	if c.GetEchoMs() > 0 && c.Promise.GetRepeat() == tesselv1.Repeat_HARMLESS && len(c.Settlement.GetData()) > 0 {
		return max(c.Promise.Diverged, 1)
	}
	return c.GetPromise().GetDiverged()
}

// mayBeHandedDown reports whether an earlier echo may have chosen a timer's time, so that its rehearsal says nothing.
// Rounds go on for ever, and their echo must end. So after a few steps,
// a wait counts if it goes by the handler's own clock, or if it is the next round of the timer that fired.
func (d *Draft) mayBeHandedDown(timer, rehearsed *tesselv1.Timer) bool {
	isRound := d.fired.GetCommand() == timer.Command || !equal(timer.Due, rehearsed.Due)
	return d.diverged > 0 && (d.diverged <= handDowns || !isRound)
}

func sameButForWaits(then, now *kind.Output) bool {
	return slices.EqualFunc(then.Events, now.Events, equal) && slices.EqualFunc(then.Messages, now.Messages, equal) &&
		slices.EqualFunc(then.Opens, now.Opens, func(a, b kind.Open) bool { return equal(a.Promise, b.Promise) }) &&
		slices.EqualFunc(then.Timers, now.Timers, sameWork)
}

func equal[M proto.Message](a, b M) bool { return proto.Equal(a, b) }

func sameWork(a, b *tesselv1.Timer) bool {
	return a.Name == b.Name && a.Command == b.Command && bytes.Equal(a.Data, b.Data)
}

// markDiverged counts one more step on all that the handler hands on. A message that itself differs starts the count again.
func (d *Draft) markDiverged(rehearsals []kind.Output) {
	out := &d.out
	if d.diverged == 0 && !slices.ContainsFunc(rehearsals, func(then kind.Output) bool { return !sameButForWaits(&then, out) }) {
		return
	}
	count := min(d.diverged, handDowns) + 1
	toldOtherwise := slices.ContainsFunc(rehearsals, func(then kind.Output) bool { return !slices.EqualFunc(then.Messages, out.Messages, equal) })
	for _, message := range out.Messages {
		if message.Diverged = count; toldOtherwise {
			message.Diverged = 1
		}
	}
	d.diverged = max(d.diverged, 1) // For the step's later handlers.
	for _, timer := range out.Timers {
		if isSet(timer) {
			timer.Diverged = count
		}
	}
	for _, open := range out.Opens {
		open.Promise.Diverged = count
	}
}

// soonestFor returns the first to fire of a rehearsal's timers that may do this one's work, or nil.
// Names and data may be made from the time, so that is any which the step has not set as well.
func (d *Draft) soonestFor(timer *tesselv1.Timer, rehearsed []*tesselv1.Timer) (soonest *tesselv1.Timer) {
	for _, t := range rehearsed {
		isAnother := slices.ContainsFunc(d.out.Timers, func(other *tesselv1.Timer) bool {
			return other != timer && isSet(other) && sameWork(other, t)
		})
		if isSet(t) && !isAnother && (soonest == nil || t.Due.AsTime().Before(soonest.Due.AsTime())) {
			soonest = t
		}
	}
	return soonest
}

// doesMore reports whether a rehearsal owed or told anything that the step did not, and so may have left to a timer.
// Payloads and receivers' names may hold the time, so they are not compared.
func doesMore(then, now *kind.Output) bool {
	type deed struct{ kind, what string }
	deeds := map[deed]int{}
	count := func(out *kind.Output, by int) {
		for _, open := range out.Opens {
			deeds[deed{what: open.Promise.Action}] += by
		}
		for _, message := range out.Messages {
			to, _ := subject.Parse(message.To)
			deeds[deed{to.Kind, message.Command}] += by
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

package decide

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

const (
	// decisionBytes is the part of an entry that handlers may fill. The rest is
	// for its header, a refusal and one settlement.
	decisionBytes = limits.EntryBytes - 32<<10
	// fieldBytes covers a field's tag and length.
	fieldBytes = 8
	// changeBytes covers the changes that the runtime makes for one open or cancel.
	changeBytes = 192
)

// admit checks a decision against the shard's rules and limits. A step that the
// shard refused would take every later step in flight down with it.
func (d *Draft) admit(out *kind.Output) *tesselv1.Refusal {
	if err := d.checkForm(out); err != nil {
		return refusal.New(refusal.HandlerFailed, "%v", err)
	}
	bytes := d.bytes + size(out)
	if bytes > decisionBytes {
		return refusal.New(refusal.TooLarge, "the step has about %d bytes; the limit is %d", bytes, decisionBytes)
	}
	if refused := cmp.Or(d.checkTimers(out.Timers), d.checkTerms(out.Opens), d.checkKeys(out.Opens), d.checkOpens(out.Opens), d.checkRetirement(out), d.checkTimeKnown(out), d.checkLabels(out)); refused != nil {
		return refused
	}
	claims := slices.ContainsFunc(out.Opens, func(o kind.Open) bool { return o.Promise.Key != "" })
	if (claims || len(out.Messages) > 0) && d.host.OutboxFull() {
		return refusal.New(refusal.Overloaded, "%s has too many messages that are not yet delivered", d.view.subject)
	}
	d.bytes = bytes
	return nil
}

func size(out *kind.Output) int {
	bytes := len(out.Reply) + len(out.Cancels)*changeBytes
	for _, event := range out.Events {
		bytes += event.SizeVT() + fieldBytes
	}
	for _, message := range out.Messages {
		bytes += message.SizeVT() + fieldBytes
	}
	for _, timer := range out.Timers {
		bytes += timer.SizeVT() + fieldBytes
	}
	for _, label := range out.Labels {
		bytes += label.SizeVT() + fieldBytes
	}
	bytes += out.Due.SizeVT()
	for _, open := range out.Opens {
		bytes += open.Promise.SizeVT() + changeBytes
	}
	return bytes
}

func (d *Draft) checkForm(out *kind.Output) (err error) {
	for _, event := range out.Events {
		err = cmp.Or(err, subject.CheckName("event type", event.GetType()))
	}
	for _, message := range out.Messages {
		err = cmp.Or(err, checkMessage(message))
	}
	for _, timer := range out.Timers {
		err = cmp.Or(err, checkTimer(timer))
	}
	for _, open := range out.Opens {
		err = cmp.Or(err, d.checkOpen(open))
	}
	return err
}

func checkMessage(message *tesselv1.Message) error {
	if _, err := subject.Parse(message.GetTo()); err != nil {
		return err
	}
	if len(message.Data) > limits.RequestBytes {
		return fmt.Errorf("a message has %d bytes; the limit is %d", len(message.Data), limits.RequestBytes)
	}
	if message.Answer != nil {
		return checkAnswer(message.Answer)
	}
	return subject.CheckName("command", message.Command)
}

func checkTimer(timer *tesselv1.Timer) error {
	if err := subject.CheckName("timer name", timer.GetName()); err != nil || timer.Due == nil {
		return err
	}
	return cmp.Or(timer.Due.CheckValid(), subject.CheckName("command", timer.Command))
}

func (d *Draft) checkOpen(open kind.Open) error {
	if open.Promise == nil || open.ID == "" || d.view.owed.get(open.ID) != nil {
		return errors.New("a commitment needs a promise and a new id")
	}
	err := subject.CheckName("action", open.Promise.Action)
	if open.Promise.Key != "" {
		err = cmp.Or(err, subject.CheckName("key", open.Promise.Key))
	}
	if open.Promise.Destination != "" {
		err = cmp.Or(err, subject.CheckName("destination", open.Promise.Destination))
	}
	if open.Promise.Deadline != nil {
		err = cmp.Or(err, open.Promise.Deadline.CheckValid())
	}
	return err
}

func (d *Draft) checkTimers(timers []*tesselv1.Timer) *tesselv1.Refusal {
	if len(timers) == 0 {
		return nil
	}
	for _, timer := range timers {
		if len(timer.Data) > limits.RequestBytes { // The shard checks it even if the step replaces it.
			return refusal.New(refusal.TooLarge, "timer %q has %d bytes; the limit is %d", timer.Name, len(timer.Data), limits.RequestBytes)
		}
	}
	set, questions := d.timersAfter(timers)
	if set.count > limits.Timers || set.bytes > limits.TimerBytes {
		return refusal.New(refusal.TooLarge, "the step leaves %d timers of %d bytes; the limits are %d and %d",
			set.count, set.bytes, limits.Timers, limits.TimerBytes)
	}
	return d.checkQuestionRoom(questions)
}

// timersAfter counts those that are set once some more are set or cancelled, and the questions' apart.
func (d *Draft) timersAfter(timers []*tesselv1.Timer) (set, questions amount) {
	last := make(map[string]*tesselv1.Timer, len(timers))
	for _, timer := range timers {
		last[timer.Name] = timer
	}
	after := d.view.timerCounts
	for name, timer := range last {
		if old := d.view.timers[name]; old != nil {
			after.add(old.Timer, -1)
		}
		if timer.Due != nil {
			after.add(timer, 1)
		}
	}
	return after.plain, after.questions
}

func (d *Draft) checkKeys(opens []kind.Open) (refused *tesselv1.Refusal) {
	for _, open := range opens {
		if refused == nil && (open.Promise.Key != "" || open.Promise.LooksUp != "") {
			refused = d.host.AdmitKey(open)
		}
	}
	return refused
}

func (d *Draft) checkOpens(opens []kind.Open) *tesselv1.Refusal {
	count, bytes := d.view.owed.count+len(opens), d.view.owed.bytes
	for _, open := range opens {
		bytes += open.Promise.SizeVT()
	}
	if len(opens) == 0 || count <= limits.Unsettled && bytes <= limits.UnsettledBytes {
		return nil
	}
	const reason = "the step leaves %d unsettled commitments of %d bytes; the limits are %d and %d"
	// It can be tried again once some have settled.
	if len(opens) <= limits.Unsettled {
		return refusal.New(refusal.Overloaded, reason, count, bytes, limits.Unsettled, limits.UnsettledBytes)
	}
	return refusal.New(refusal.TooLarge, reason, count, bytes, limits.Unsettled, limits.UnsettledBytes)
}

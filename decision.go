package tessel

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Decision gathers what a handler decides. It is valid until the handler
// returns. A mistake in using it, such as recording another kind's event, drops
// the whole decision with the code handler_failed.
type Decision struct {
	kind    string
	in      *kind.Input
	out     *kind.Output
	mistake error
}

// Subject is the id of the subject that is deciding: site/kind/name.
func (d *Decision) Subject() string { return d.in.Subject }

// Site is the first part of the subject's id.
func (d *Decision) Site() string {
	site, _, _ := strings.Cut(d.in.Subject, "/")
	return site
}

// Name is the last part of the subject's id.
func (d *Decision) Name() string { return d.in.Subject[len(d.Site())+len(d.kind)+len("//"):] }

// Position is that of the last entry in the journal before this step.
func (d *Decision) Position() uint64 { return d.in.Position }

// Now is the site's wall time. On a tractor it is that one's own, kept within what it knows of the site's. It may jump.
func (d *Decision) Now() time.Time { return d.in.Now }

// From is the id of the subject that sent the command, or empty if none did.
func (d *Decision) From() string { return d.in.From }

// Timer is the name of the timer that sent the command, or empty if none did.
func (d *Decision) Timer() string { return d.in.Timer }

// Late reports whether that timer fired well after it was due.
func (d *Decision) Late() bool { return d.in.Late }

// Cancel asks to cancel the commitment whose id [ActionType.Owe] returned. An action that has
// started runs on, though accepted work is told to stop if its [Performer] has a Stop. Either way, the outcome handler hears how it ended.
func (d *Decision) Cancel(commitment string) { d.out.Cancels = append(d.out.Cancels, commitment) }

// CancelTimer removes the timer of that name, if there is one.
func (d *Decision) CancelTimer(timer string) { d.setTimer(&tesselv1.Timer{Name: timer}) }

// Retire makes this step the subject's last. Its journal stays readable, and its messages are still delivered.
// Later requests are refused as retired, later messages are parked unless the kind [DropsLateMessages], and the name is never used again.
//
// The whole decision fails as wrong_state if it leaves a commitment unsettled, a timer set or a question open, if the
// subject has earlier work parked, or if it runs on a tractor.
func (d *Decision) Retire() { d.out.Retire = true }

func (d *Decision) setTimer(timer *tesselv1.Timer) {
	if d.check(subject.CheckName("a timer's name", timer.Name)) {
		d.check(d.out.SetTimer(timer))
	}
}

// check remembers the first mistake, and reports whether err is nil.
func (d *Decision) check(err error) bool {
	if d.mistake == nil {
		d.mistake = err
	}
	return err == nil
}

// encodeOwn encodes a value that only subjects of its own kind may use.
func encodeOwn[T any](d *Decision, s *schema[T], value T) ([]byte, bool) {
	if s.kind != d.kind {
		return nil, d.check(fmt.Errorf("%s belongs to kind %q, not %q", s, s.kind, d.kind))
	}
	data, err := s.write(value)
	return data, d.check(err)
}

// Refuse returns the error by which a handler refuses a request for good.
// Callers branch on the code. It must not be empty, nor one of the runtime's
// retryable codes. Any other error from a handler has the code handler_failed.
func Refuse(code, format string, args ...any) error {
	refused := refusal.New(refusal.Code(code), format, args...)
	if err := subject.CheckName("a refusal's code", code); err != nil {
		return fmt.Errorf("%w: %s", err, refused.Reason)
	}
	return refused
}

// RefusalCode returns the code of the [Refusal] in err, or "" if it holds none.
func RefusalCode(err error) string {
	refused, _ := errors.AsType[*Refusal](err)
	return refused.GetCode()
}

// finalRefusal turns a handler's error into a refusal that nobody will retry.
func finalRefusal(err error) *Refusal {
	refused, ok := errors.AsType[*Refusal](err)
	if !ok || refused.GetCode() == "" {
		return refusal.New(refusal.HandlerFailed, "%v", err)
	}
	return kind.FinalRefusal(refused)
}

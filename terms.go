package tessel

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// After has the action start only once another commitment is fulfilled. If that is cancelled, so is this one. The id must be
// that of an unsettled commitment of the same subject, perhaps from the same decision. An empty one means none.
func After(commitment string) OweOption {
	return func(p *tesselv1.Promise) error {
		p.After = commitment
		return nil
	}
}

// NotBefore has the action start no sooner than a time, by the site's clock. The zero time means none.
func NotBefore(earliest time.Time) OweOption {
	return func(p *tesselv1.Promise) error { return setTime(&p.EarliestStart, earliest) }
}

// NotAfter has the action start before a time, by the site's clock, or never. The commitment
// is then cancelled, with [Outcome.Expired], unless it may have started. The zero time means none.
func NotAfter(latest time.Time) OweOption {
	return func(p *tesselv1.Promise) error { return setTime(&p.LatestStart, latest) }
}

func setTime(field **timestamppb.Timestamp, to time.Time) error {
	if to.IsZero() {
		return nil
	}
	*field = timestamppb.New(to)
	return (*field).CheckValid()
}

func timeOf(field *timestamppb.Timestamp) time.Time {
	if field == nil {
		return time.Time{}
	}
	return field.AsTime()
}

// StartsOffline declares that a tractor starts the action as soon as its step is on the tractor's own disk, with no link and no lease.
// It is for an action such as a halt, which is safe to repeat, and safe even after the subject was taken over.
// It implies [ActionType.OnBoard] and [ActionType.Harmless], and its commitments take no [Key].
func (a *ActionType[S, A]) StartsOffline() *ActionType[S, A] {
	a.OnBoard().startsOffline = true
	return a.Harmless()
}

package decide

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// termCounts spares the subjects whose commitments have no terms a search for those that do.
type termCounts struct{ followers, timed, undated int32 }

func (t *termCounts) add(p *tesselv1.Promise, count int32) {
	if p.GetAfter() != "" {
		t.followers += count
	}
	if commitment.Timed(p) {
		t.timed += count
	}
	if p.GetUndated() != nil {
		t.undated += count
	}
}

// Timed reports whether an unsettled commitment has an earliest or a latest start.
func (v *View) Timed() bool { return v.owed.terms.timed > 0 }

// OwesAtLeast reports whether so many unsettled commitments match.
func (v *View) OwesAtLeast(count int, match func(*tesselv1.Commitment) bool) bool {
	return len(v.oldest(count, match)) == count
}

func (d *Draft) checkTerms(opens []kind.Open) *tesselv1.Refusal {
	followers := 0
	for i, open := range opens {
		p := open.Promise
		if !commitment.HasTerms(p) {
			continue
		}
		if wrong := commitment.CheckTerms(p); wrong != "" {
			return refusal.New(refusal.HandlerFailed, "%s", wrong)
		}
		if p.After == "" {
			continue
		}
		if followers++; followers > limits.Followers {
			return refusal.New(refusal.TooLarge, "the step opens over %d commitments that follow others", limits.Followers)
		}
		if d.view.owed.get(p.After) == nil && !slices.ContainsFunc(opens[:i], func(o kind.Open) bool { return o.ID == p.After }) {
			return refusal.New(refusal.WrongState, "a commitment can follow only an unsettled one of its own subject, which %.100q is not", p.After)
		}
	}
	if all := followers + int(d.view.owed.terms.followers); followers > 0 && all > limits.Followers {
		return refusal.New(refusal.Overloaded, "the step leaves %d unsettled commitments that follow others; the limit is %d", all, limits.Followers)
	}
	return nil
}

// checkTimeKnown keeps a request from setting times that could all pass at the next link.
// Any other input was there before the tractor stopped, or follows from one, and may be what halts it.
func (d *Draft) checkTimeKnown(out *kind.Output) *tesselv1.Refusal {
	if d.undated == nil {
		return nil
	}
	namesTime := slices.ContainsFunc(out.Timers, func(t *tesselv1.Timer) bool { return t.Due != nil }) ||
		slices.ContainsFunc(out.Opens, func(o kind.Open) bool { return o.Promise.Deadline != nil || commitment.Timed(o.Promise) })
	halts := slices.ContainsFunc(out.Opens, func(o kind.Open) bool { return o.Promise.StartsOffline })
	if !namesTime || halts || !d.decidesRequest() || d.step.Entry.Takes != 0 {
		return nil
	}
	return ErrTimeInDoubt
}

// ErrTimeInDoubt is that refusal. The request has left no trace.
var ErrTimeInDoubt = refusal.New(refusal.Unavailable, "this tractor cannot tell how long it was off, so until it has a link no request can set a timer or a time")

// tellFollowers comes as a commitment is settled. It then leaves the view, so those that await it must keep how it ended.
func (d *Draft) tellFollowers(prior *tesselv1.Commitment) {
	if d.view.owed.terms.followers == 0 {
		return
	}
	for _, c := range d.view.Owed(func(c *tesselv1.Commitment) bool { return c.Promise.GetAfter() == prior.Id }) {
		d.bytes += changeBytes
		d.take(commitment.OnPrior(c, prior.State))
	}
}

// Expire calls off a commitment whose latest start has come.
func (d *Draft) Expire(c *tesselv1.Commitment) {
	d.take(commitment.CallOff(c, tesselv1.Term_LATEST_START))
}

// Disown puts in doubt a release of the tractor's earlier run.
func (d *Draft) Disown(c *tesselv1.Commitment) {
	d.take(commitment.Doubt(c.Id, "its tractor has started again"))
}

// GiveUp settles a commitment that is commitment.Forlorn.
func (d *Draft) GiveUp(c *tesselv1.Commitment) { d.take(commitment.GiveUp(c, d.host.Self().Name)) }

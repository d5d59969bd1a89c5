package actor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Address implements decide.Host.
func (a *Subject) Address(promise *tesselv1.Promise, change *commitment.Change) {
	action, format := a.Kind.Actions[promise.Action], a.Format()
	if action == nil {
		return
	}
	system := &action.System
	if promise.Repeat != tesselv1.Repeat_HARMLESS {
		change.SentTo = system.SentTo(format, a.onBoard())
	}
	if format < commitment.NamesSystems {
		return
	}
	change.System = system.Name
	if promise.Repeat == tesselv1.Repeat_DEDUPLICATED {
		change.FirstCallUnixMs, _ = env.BoundsOf(a.shard.Clock).UnixMilli()
	}
}

// whyNoRepeat says why the outside system might carry out a repeat, or returns "".
func (a *Subject) whyNoRepeat(c *tesselv1.Commitment, action *kinds.Action) string {
	// Whatever a performer calls, it is the same for as long as its process lives.
	if why := a.shard.Calls.Elsewhere(c, &action.System); why != "" && (why != calls.UnknownSystem || c.Release == nil || c.Release.Run != a.run) {
		return why
	}
	return a.shard.Calls.Forgotten(c, &action.System)
}

// weighCheck takes no other system's word that a call never ran. That it was done holds from anyone who was asked, since no two calls share a key.
func (a *Subject) weighCheck(c *tesselv1.Commitment, action *kinds.Action, result kind.Result) *kind.Result {
	if result.Ending != kind.Failed {
		return &result
	}
	why := a.whyNoRepeat(c, action)
	if why == calls.UnknownAge && action.System.Window == 0 {
		why = "" // The action no longer relies on a memory that ends.
	}
	if why == "" && calls.CheckedElsewhere(c, &action.System) {
		why = calls.OtherAddress
	}
	if why != "" {
		return &kind.Result{Reason: "the key is closed, which proves nothing: " + why}
	}
	return &result
}

// noteWithheld has a commitment that no check will end say why it is not repeated.
func (a *Subject) noteWithheld(c *tesselv1.Commitment, action *kinds.Action) {
	if !commitment.MayRepeat(c) {
		return
	}
	why := a.whyNoRepeat(c, action)
	if why == calls.UnknownAge && c.FirstCallUnixMs != 0 {
		a.lookAgainIn(calls.Recheck) // The bounds of the time may narrow.
	}
	if failure := executor.Reason(kind.Result{Reason: "it is not repeated: " + why}); why != "" && failure != c.LastFailure && failure != a.retries[c.Id].withheld {
		r := a.retries[c.Id]
		r.withheld = failure
		a.setRetry(c.Id, r)
		a.noteSetback(c.Id, setback{failure: failure})
	}
}

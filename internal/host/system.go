package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A system that never saw a key, or has forgotten it, calls it closed and carries a repeat out. So a release records
// which system it calls and when, and only that one, while it remembers, may close the key or be sent a repeat.

// Why a commitment stays in doubt.
const (
	unknownSystem = "nothing says which system the call went to; give its performer a System or an Address, so that later calls record that"
	otherAddress  = "the call went to another system or address, or had another check_url or none; if a target's system is the same, name its url of that time in moved_from"
	unknownAge    = "it is not known how long ago the key was first sent, so the outside system may have forgotten it"
	pastWindow    = "half of the time for which the outside system remembers a key has passed since the first call"
)

// Address implements decide.Host.
func (a *incarnation) Address(promise *tesselv1.Promise, change *commitment.Change) {
	action, format := a.kind.Actions[promise.Action], a.Format()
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
		change.FirstCallUnixMs, _ = env.BoundsOf(a.table.Clock).UnixMilli()
	}
}

// elsewhere says why a system may not be the one that has a commitment's key, or returns "".
func (h *Host) elsewhere(c *tesselv1.Commitment, system *kind.System) string {
	switch sent := uint32(c.SentTo); {
	case c.Promise.Repeat == tesselv1.Repeat_HARMLESS, c.System != "" && c.System == system.Name:
		return ""
	case c.System != "" && system.Name == "":
		return fmt.Sprintf("the call went to the system %q, and this host names none", c.System)
	case c.System != "":
		return kinds.RivalOf(c, system)
	case c.SentTo == 0 && h.Format() >= commitment.NamesSystems:
		return unknownSystem
	case system.AnotherNamedAt6(c.SentTo):
		return otherAddress
	case c.SentTo == 0, system.NamedAt6(c.SentTo), system.Call.Has(sent), system.Former.Had(sent):
		return ""
	default:
		return otherAddress
	}
}

// whyNoRepeat says why the outside system might carry out a repeat, or returns "".
func (a *incarnation) whyNoRepeat(c *tesselv1.Commitment, action *kinds.Action) string {
	h := a.table.host
	// Whatever a performer calls, it is the same for as long as its process lives.
	if why := h.elsewhere(c, &action.System); why != "" && (why != unknownSystem || c.Release == nil || c.Release.Run != a.run) {
		return why
	}
	return h.forgotten(c, &action.System)
}

// forgotten leaves half of a window for a call's way there, and for clocks that differ.
func (h *Host) forgotten(c *tesselv1.Commitment, system *kind.System) string {
	if c.Promise.Repeat != tesselv1.Repeat_DEDUPLICATED || c.FirstCallUnixMs == 0 && h.Format() < commitment.NamesSystems {
		return ""
	}
	first, now := time.UnixMilli(c.FirstCallUnixMs), env.BoundsOf(h.Clock)
	switch end := first.Add(system.Window / 2); {
	case c.FirstCallUnixMs == 0, system.Window == 0:
		return unknownAge
	case now.Earliest.After(end):
		return pastWindow
	case now.Latest.After(end), now.Latest.Before(first):
		return unknownAge
	default:
		return ""
	}
}

// lateRepeat is nil unless the attempt is a repeat that the outside system might now take for new.
func (at *attempt) lateRepeat() error {
	if at.commitment.Repeats == 0 {
		return nil
	}
	if why := at.table.host.forgotten(at.commitment, &at.action.System); why != "" {
		at.lapsed.Store(true)
		return errors.New(why)
	}
	return nil
}

// checkedElsewhere takes it that a system which has moved has taken its check along.
func checkedElsewhere(c *tesselv1.Commitment, system *kind.System) bool {
	sent, check := uint32(c.SentTo), uint32(c.SentTo>>32)
	byAddress := c.System == "" && sent != 0 && !system.NamedAt6(c.SentTo) && system.Check != kind.Address{}
	return byAddress && !system.Former.Had(sent) && !system.Check.Has(check) && !system.Former.Had(check)
}

// weighCheck takes no other system's word that a call never ran. That it was done holds from anyone who was asked, since no two calls share a key.
func (a *incarnation) weighCheck(c *tesselv1.Commitment, action *kinds.Action, result kind.Result) *kind.Result {
	if result.Ending != kind.Failed {
		return &result
	}
	why := a.whyNoRepeat(c, action)
	if why == unknownAge && action.System.Window == 0 {
		why = "" // The action no longer relies on a memory that ends.
	}
	if why == "" && checkedElsewhere(c, &action.System) {
		why = otherAddress
	}
	if why != "" {
		return &kind.Result{Reason: "the key is closed, which proves nothing: " + why}
	}
	return &result
}

// noteWithheld has a commitment that no check will end say why it is not repeated.
func (a *incarnation) noteWithheld(c *tesselv1.Commitment, action *kinds.Action) {
	if !commitment.MayRepeat(c) {
		return
	}
	why := a.whyNoRepeat(c, action)
	if why == unknownAge && c.FirstCallUnixMs != 0 {
		a.lookAgainIn(recheck) // The bounds of the time may narrow.
	}
	if failure := executor.Reason(kind.Result{Reason: "it is not repeated: " + why}); why != "" && failure != c.LastFailure && failure != a.retries[c.Id].withheld {
		r := a.retries[c.Id]
		r.withheld = failure
		a.setRetry(c.Id, r)
		a.noteSetback(c.Id, setback{failure: failure})
	}
}

package calls

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A system that never saw a key, or has forgotten it, calls it closed and carries a repeat out. So a release records
// which system it calls and when, and only that one, while it remembers, may close the key or be sent a repeat.

// Why a commitment stays in doubt.
const (
	UnknownSystem = "nothing says which system the call went to; give its performer a System or an Address, so that later calls record that"
	OtherAddress  = "the call went to another system or address, or had another check_url or none; if a target's system is the same, name its url of that time in moved_from"
	UnknownAge    = "it is not known how long ago the key was first sent, so the outside system may have forgotten it"
	pastWindow    = "half of the time for which the outside system remembers a key has passed since the first call"
)

// Elsewhere says why a system may not be the one that has a commitment's key, or returns "".
func (s *Shard) Elsewhere(c *tesselv1.Commitment, system *kind.System) string {
	switch sent := uint32(c.SentTo); {
	case c.Promise.Repeat == tesselv1.Repeat_HARMLESS, c.System != "" && c.System == system.Name:
		return ""
	case c.System != "" && system.Name == "":
		return fmt.Sprintf("the call went to the system %q, and this host names none", c.System)
	case c.System != "":
		return kinds.RivalOf(c, system)
	case c.SentTo == 0 && s.Format() >= commitment.NamesSystems:
		return UnknownSystem
	case system.AnotherNamedAt6(c.SentTo):
		return OtherAddress
	case c.SentTo == 0, system.NamedAt6(c.SentTo), system.Call.Has(sent), system.Former.Had(sent):
		return ""
	default:
		return OtherAddress
	}
}

// Forgotten leaves half of a window for a call's way there, and for clocks that differ.
func (s *Shard) Forgotten(c *tesselv1.Commitment, system *kind.System) string {
	if c.Promise.Repeat != tesselv1.Repeat_DEDUPLICATED || c.FirstCallUnixMs == 0 && s.Format() < commitment.NamesSystems {
		return ""
	}
	first, now := time.UnixMilli(c.FirstCallUnixMs), env.BoundsOf(s.Clock)
	switch end := first.Add(system.Window / 2); {
	case c.FirstCallUnixMs == 0, system.Window == 0:
		return UnknownAge
	case now.Earliest.After(end):
		return pastWindow
	case now.Latest.After(end), now.Latest.Before(first):
		return UnknownAge
	default:
		return ""
	}
}

// lateRepeat is nil unless the attempt is a repeat that the outside system might now take for new.
func (at *Call) lateRepeat() error {
	if at.Commitment.Repeats == 0 {
		return nil
	}
	if why := at.Shard.Forgotten(at.Commitment, &at.Action.System); why != "" {
		at.lapsed.Store(true)
		return errors.New(why)
	}
	return nil
}

// CheckedElsewhere takes it that a system which has moved has taken its check along.
func CheckedElsewhere(c *tesselv1.Commitment, system *kind.System) bool {
	sent, check := uint32(c.SentTo), uint32(c.SentTo>>32)
	byAddress := c.System == "" && sent != 0 && !system.NamedAt6(c.SentTo) && system.Check != kind.Address{}
	return byAddress && !system.Former.Had(sent) && !system.Check.Has(check) && !system.Former.Had(check)
}

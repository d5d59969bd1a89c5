package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// withRuling adds to a commitment, as it is shown, the ruling on it that waits in the inbox.
func (v *view) withRuling(h *head, c *tesselv1.Commitment) *tesselv1.Commitment {
	if c.State.Settled() {
		return c
	}
	if ruling := v.waiting(h, aboutRuling(c.Id)).GetRuling(); ruling != nil {
		c = shallowCopy(c)
		c.PendingRuling = ruling.Settlement
	}
	return c
}

// CheckFirstRuling refuses a ruling on a commitment that has another, applied or pending. A repeat passes.
func CheckFirstRuling(c *tesselv1.Commitment, ruling *tesselv1.Settlement) *tesselv1.Refusal {
	first := c.PendingRuling
	if c.Settlement.GetBasis() == tesselv1.Basis_RULING {
		first = c.Settlement
	}
	if first == nil || first.State == ruling.State && first.By == ruling.By && first.Reason == ruling.Reason {
		return nil
	}
	return wrongState("%s has ruled commitment %s %s already: %s", first.By, c.Id, first.State, first.Reason)
}

// judgeRuling says whether a ruling is new.
func (m *Machine) judgeRuling(h *head, row *pb.CommitmentRow, posted *tesselv1.Ruling) (bool, *tesselv1.Refusal) {
	c, ruling := m.withRuling(h, shown(row)), posted.Settlement
	second := CheckFirstRuling(c, ruling)
	switch {
	case !m.firstRules && (second != nil || c.PendingRuling != nil):
		return false, second
	case c.Settlement.GetBasis() == tesselv1.Basis_RULING && c.State == ruling.State:
		return false, nil
	case c.State != tesselv1.CommitmentState_IN_DOUBT:
		return false, wrongState("commitment %s is %s, and only one in doubt can be ruled on", c.Id, c.State)
	case posted.IdempotencyKey != "" && posted.IdempotencyKey != c.IdempotencyKey:
		return false, wrongState("commitment %s is in doubt under the key %q, and the ruling is on another", c.Id, c.IdempotencyKey)
	case c.PendingRuling != nil && c.PendingRuling.State != ruling.State:
		return false, second
	default:
		return true, nil
	}
}

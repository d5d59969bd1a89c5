package kind

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// FinalRefusal turns a handler's refusal into one that nobody will retry, or take for its subject's end.
func FinalRefusal(refused *tesselv1.Refusal) *tesselv1.Refusal {
	if refused.Retryable() || refusal.Is(refused, refusal.Retired) {
		return refusal.New(refusal.HandlerFailed, "a handler may not use the runtime's code %q: %s", refused.Code, refused.Reason)
	}
	return refused
}

// Expired reports whether a commitment was cancelled because its latest start came.
func Expired(c *tesselv1.Commitment) bool {
	return c.Settlement.GetBasis() == tesselv1.Basis_UNSTARTED && c.Unmet == tesselv1.Term_LATEST_START
}

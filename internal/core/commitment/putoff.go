package commitment

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// RetriesOnBoard is the first format in which a tractor may run a handler again unasked.
const RetriesOnBoard = 6

// HandlerIsPutOff reports whether a commitment's handler has yet to run, for a cause that can pass. c may be nil.
func HandlerIsPutOff(c *tesselv1.Commitment) bool {
	if c.GetHandlerFailures() == 0 {
		return false
	}
	code, _, _ := strings.Cut(c.HandlerFailure, ":")
	return c.OverduePutOff || refusal.New(refusal.Code(code), "").Retryable()
}

// OnPutOff is OnRetry for a tractor that no such call can reach.
func OnPutOff(c *tesselv1.Commitment) *Change {
	return OnRetry(c, &tesselv1.HandlerRetry{Commitment: c.Id, Failures: c.HandlerFailures})
}

package builtin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func (c *caller) CanStop() bool { return c.target.StopURL != "" }

// Stop takes few statuses for a refusal, which ends the tries. A proxy gives most others.
func (c *caller) Stop(ctx context.Context, owed *tesselv1.Commitment) kind.Result {
	request := c.request(owed, nil)
	answer, _, err := c.stops.Post(ctx, &request)
	if err = cmp.Or(err, c.stops.Stranger(answer)); err != nil {
		return kind.Result{Reason: refusal.Clip(err.Error())}
	}
	result := kind.Result{Reason: answer.String(), RetryAfter: answer.RetryAfter()}
	switch {
	case answer.Ending() == kind.Done:
		result.Ending = kind.Done
	case answer.Status == http.StatusGone, answer.Status == http.StatusUnprocessableEntity:
		if result.Ending = kind.Failed; len(answer.Body) > 0 {
			result.Reason = fmt.Sprintf("%s: %.200q", answer, answer.Body)
		}
	}
	return result
}

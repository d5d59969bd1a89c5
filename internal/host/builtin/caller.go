package builtin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const defaultTimeout = 30 * time.Second

// Target is an outside system that the operator lets commitments call.
type Target struct {
	// URL is sent each commitment's body, by POST.
	URL string
	// MovedFrom, if set, is a URL that the same system had before.
	MovedFrom string
	// Counts makes the target a Counter, and the rest but Repeat and the bounds on calls is then ignored.
	Counts bool
	// CheckURL, if set, is asked about commitments in doubt.
	CheckURL string
	// Timeout bounds a call or a check, connecting included. 0 means 30 seconds.
	Timeout time.Duration
	// ReportWithin is as in kind.Hosted. With it, a 202 awaits a report.
	ReportWithin time.Duration
	// AcceptedIsDone has a 202 fulfil a commitment that awaits no report. Otherwise that is in doubt.
	AcceptedIsDone bool
	// MinCalls and MaxCalls are as in kind.Limits.
	MinCalls, MaxCalls int
	// QuoteKey sends Idempotency-Key as the IETF's draft has it, for a target that insists. It is off because
	// a target that has seen a key bare would take the quoted one for another (journal/idempotency-key.md).
	QuoteKey bool
	// ReuseConnections sends a call on a connection that another has just used, which saves most of its cost. It is off because
	// a server that reloads closes such connections under calls, which are then in doubt. Turn it on for a busy target that can be
	// checked or repeated (journal/reusing-connections.md).
	ReuseConnections bool
	// TryLater lists more statuses that the target gives only if it did nothing, and may do it later.
	TryLater []int
	// CancelOn lists more statuses that the target gives only if it did nothing, and never will.
	CancelOn []int
	// Repeat says whether a call may be sent again after an unknown outcome.
	Repeat tesselv1.Repeat
	// StartsOffline is as for a Go action, and overrides Repeat.
	StartsOffline bool
}

// The ways to write a key. A commitment keeps to its release's, since a target may take the other for another key.
const bareKey, quotedKey = 1, 2

func (t Target) spelling() uint32 {
	if t.QuoteKey {
		return quotedKey
	}
	return bareKey
}

// caller performs the commitments to one target.
type caller struct {
	target        Target
	calls, checks *endpoint
}

func newCaller(target Target) *caller {
	return &caller{target: target, calls: newEndpoint(target.URL, target, target.ReuseConnections), checks: newEndpoint(target.CheckURL, target, false)}
}

func (c *caller) Do(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	answer, sent, err := c.calls.post(ctx, commitment, commitment.Promise.GetData())
	switch {
	case err != nil && !sent:
		return kind.Result{Ending: kind.NotSent, Reason: refusal.Clip(err.Error())}
	case err != nil:
		return kind.Result{Reason: refusal.Clip(err.Error())}
	}
	result := kind.Result{Ending: ending(answer.status), Reason: answer.String(), Data: answer.body}
	switch {
	case answer.status == http.StatusAccepted && commitment.ReportWithinMs > 0:
		result.Ending = kind.Accepted
	case answer.status == http.StatusAccepted && !c.target.AcceptedIsDone:
		result.Ending, result.Reason = kind.Accepted, "HTTP 202; give the target report_within, or accepted_is_done if that is as good as done"
	case slices.Contains(c.target.TryLater, answer.status):
		result.Ending = kind.NotSent
	case slices.Contains(c.target.CancelOn, answer.status):
		result.Ending = kind.Failed
	}
	if result.Ending == kind.NotSent || answer.status == http.StatusServiceUnavailable {
		result.RetryAfter = answer.retryAfter
	}
	result.Refused = result.Ending == kind.NotSent && (answer.status == http.StatusBadRequest || answer.status == http.StatusNotFound)
	return result
}

// ending lists the refusals one by one, since other 4xx codes (408, 409, 423,
// a proxy's 499) are also given while the action is under way.
func ending(status int) kind.Ending {
	switch status {
	case http.StatusTooManyRequests, http.StatusUnauthorized, http.StatusForbidden, http.StatusProxyAuthRequired:
		return kind.NotSent // A limit or a credential is at fault, and not the call.
	case http.StatusBadRequest, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusMisdirectedRequest, http.StatusUpgradeRequired:
		return kind.NotSent // A proxy that lacks a route or a certificate gives these to every call.
	case http.StatusPaymentRequired, http.StatusNotAcceptable,
		http.StatusGone, http.StatusLengthRequired, http.StatusPreconditionFailed, http.StatusRequestEntityTooLarge,
		http.StatusRequestURITooLong, http.StatusUnsupportedMediaType, http.StatusExpectationFailed,
		http.StatusUnprocessableEntity, http.StatusPreconditionRequired, http.StatusRequestHeaderFieldsTooLarge,
		http.StatusUnavailableForLegalReasons:
		return kind.Failed
	}
	if status >= 200 && status < 300 {
		return kind.Done
	}
	return kind.Unknown
}

func (c *caller) KeySpelling() uint32 { return c.target.spelling() }

func (c *caller) CanCheck() bool { return c.target.CheckURL != "" }

func (c *caller) Check(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	if c.target.CheckURL == "" {
		return kind.Result{Reason: "the target has no check URL"}
	}
	result, _ := c.ask(ctx, commitment)
	if result.Ending != kind.Failed || !c.target.QuoteKey || commitment.KeySpelling != 0 {
		return result
	}
	// A release that recorded no spelling may be from before the setting. A target that refuses the bare key has not run it.
	bare := commitment.CloneVT()
	bare.KeySpelling = bareKey
	if other, status := c.ask(ctx, bare); status != http.StatusBadRequest && status != http.StatusNotFound && ending(status) != kind.Failed {
		return other
	}
	return result
}

// ask makes one check. The status is 0 if no reply came.
func (c *caller) ask(ctx context.Context, commitment *tesselv1.Commitment) (_ kind.Result, status int) {
	answer, _, err := c.checks.post(ctx, commitment, nil)
	if err != nil {
		return kind.Result{Reason: refusal.Clip(err.Error())}, answer.status
	}
	var verdict struct{ Outcome string }
	if answer.status == http.StatusOK && json.Unmarshal(answer.body, &verdict) == nil {
		switch verdict.Outcome {
		case "done":
			return kind.Result{Ending: kind.Done, Reason: "the target says that it was done", Data: answer.body}, answer.status
		case "working":
			return kind.Result{Ending: kind.Accepted, Reason: "the target says that it is at work"}, answer.status
		case "closed":
			return kind.Result{Ending: kind.Failed, Reason: "the target says that it never ran, and has closed the key", Data: answer.body}, answer.status
		}
	}
	return kind.Result{Reason: fmt.Sprintf(`the check got %s, with no outcome of "done" or "closed"`, answer)}, answer.status
}

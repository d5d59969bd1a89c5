package builtin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

// Target is an outside system that the operator lets commitments call.
type Target struct {
	// URL is sent each commitment's body, by POST.
	URL string
	// System, if set, is the id that the outside system states in each answer.
	System string
	// KeyHome is as in kind.System.
	KeyHome string
	// RemembersKeys is how long a target that is deduplicated surely does.
	RemembersKeys time.Duration
	// MovedFrom, if set, is a URL that the same system had before.
	MovedFrom string
	// Counts makes the target a Counter, and the rest but Repeat and the bounds on calls is then ignored.
	Counts bool
	// CheckURL, if set, is asked about commitments in doubt.
	CheckURL string
	// StopURL, if set, is told of accepted work that is cancelled.
	StopURL string
	// Timeout is as in sender.Options, for a call, a check or a stop.
	Timeout time.Duration
	// ReportWithin is as in kind.Hosted. With it, a 202 awaits a report.
	ReportWithin time.Duration
	// AcceptedIsDone has a 202 fulfil a commitment that awaits no report. Otherwise that is in doubt.
	AcceptedIsDone bool
	// These are as in kind.Limits.
	MinCalls, MaxCalls, TotalCalls int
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
	// DoubtOn lists statuses that the target may give though it has acted.
	DoubtOn []int
	// Dial, if set, makes the connections of calls in place of the machine's network.
	Dial func(ctx context.Context, address string) (net.Conn, error)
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
	target               Target
	calls, checks, stops *sender.Endpoint
}

func newCaller(target Target) *caller {
	c := &caller{
		target: target,
		calls:  sender.New(target.URL, sender.Options{Timeout: target.Timeout, Reuse: target.ReuseConnections, System: target.System, Terse: true}),
		checks: sender.New(target.CheckURL, sender.Options{Timeout: target.Timeout, System: target.System}),
		stops:  sender.New(target.StopURL, sender.Options{Timeout: target.Timeout, System: target.System}),
	}
	if target.Dial != nil {
		c.calls.Dial = target.Dial
	}
	return c
}

func (c *caller) request(owed *tesselv1.Commitment, body []byte) sender.Request {
	return sender.Request{
		IdempotencyKey: owed.IdempotencyKey, QuoteKey: cmp.Or(owed.KeySpelling, c.target.spelling()) == quotedKey,
		Subject: owed.Subject, Commitment: owed.Id, Epoch: owed.Release.GetEpoch(),
		Destination: owed.Promise.GetDestination(), Token: commitment.TokenOf(owed), Trace: owed.Promise.GetTrace(), Body: body,
	}
}

func (c *caller) Do(ctx context.Context, owed *tesselv1.Commitment) kind.Result {
	request := c.request(owed, owed.Promise.GetData())
	answer, sent, err := c.calls.Post(ctx, &request)
	switch {
	case err != nil && !sent:
		return kind.Result{Ending: kind.NotSent, Reason: refusal.Clip(err.Error())}
	case err != nil:
		return kind.Result{Reason: refusal.Clip(err.Error())}
	}
	result := kind.Result{Ending: answer.Ending(), Reason: refusal.Clip(answer.String()), Data: answer.Body}
	switch stranger := c.calls.Stranger(answer); {
	case stranger != nil && result.Ending == kind.Done:
		return kind.Result{Reason: refusal.Clip(stranger.Error())} // A proxy may well refuse a call, but cannot carry it out.
	case answer.Status == http.StatusAccepted && owed.ReportWithinMs > 0:
		result.Ending = kind.Accepted
	case answer.Status == http.StatusAccepted && !c.target.AcceptedIsDone:
		result.Ending, result.Reason = kind.Accepted, "HTTP 202; give the target report_within, or accepted_is_done if that is as good as done"
	case slices.Contains(c.target.DoubtOn, answer.Status):
		result.Ending = kind.Unknown
	case slices.Contains(c.target.TryLater, answer.Status):
		result.Ending = kind.NotSent
	case slices.Contains(c.target.CancelOn, answer.Status):
		result.Ending = kind.Failed
	}
	if result.Ending == kind.NotSent || answer.Status == http.StatusServiceUnavailable || answer.Status == http.StatusTooManyRequests {
		result.RetryAfter = answer.RetryAfter()
	}
	result.Refused = result.Ending == kind.NotSent && answer.MayBlamePayload()
	return result
}

func (c *caller) KeySpelling() uint32 { return c.target.spelling() }

func (c *caller) CanCheck() bool { return c.target.CheckURL != "" }

func (c *caller) Check(ctx context.Context, owed *tesselv1.Commitment) kind.Result {
	if c.target.CheckURL == "" {
		return kind.Result{Reason: "the target has no check URL"}
	}
	result, _ := c.ask(ctx, owed)
	if result.Ending != kind.Failed || !c.target.QuoteKey || owed.KeySpelling != 0 {
		return result
	}
	// A release that recorded no spelling may be from before the setting. A target that refuses the bare key has not run it.
	bare := owed.CloneVT()
	bare.KeySpelling = bareKey
	if other, status := c.ask(ctx, bare); status != http.StatusBadRequest && status != http.StatusNotFound && (sender.Reply{Status: status}).Ending() != kind.Failed {
		return other
	}
	return result
}

// ask makes one check. The status is 0 if no reply came.
func (c *caller) ask(ctx context.Context, owed *tesselv1.Commitment) (_ kind.Result, status int) {
	request := c.request(owed, nil)
	answer, _, err := c.checks.Post(ctx, &request)
	if err = cmp.Or(err, c.checks.Stranger(answer)); err != nil {
		return kind.Result{Reason: refusal.Clip(err.Error())}, answer.Status
	}
	var verdict struct{ Outcome string }
	if answer.Status == http.StatusOK && json.Unmarshal(answer.Body, &verdict) == nil {
		switch verdict.Outcome {
		case "done":
			return kind.Result{Ending: kind.Done, Reason: "the target says that it was done", Data: answer.Body}, answer.Status
		case "working":
			return kind.Result{Ending: kind.Accepted, Reason: "the target says that it is at work"}, answer.Status
		case "closed":
			return kind.Result{Ending: kind.Failed, Reason: "the target says that it never ran, and has closed the key", Data: answer.Body}, answer.Status
		}
	}
	return kind.Result{Reason: refusal.Clip(fmt.Sprintf(`the check got %s, with no outcome of "done" or "closed"`, answer))}, answer.Status
}

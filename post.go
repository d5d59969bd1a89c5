package tessel

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/trace"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

// PostOptions are the settings of a [Post]. Each may be left out.
type PostOptions struct {
	// Body is sent in place of the call's payload as JSON, unless it is nil.
	Body []byte
	// Header has more headers, such as Authorization or Content-Type.
	Header http.Header
	// Timeout bounds the making of the connection, and then the wait for the whole reply. The default is that of a target.
	Timeout time.Duration
	// TLS can name other authorities than the machine's, and a client's certificate.
	TLS *tls.Config
}

// Reply is the answer to a [Post].
type Reply struct {
	Status int
	Header http.Header
	// Body is nil if it had over 64 KiB.
	Body []byte

	// uncounted is as in classified.
	uncounted bool
}

var errExposedPassword = errors.New("the URL's password would go unencrypted, beyond loopback; use https://, or set the Authorization header yourself")

// Post makes one HTTP POST for a call, a check or a stop, with the headers that a target of the kind "log" gets. It connects, checks the
// lease, and sends once. It never resends, follows a redirect or uses a proxy. options may be nil.
//
// If the performer has a System, it sends only to an address that states that, and an answer that lacks it is an error.
//
// Return its error as it is. If nothing was sent, or the answer was 307 or 308, that has the action tried again, unless Do
// has made another request or passed a [CheckLease], or ctx is not Do's. Any other status is for the caller to judge, as [Reply.Outcome] does.
func Post[A any](ctx context.Context, call Call[A], address string, options *PostOptions) (Reply, error) {
	options = cmp.Or(options, new(PostOptions))
	request := sender.Request{
		IdempotencyKey: call.IdempotencyKey, Subject: call.Subject, Commitment: call.ID, Epoch: call.Epoch,
		Destination: call.Destination, Token: call.Token, Body: options.Body,
	}
	if !namesTrace(options.Header) {
		request.Trace = trace.Clean(call.Trace)
	}
	if request.Body == nil {
		var err error
		if request.Body, err = json.Marshal(call.Payload); err != nil {
			return Reply{}, unsent(ctx, err, 0)
		}
	}
	if to, err := url.Parse(address); err == nil && sender.ExposesPassword(to) {
		return Reply{}, unsent(ctx, errExposedPassword, 0)
	}
	var sends int32
	leased := kind.WithLease(ctx, func(context.Context) error {
		err := CheckLease(ctx)
		if err == nil {
			sends++
		}
		return err
	})
	endpoint := sender.New(address, sender.Options{Timeout: options.Timeout, Header: options.Header, TLS: options.TLS, System: call.System})
	answer, sent, err := endpoint.Post(leased, &request)
	switch {
	case err != nil && !sent:
		return Reply{}, unsent(ctx, err, sends)
	case err != nil:
		return Reply{}, err
	case answer.Elsewhere(), endpoint.Stranger(answer) != nil && answer.Ending() == kind.NotSent:
		return Reply{}, refusalOf(answer, !counted(ctx))
	}
	if err := endpoint.Stranger(answer); err != nil {
		return Reply{}, err
	}
	return Reply{Status: answer.Status, Header: answer.Header, Body: answer.Body, uncounted: !counted(ctx)}, nil
}

// Outcome is what Do, or with its error Stop, returns if the service keeps to the statuses of a target of the kind "log": 2xx is done, 202 is [Accepted],
// 422 and 410 cancel, 429 and 404 are tried again, and 5xx leaves a doubt. It is not for a Check, whose 200 may say "closed".
func (r Reply) Outcome() (answer []byte, _ error) {
	reply := sender.Reply{Status: r.Status, Header: r.Header}
	switch {
	case r.Status == http.StatusAccepted:
		return r.Body, fmt.Errorf("%s: %w", reply, Accepted)
	case reply.Ending() == kind.Done:
		return r.Body, nil
	}
	return r.Body, refusalOf(reply, r.uncounted)
}

// unsent marks the error of a request that sent nothing, though it may have counted among its call's sends.
func unsent(ctx context.Context, err error, sends int32) error {
	return &classified{ending: kind.NotSent, cause: err, partial: true, sends: sends, uncounted: !counted(ctx)}
}

func refusalOf(reply sender.Reply, uncounted bool) error {
	ending := reply.Ending()
	refusal := &classified{ending: ending, cause: errors.New(reply.String()), refused: reply.MayBlamePayload(), partial: ending != kind.Unknown, sends: 1, uncounted: uncounted}
	if ending == kind.NotSent || reply.Status == http.StatusServiceUnavailable {
		refusal.wait = reply.RetryAfter()
	}
	return refusal
}

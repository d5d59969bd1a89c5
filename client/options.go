package client

import (
	"context"
	"net"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Option changes how a Client works.
type Option func(*settings)

type settings struct {
	dial        func(ctx context.Context, address string) (net.Conn, error)
	observe     func(Attempt)
	injectTrace func(context.Context, *tesselv1.Trace)
	credential  string
	// apiToken and apiCertificate are paths, as credential is.
	apiToken, apiCertificate string
	givenOnly                bool
	maxInFlight              int
}

// WithDialer replaces TCP as the way to reach a server.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(s *settings) { s.dial = dial }
}

// WithCredential connects with TLS, as the holder of a credential file. The file
// is read for each new connection, so it can be replaced. An empty path means no TLS.
// The client refuses a server that is revoked in revocations.pem beside that file, or in a list that another server passes on.
func WithCredential(path string) Option {
	return func(s *settings) { s.credential = path }
}

// WithGivenAddressesOnly keeps the client from connecting to servers that it learns of.
func WithGivenAddressesOnly() Option {
	return func(s *settings) { s.givenOnly = true }
}

// WithMaxInFlight sets how many requests may be unanswered at once. The default is 65,536.
func WithMaxInFlight(requests int) Option {
	return func(s *settings) { s.maxInFlight = requests }
}

// WithObserver shows observe how each attempt ended, in order, and before the
// request's caller hears. A retryable refusal that comes later still is shown
// with AfterEnd. observe must not block or call the client.
func WithObserver(observe func(Attempt)) Option {
	return func(s *settings) { s.observe = observe }
}

// Attempt is one sending of a request to one server.
type Attempt struct {
	// Request is the pointer that the caller passed.
	Request *tesselv1.SendRequest
	// Number counts from 1. A refusal that comes after the client has resent has the latest number.
	Number int
	Server string
	// Receipt is the server's answer. If the client stopped waiting for one,
	// Answered is false and the receipt's status is UNKNOWN.
	Receipt  *tesselv1.Receipt
	Answered bool
	// AfterEnd says that the request had ended when this answer came, so its caller does not get it.
	AfterEnd bool
}

// Again returns req as a retry under the id that it was sent with. Use it after
// a receipt with the status UNKNOWN, or to wait again for settlements, as often
// as need be: the request runs once at most.
func Again(req *tesselv1.SendRequest, receipt *tesselv1.Receipt) *tesselv1.SendRequest {
	again := req.CloneVT()
	if again.RequestId == "" {
		again.RequestId, again.Sequence = receipt.GetRequestId(), receipt.GetSequence()
	}
	again.Retry = again.Retry || receipt.GetStatus() != tesselv1.Status_REFUSED
	return again
}

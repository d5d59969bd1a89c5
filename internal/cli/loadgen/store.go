// Package loadgen puts a load of appends or commitments on a store, checks every answer and
// reports one line of figures. Only tessel.go, target.go and run.go know Tessel, so the
// same load can drive any store.
package loadgen

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// Store is a system under load. Its subjects are numbered from 0, and start empty.
type Store interface {
	// Append saves one event, retrying for as long as that is safe. It does not
	// block, or keep the payload. It calls done once, from any goroutine.
	Append(a Append, done func(Answer))
	// Read gives each of a subject's events, in order.
	Read(ctx context.Context, subject int, each func(position uint64, payload []byte)) error
}

// System is a Store with its servers, on this machine.
type System interface {
	Store
	Servers() []*devcluster.Process
	// Leader finds the server that subject 0 depends on.
	Leader(ctx context.Context) (*devcluster.Process, error)
	// DiskBytes adds up the sizes of the servers' data files.
	DiskBytes() (int64, error)
	// Close ends the servers and removes their files.
	Close() error
}

// Append is a request for one event.
type Append struct {
	Subject int
	Payload []byte
	// If Conditional, the subject's newest event must be at position After.
	Conditional bool
	After       uint64
	// ID, if set, names the request.
	ID string
	// Due is when it should have been sent, and Patience is as in Shape.
	Due      time.Time
	Patience time.Duration
	// Call, unless it is nil, is the body of an action that is owed from the moment the event is saved. The answer waits for its
	// settlement. It stays unchanged until then. Key, if set, is an idempotency key that must be unique in the whole store.
	Call []byte
	Key  string
}

// Answer is how an Append ended.
type Answer struct {
	// Position is the event's place in its subject's order. Places may be skipped.
	Position uint64
	// Events counts the subject's events, up to and including this one.
	Events uint64
	// Conflict means that the condition failed, and nothing was saved.
	Conflict bool
	// Result is what the action answered. InDoubt means that the event is saved, and that a failure has left its action in doubt or closed its key.
	Result  []byte
	InDoubt bool
	// Err means that the event was refused, or that its fate is unknown.
	Err error
	// With Err, Refused means that the store could not take it now and saved nothing, and Late that time ran out before the answer or the settlement.
	Refused, Late bool
}

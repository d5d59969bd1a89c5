package kind

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Stopper is a Performer that may be able to tell its outside system to give up a long action's work.
type Stopper interface {
	CanStop() bool
	// Stop is given the commitment under the release that it names. Done and Accepted say that it was heard, and Failed that the work cannot be stopped.
	Stop(ctx context.Context, c *tesselv1.Commitment) Result
}

// StopperOf returns nil for a performer that has no stop.
func StopperOf(p Performer) Stopper {
	if stopper, is := p.(Stopper); is && stopper.CanStop() {
		return stopper
	}
	return nil
}

// CanCheck reports whether a performer's Check may ever ask anything. One that cannot says so by a method of this name.
func CanCheck(p Performer) bool {
	told, ok := p.(interface{ CanCheck() bool })
	return !ok || told.CanCheck()
}

// KeySpelling is what a release records of a performer that has several ways to write a key. It is 0 for any other.
func KeySpelling(p Performer) uint32 {
	if told, ok := p.(interface{ KeySpelling() uint32 }); ok {
		return told.KeySpelling()
	}
	return 0
}

// LeaseKey is the key under which a Do's context has its Lease.
type LeaseKey struct{}

// Lease says whether an action may still start.
type Lease interface {
	Check(context.Context) error
}

type leaseFunc func(context.Context) error

func (f leaseFunc) Check(ctx context.Context) error { return f(ctx) }

// WithLease returns the context for a Do, in which CheckLease calls check.
func WithLease(ctx context.Context, check func(context.Context) error) context.Context {
	return context.WithValue(ctx, LeaseKey{}, leaseFunc(check))
}

// CheckLease returns nil if the action that was given ctx may still start, or if no host gave it.
func CheckLease(ctx context.Context) error {
	if lease, ok := ctx.Value(LeaseKey{}).(Lease); ok {
		return lease.Check(ctx)
	}
	return nil
}

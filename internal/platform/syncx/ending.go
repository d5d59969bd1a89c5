package syncx

import (
	"errors"
	"slices"
	"sync"
)

// Closers closes the parts of a whole once, in the reverse of the order in which they were added.
// The zero Closers is ready to use. All parts must be added before anything else can call Close.
type Closers struct {
	parts []func() error
	once  sync.Once
	err   error
}

// Add adds a part.
func (c *Closers) Add(closer func() error) { c.parts = append(c.parts, closer) }

// AddStop adds a part that cannot fail to close.
func (c *Closers) AddStop(stop func()) {
	c.Add(func() error {
		stop()
		return nil
	})
}

// Close closes every part, even after an error. Every call waits for that, and returns all the errors.
func (c *Closers) Close() error {
	c.once.Do(func() {
		for _, closer := range slices.Backward(c.parts) {
			c.err = errors.Join(c.err, closer())
		}
	})
	return c.err
}

// Failure holds the first error that was reported to it, until that is received.
type Failure chan error

// NewFailure returns one that holds no error.
func NewFailure() Failure { return make(Failure, 1) }

// Report never blocks.
func (f Failure) Report(err error) {
	select {
	case f <- err:
	default:
	}
}

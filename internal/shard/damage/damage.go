// Package damage stops a shard's rules when its state fails them. No rule may go on after that, so none has to check for it.
package damage

import (
	"errors"
	"fmt"
	"hash/maphash"
)

// ErrDamaged marks stored state that this machine cannot have written.
var ErrDamaged = errors.New("the shard's state is damaged")

// fault carries a failure up to Guard.
type fault struct{ err error }

// Must stops the work unless err is nil.
func Must(err error) {
	if err != nil {
		panic(fault{err})
	}
}

// Found stops the work with ErrDamaged.
func Found(format string, args ...any) {
	Must(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...)))
}

// Guard runs work and returns the failure that stopped it, if one did.
func Guard(work func()) (err error) {
	defer func() {
		switch stopped := recover().(type) {
		case nil:
		case fault:
			err = stopped.err
		default:
			panic(stopped)
		}
	}()
	work()
	return nil
}

var seed = maphash.MakeSeed()

// Sum is for a machine's own copy of a row. It never leaves its process, so it can be the quickest hash that there is.
func Sum(memory []byte) uint32 { return uint32(maphash.Bytes(seed, memory)) }

// Check stops the work unless a copy still has its Sum.
func Check(memory []byte, sum uint32) { CheckUnchanged(Sum(memory) == sum) }

// CheckUnchanged is Check for a copy that is guarded in another way.
func CheckUnchanged(unchanged bool) {
	if !unchanged {
		Found("a cached row has changed since it was set")
	}
}

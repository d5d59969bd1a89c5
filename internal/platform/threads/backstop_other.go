//go:build !linux

package threads

import (
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Backstop rings only on Linux.
type Backstop struct{ Late syncx.Bell }

// Set does nothing.
func (*Backstop) Set(time.Duration) {}

// Close does nothing.
func (*Backstop) Close() {}

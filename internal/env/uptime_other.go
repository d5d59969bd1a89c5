//go:build !linux

package env

import "time"

var started = time.Now()

// Other systems are for development only: this clock stops during a suspend.
func (systemClock) Uptime() time.Duration { return time.Since(started) }

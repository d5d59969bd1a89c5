//go:build !linux

package loadgen

import "time"

func nap(span time.Duration) { time.Sleep(span) }

//go:build !linux

package bench

import "time"

func nap(span time.Duration) { time.Sleep(span) }

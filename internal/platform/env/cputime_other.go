//go:build !unix

package env

import "time"

var cpuTime func() time.Duration

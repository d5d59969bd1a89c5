//go:build !linux

package env

import (
	"crypto/rand"
	"net"
	"time"
)

var started = time.Now()

// Other systems are for development only: this clock stops during a suspend.
func (systemClock) Uptime() time.Duration { return time.Since(started) }

// machine never claims to be the same machine twice, which is the safe side.
func machine() string { return rand.Text() }

func hardware() string { return "" }

func origin(string) string { return "" }

func quiet(conn net.Conn) net.Conn { return conn }

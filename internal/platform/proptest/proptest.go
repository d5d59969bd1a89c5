// Package proptest runs property tests on the same cases each time, so that a
// failure comes from a change and not from luck. Give -rapid.seed=0 for fresh ones.
package proptest

import (
	"flag"
	"testing"

	"pgregory.net/rapid"
)

// This runs before the command line is read, which therefore overrides it.
func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}

// Check is [rapid.Check] with a fixed seed.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, property)
}

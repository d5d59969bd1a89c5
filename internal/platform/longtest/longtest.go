// Package longtest keeps costly tests out of a plain "go test", which must be quick on two cores.
package longtest

import "testing"

// Only skips a test unless it was built with the tag "long" or the race detector; CI does both.
// It is for a test that shares a file with quick ones.
func Only(t *testing.T) {
	t.Helper()
	if !tagged {
		t.Skip("runs with -tags long")
	}
}

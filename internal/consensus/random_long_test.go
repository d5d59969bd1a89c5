//go:build long

package consensus

import "testing"

func TestManyRandomFaults(t *testing.T) { randomFaults(t, 100, 5100) }

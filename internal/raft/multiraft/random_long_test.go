//go:build long

package multiraft

import "testing"

func TestManyRandomFaults(t *testing.T) { randomFaults(t, 100, 5100) }

func TestManyRandomFaultsWithWitnesses(t *testing.T) { randomFaultsWithWitnesses(t, 12, 2000) }

func TestManyLivesOfASite(t *testing.T) { livesOfASite(t, 24, 3000) }

func TestManyRandomFaultsDuringReplacements(t *testing.T) { randomFaultsDuringReplacements(t, 6, 400) }

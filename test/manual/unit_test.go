package manual

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSystemdUnitSignalsOnlyTheServer(t *testing.T) {
	require.Contains(t, read(t, "deploy/tessel.service"), "\nKillMode=mixed\n")
}

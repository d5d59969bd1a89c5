package manual

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSystemdUnitSignalsOnlyTheServer(t *testing.T) {
	require.Contains(t, read(t, "deploy/tessel.service"), "\nKillMode=mixed\n")
}

func TestTheSystemdUnitHasAPlaceForTheRecordOfLosses(t *testing.T) {
	unit := read(t, "deploy/tessel.service")
	require.Contains(t, unit, " --data-dir /var/lib/tessel\n")
	require.Contains(t, unit, "\nStateDirectory=tessel tessel.last-loss\n")
}

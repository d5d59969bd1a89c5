package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// Lookups share a read lock. And a leader reports a silent holder, whose lease can then lapse, only if the fleet does not know it.
func TestAskingWhereATractorIsLinkedAddsNoRecordOfIt(t *testing.T) {
	f := &Fleet{clock: fault.NewFakeClock(), byName: map[string][]*record{}}
	require.Empty(t, f.LinkedTo("t1", 7))
	require.False(t, f.Knows(&tesselv1.Host{Name: "t1", Boot: 7}))
}

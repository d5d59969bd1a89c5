package edge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestATractorsKeptStepCancelsNothingThatAbandonedStepsCarriedOut(t *testing.T) {
	knownbug.Expect(t, "the lift that was done is cancelled")
	cancelWhatLostStepsRan(t, func(t *testing.T, tr *tractor, id string) {
		require.NotEqual(t, cancelled, tr.awaitHolding().commitment(id).GetState(), "the lift that was done is cancelled")
		tr.awaitState(id, inDoubt)
	})
}

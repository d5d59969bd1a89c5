package builtin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/host/builtin"
)

func TestATargetDoesNotKeepAnAddressThatAnotherHasLeft(t *testing.T) {
	same := builtin.Target{URL: "http://first.invalid/lift"}
	addresses := builtin.Log(map[string]builtin.Target{"crane": same, "spare": same}).Hosted().Addresses
	require.NotEqual(t, addresses["crane"]>>32, addresses["spare"]>>32)
}

package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestASiteWithNoStepYetIsRestoredAtItsFormat(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Restore(y.found().Backup())
		require.EqualValues(t, version.Current, y.AwaitHealth().Upgrade.GetFormat())
	})
}

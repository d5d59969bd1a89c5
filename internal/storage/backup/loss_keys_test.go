package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

func TestAKeyIsImportedAsItsHeaderHadIt(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		long := limits.NameBytes
		seen := map[string]string{
			"move:17": "yard/k/move%3A17", "Möwe 1": "M%C3%B6we%201", "box": "yard%2Fk%2Fbox", "100%": "yard/k/100%", "a%20b": "yard/k/a%20b",
			strings.Repeat(":", long): "yard/k/" + strings.Repeat("%3A", long),
		}
		y.found()
		for key, text := range seen {
			imported, err := y.client.Admin().ImportKeys(t.Context(), &tesselv1.ImportKeysRequest{Keys: []string{text, "yard/c/17"}})
			require.NoError(t, err)
			require.Equal(t, []uint32{1, 1}, []uint32{imported.Used, imported.Skipped})
			y.send(named("voice"), order{Job: key, Key: key})
		}
		time.Sleep(10 * time.Second)
		require.Empty(t, y.crane.started())

		_, err := y.client.Admin().ImportKeys(t.Context(), &tesselv1.ImportKeysRequest{Keys: []string{"quay/k/box"}})
		require.ErrorContains(t, err, "does not begin with yard/k/")
	})
}

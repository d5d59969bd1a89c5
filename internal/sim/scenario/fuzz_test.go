package scenario_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Any file gives a plan with a server, or an error that names a line.
func FuzzParse(f *testing.F) {
	paths, err := filepath.Glob("../../../scenarios/short/*.yaml")
	require.NoError(f, err)
	for _, path := range paths {
		file, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(file)
	}
	f.Add([]byte("\uFEFFfleet: &a {servers: 3}\r\nfaults: [*a]\r\n---\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		plan, err := scenario.Parse(file)
		if err == nil {
			require.Positive(t, plan.Servers)
			return
		}
		var mistake *scenario.Error
		require.ErrorAs(t, err, &mistake)
		require.Positive(t, mistake.Line)
	})
}

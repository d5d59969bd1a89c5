//go:build long

package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/report"
)

func TestShortScenarios(t *testing.T) {
	files, err := filepath.Glob("../../scenarios/short/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			r := start(t, "run", file, "--json").exits(report.ExitPassed).report()
			t.Log(r.Verdict)
			require.NotEmpty(t, r.Faults)
			require.Positive(t, r.Figures.Commitments)
			for _, warning := range r.Warnings {
				require.Contains(t, warning, "generator fell behind", "only a slow machine is excused")
			}
		})
	}
}

package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain lets the test binary stand in for tessel-edge.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "--config" {
		main()
	}
	os.Exit(m.Run())
}

func TestAnEmptyConfigFlagIsRefused(t *testing.T) {
	cmd := exec.Command(os.Args[0], "--config", "")
	out, _ := cmd.CombinedOutput()
	require.Equal(t, "tessel-edge: --config is empty\n", string(out))
	require.Equal(t, 2, cmd.ProcessState.ExitCode())
}

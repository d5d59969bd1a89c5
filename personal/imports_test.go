package personal_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoHostLinksAKeyStoresClient(t *testing.T) {
	linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".", "../cmd/tessel", "../server", "../worker", "../edge").Output()
	require.NoError(t, err)
	require.Contains(t, string(linked), "/tessel/personal\n")
	require.NotContains(t, string(linked), "/hashicorp/vault")
}

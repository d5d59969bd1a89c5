//go:build long

package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster/vaulttest"
	"github.com/tessel-freight/tessel/personal"
	"github.com/tessel-freight/tessel/personal/vault"
)

func TestErasingPeople(t *testing.T) {
	server := vaulttest.Start(t)
	for _, person := range []string{"a", "b", "c"} {
		_, err := personal.For(t.Context(), vault.New(server.Root, vaulttest.Mount), person)
		require.NoError(t, err)
	}
	server.Assume("../../deploy/people-eraser.hcl")
	expect := func(args string, exit int, output, complaint string) {
		t.Helper()
		var stdout, stderr strings.Builder
		require.Equal(t, exit, run(t.Context(), strings.Fields(args), &stdout, &stderr), stderr.String())
		require.Equal(t, output, stdout.String())
		require.Contains(t, stderr.String(), complaint)
	}
	expect("--help", 0, "", "Usage")
	expect("--yes", 2, "", "Usage")
	expect("a --force", 2, "", "unknown flag")
	expect("a --yes --mount=", 2, "", "--mount is empty")
	expect("a --yes --mount=elsewhere", 1, "", "permission denied")
	expect("c", 0, "c: has a key, which --yes would destroy\n", "")
	expect("a typo b --yes", 1, "a: erased\nb: erased\n", "person typo: the key store has no key")
	expect("a --yes", 0, "a: erased\n", "")
	expect("b c", 0, "b: erased\nc: has a key, which --yes would destroy\n", "")
	server.Kill()
	expect("c --yes", 1, "", server.Root.Address())
}

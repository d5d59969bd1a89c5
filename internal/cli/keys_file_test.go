package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileOfKeysIsReadRightOrRefused(t *testing.T) {
	read := func(text string) ([]string, error) {
		r := new(remote)
		r.in = strings.NewReader(text)
		return r.readKeys(t.Context(), "-", "yard")
	}
	for text, want := range map[string][]string{
		"\uFEFFyard/k/a \r\n\r\n\uFEFFyard/k/b\r\n": {"yard/k/a", "yard/k/b"},
		"\xff\xfea\x00\r\x00\n\x00":                 {"a"},
		`"yard\/k\/bay 7, left"`:                    {"yard/k/bay 7, left"},
		"yard/k/quay/k/7\nMöwe:1\nyard/c/17":        {"yard/k/quay/k/7", "Möwe:1", "yard/c/17"},
	} {
		keys, err := read(text)
		require.NoError(t, err)
		require.Equal(t, want, keys)
	}
	for _, line := range []string{
		"yard/k/a,2027-01-10", "yard/k/a;", "yard/k/a|17", "a 10:32", "a\t1", `"yard/k/a",`, `"""yard/k/a"""`, "'a'", "“a”", "a\u200b",
		"yard/c/1\ryard/k/a", "M\xf6we", "\"M\xf6we\"", "key=yard/k/a", "quay/k/a", "YARD/K/A", `""`,
	} {
		_, err := read("first\n" + line + "\n")
		require.ErrorContains(t, err, "line 2", line)
	}
}

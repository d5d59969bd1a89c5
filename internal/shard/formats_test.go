package shard_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryTestOfAFormatIsANamedRule(t *testing.T) {
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, name := range files {
		if !strings.HasSuffix(name, "_test.go") {
			text, err := os.ReadFile(name)
			require.NoError(t, err)
			assert.Empty(t, regexp.MustCompile(`(?i)(format|rules) ([<>]=?|[=!]=) \d`).FindAllString(string(text), -1), "%s: name the rule in formats.go", name)
		}
	}
}

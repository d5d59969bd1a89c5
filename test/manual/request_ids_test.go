package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	exampleSend = regexp.MustCompile(`(?m)^\s*tessel subject send \w+/.*|^curl [^\n]*/v1/subjects/[^\n]*(?:\\\n[^\n]*)?-d '[^']*'`)
	exampleID   = regexp.MustCompile(`--id |"request_id"|Idempotency-Key`)
)

// People copy examples, and a request with no id runs again if a proxy retries it.
func TestEveryExampleOfARequestHasAnID(t *testing.T) {
	examples := 0
	for _, pattern := range []string{"README.md", "docs/*.md", "docs/*/*.md", "examples/*/README.md"} {
		pages, err := filepath.Glob(filepath.Join("..", "..", pattern))
		require.NoError(t, err)
		for _, page := range pages {
			text, err := os.ReadFile(page)
			require.NoError(t, err)
			for _, example := range exampleSend.FindAllString(string(text), -1) {
				examples++
				require.Regexp(t, exampleID, strings.TrimSpace(example), page)
			}
		}
	}
	require.Greater(t, examples, 5)
}

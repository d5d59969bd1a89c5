package manual

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	var marked []string
	for _, path := range files(t, "_test.go") {
		marked = append(marked, matches(`(?m)^func (Test\w+)\(t \*testing\.T\) \{\n(?:\t(?:t\.Parallel\(\)|longtest\.Only\(t\))\n)?\tknownbug\.Expect\(`, read(t, path))...)
	}
	_, section, found := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	assert.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	section += read(t, "docs/reference/known-issues.md")
	assert.ElementsMatch(t, marked, matches("`(?:\\w+\\.)?(Test[A-Z]\\w*)`", section))
}

// Package manual checks the docs against the source.
package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	root   = "../.."
	module = "github.com/tessel-freight/tessel"
)

// files lists the repository's files that have a suffix, by their paths from its root.
func files(t *testing.T, suffix string) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata", "dist"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(path, suffix):
			paths = append(paths, path)
		}
		return nil
	}))
	require.NotEmpty(t, paths)
	return paths
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(filepath.Join(root, path))
	require.NoError(t, err)
	return string(text)
}

// rows gives the cells of the tables in a text, without their headers.
func rows(text string) (cells [][]string) {
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "| ---") {
			cells = cells[:len(cells)-1]
		} else if strings.HasPrefix(line, "| ") {
			cells = append(cells, strings.Split(strings.Trim(line, "| \n"), " | "))
		}
	}
	return cells
}

// matches gives a pattern's first group, wherever it matches.
func matches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func anchors(text string) (names []string) {
	for _, heading := range matches(`(?m)^#+ (.*)`, text) {
		kept := regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(heading), "")
		names = append(names, strings.ReplaceAll(kept, " ", "-"))
	}
	return names
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, link := range matches(`\B\[[^]]*\]\(([^):\s]+)\)`, read(t, page)) {
			path, anchor, _ := strings.Cut(link, "#")
			target := page
			if path != "" {
				target = filepath.Join(filepath.Dir(page), path)
			}
			_, err := os.Stat(filepath.Join(root, target))
			if assert.NoError(t, err, page) && anchor != "" {
				assert.Contains(t, anchors(read(t, target)), anchor, "%s links to %s", page, link)
			}
		}
	}
}

// docs lists the pages of the manual, the reference and the internals.
func docs(t *testing.T) []string {
	return slices.DeleteFunc(files(t, ".md"), func(page string) bool { return !strings.HasPrefix(page, "docs/") })
}

func TestAReadmeListsEveryPage(t *testing.T) {
	var listed []string
	for _, index := range []string{"README.md", "docs/reference/README.md", "docs/internals/README.md"} {
		for _, link := range matches(`\]\(([^)#]+)\)`, read(t, index)) {
			listed = append(listed, filepath.Join(filepath.Dir(index), link))
		}
	}
	for _, page := range docs(t) {
		assert.Contains(t, listed, page)
	}
}

func TestEveryTestThatTheDocsNameExists(t *testing.T) {
	exists := map[string]bool{}
	for _, path := range files(t, "_test.go") {
		for _, name := range matches(`(?m)^func (Test\w+)`, read(t, path)) {
			exists[name], exists[filepath.Base(filepath.Dir(path))+"."+name] = true, true
		}
	}
	for _, page := range docs(t) {
		for _, name := range matches("`((?:\\w+\\.)?Test[A-Z]\\w*)`", read(t, page)) {
			assert.True(t, exists[name], "%s names %s", page, name)
		}
	}
}

func TestTheFunctionsOnAStepsPathExist(t *testing.T) {
	stops := matches("`([\\w/]+\\.go` `\\w+)`", read(t, "docs/internals/architecture.md"))
	require.NotEmpty(t, stops)
	for _, stop := range stops {
		file, function, _ := strings.Cut(stop, "` `")
		assert.Contains(t, matches(`(?m)^func \(.*?\) (\w+)`, read(t, "internal/"+file)), function, file)
	}
}

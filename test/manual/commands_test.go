package manual

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli"
)

var update = flag.Bool("update", false, "rewrite the generated pages")

// help gives the help of each command at or below a path, by its full name. A group of commands has none.
func help(t *testing.T, path ...string) map[string]string {
	var out strings.Builder
	require.Zero(t, cli.Run(t.Context(), slices.Concat(path[1:], []string{"--help"}), nil, &out, &out))
	name := strings.Join(path, " ")
	_, listing, isGroup := strings.Cut(out.String(), "\nAvailable Commands:\n")
	if !isGroup {
		return map[string]string{name: out.String()}
	}
	texts := map[string]string{name: ""}
	for _, child := range matches(`(?m)^  (\w[\w-]*) `, listing) {
		maps.Copy(texts, help(t, slices.Concat(path, []string{child})...))
	}
	return texts
}

const (
	commandsPage = "docs/reference/commands.md"
	regenerate   = "go test ./test/manual -update"
)

// commandsReference describes each flag once, and only names it under the later commands that share it.
func commandsReference(texts map[string]string) string {
	page := "# Commands and flags\n\n`" + regenerate + "` generates this page from `--help`. [The command line](cli.md) has the exit codes.\n" +
		"A flag after *Also* is described further up.\n"
	userName := regexp.MustCompile(`(--by .*) \(default .*\)`)
	described := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if texts[name] == "" || name == "tessel help" || strings.HasPrefix(name, "tessel completion") {
			continue
		}
		usage, flags, _ := strings.Cut(userName.ReplaceAllString(texts[name], "$1"), "\nFlags:\n")
		var own, shared string
		for _, line := range regexp.MustCompile(`(?m)^.*?(--[\w-]+).*\n`).FindAllStringSubmatch(flags, -1) {
			switch words := strings.Join(strings.Fields(line[0]), " "); {
			case line[1] == "--help":
			case described[words]:
				shared += " `" + line[1] + "`"
			default:
				own, described[words] = own+line[0], true
			}
		}
		page += fmt.Sprintf("\n## %s\n\n```text\n%s\n```\n", name, strings.TrimSpace(usage+"\n"+own))
		if shared != "" {
			page += "\nAlso" + shared + "\n"
		}
	}
	return page
}

func TestTheCommandsPageIsCurrent(t *testing.T) {
	page := commandsReference(help(t, "tessel"))
	if *update {
		require.NoError(t, os.WriteFile(filepath.Join(root, commandsPage), []byte(page), 0o600))
	}
	assert.Equal(t, page, read(t, commandsPage), "run: %s", regenerate)
}

func TestEveryCommandAndFlagThatTheDocsGiveExists(t *testing.T) {
	texts := help(t, "tessel")
	for _, page := range docs(t) {
		if page == "docs/internals/storage-format.md" { // Some stored text starts with "tessel" too.
			continue
		}
		for _, line := range matches("(?m)(?:^ *|`)(tessel [a-z][^`|#\n]*)", read(t, page)) {
			words := strings.Fields(line)
			name := words[0]
			for _, word := range words[1:] {
				if texts[name] == "" {
					name += " " + word
				}
			}
			text, exists := texts[name]
			if assert.True(t, exists, "%s gives %s", page, line) {
				assert.Subset(t, matches(` (--[\w-]+)`, text), matches(` (--[\w-]+)`, line), "%s gives %s", page, line)
			}
		}
	}
}

func TestEverySettingIsDescribed(t *testing.T) {
	texts := help(t, "tessel")
	for command, page := range map[string]string{"tessel serve": "docs/reference/configuration.md", "tessel edge": "docs/reference/tractors.md"} {
		var described []string
		for _, row := range rows(read(t, page)) {
			described = append(described, matches("`(\\w+)`", row[0])...)
		}
		settings := matches(`\[\$tessel_(\w+)\]`, strings.ToLower(texts[command]))
		require.NotEmpty(t, settings)
		assert.Subset(t, described, settings, page)
	}
}

package cost

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"
)

const budgetFile = "budgets.txt"

// The measures, in the order of the file's columns.
const (
	journalEntries = iota
	rowsWritten
	flushes
	rounds
	linkBytes
	allocs
)

// A budget is a count and its slack, rounded up to a step. The slack covers the site's own upkeep, and the order of goroutines.
var measures = [...]struct {
	name        string
	slack, step float64
}{
	journalEntries: {"entries", 0.02, 0.01},
	rowsWritten:    {"rows", 0.05, 0.1},
	flushes:        {"flushes", 0, 1},
	rounds:         {"rounds", 0, 1},
	linkBytes:      {"link-bytes", 0.05, 10},
	allocs:         {"allocations", 0.05, 1},
}

// costs are those of one piece of work.
type costs [len(measures)]float64

func (c costs) withSlack() costs {
	for i, m := range measures {
		c[i] = math.Ceil(c[i]*(1+m.slack)/m.step) * m.step
	}
	return c
}

var raceDetector = func() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}()

const heading = `# The most that one piece of each work may cost a site of three servers. docs/internals/costs.md explains the columns.
# go test ./test/cost -update rewrites this file. Give the reason for a rise in the journal.
`

func readBudgets(t *testing.T) map[string]costs {
	text, err := os.ReadFile(budgetFile)
	require.NoError(t, err)
	budgets := map[string]costs{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" || words[0] == "work" {
			continue
		}
		var budget costs
		require.Len(t, words, 1+len(budget), line)
		for i, word := range words[1:] {
			budget[i], err = strconv.ParseFloat(word, 64)
			require.NoError(t, err)
		}
		budgets[words[0]] = budget
	}
	return budgets
}

func writeBudgets(t *testing.T, budgets map[string]costs) {
	text := bytes.NewBufferString(heading)
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "work")
	for _, m := range measures {
		fmt.Fprint(table, "\t", m.name)
	}
	for _, w := range works {
		fmt.Fprint(table, "\n", w.name)
		for _, budget := range budgets[w.name] {
			fmt.Fprintf(table, "\t%.6g", budget)
		}
	}
	fmt.Fprintln(table)
	require.NoError(t, table.Flush())
	require.NoError(t, os.WriteFile(budgetFile, text.Bytes(), 0o600))
}

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// costsFile has what the longer jobs took in some run. It orders the queue, and decides no verdict.
const costsFile = ".ci/costs"

type cost struct {
	time   time.Duration
	memory int64
}

// A job that is not on record is either brief or new. It goes before the known brief ones, so that a new long one does not end the run alone.
var unknownCost = cost{time: 20 * time.Second, memory: 512 << 20}

const briefTime = 3 * time.Second

// costs are by the jobs' ids.
type costs map[string]cost

func parseCosts(text string) (costs, error) {
	all := costs{}
	for _, line := range entries(text) {
		figures, id, _ := strings.Cut(line, "\t")
		var seconds, mebibytes int64
		if _, err := fmt.Sscanf(figures, "%ds %dMiB", &seconds, &mebibytes); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", costsFile, line, err)
		}
		all[id] = cost{time.Duration(seconds) * time.Second, mebibytes << 20}
	}
	return all, nil
}

func readCosts() (costs, error) {
	text, err := os.ReadFile(costsFile)
	if err != nil {
		return nil, err
	}
	return parseCosts(string(text))
}

func (c costs) of(j *job) cost {
	if known, ok := c[j.id()]; ok {
		return known
	}
	// Those that need many cores tend to be long.
	return cost{unknownCost.time * time.Duration(max(j.cores, 1)), unknownCost.memory}
}

// note goes by CPU time where it can, since that depends little on what else the machine does.
func (c costs) note(r result) {
	took := r.cpu
	if r.cores > 0 {
		took = r.wall
	}
	if took >= briefTime {
		c[r.id()] = cost{took, r.memory}
	}
}

func (c costs) String() string {
	var text strings.Builder
	text.WriteString("# What the longer jobs take, which orders the queue. A whole run leaves a newer copy in " + keptDir + "/costs.\n")
	for _, id := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%.0fs %dMiB\t%s\n", c[id].time.Seconds(), c[id].memory>>20, id)
	}
	return text.String()
}

// entries gives the lines of a file that are neither blank nor comments.
func entries(text string) (lines []string) {
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	return lines
}

package checker

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// drainedAt is when a server was first seen empty after a drain was asked for.
func (c *checker) drainedAt(f *fault, server string) record.Time {
	empty := never
	for _, at := range c.drained[server] {
		if at.Add(c.Skew) >= f.At {
			empty = min(empty, at)
		}
	}
	return empty
}

// unfinished finds the drains that never ended, and the takeovers that were never accepted.
// A cluster may rightly refuse either, as it must while it is cut off.
func (c *checker) unfinished() (all []string) {
	for _, f := range c.faults {
		var left, of int
		var what string
		switch scenario.Verb(f.Verb) {
		case scenario.Drain:
			of, what = len(f.Targets), "servers undrained"
			for _, server := range f.Targets {
				left += int(count(c.drainedAt(f, server) == never))
			}
		case scenario.Takeover:
			of, what = len(f.Subjects), "subjects untouched"
			for _, n := range f.Subjects {
				left += int(count(!slices.ContainsFunc(c.subjects[n].ousters, func(o record.Ousted) bool { return o.At >= f.At })))
			}
		}
		if left > 0 {
			all = append(all, fmt.Sprintf("the %s at %v left %d of %d %s", f.Verb, c.offset(f.At), left, of, what))
		}
	}
	return all
}

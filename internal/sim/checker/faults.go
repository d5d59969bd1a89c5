package checker

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// fault is a record.Fault with its end.
type fault struct {
	record.Fault
	until record.Time
}

// loadFault joins the shares of one hit.
func (c *checker) loadFault(share *record.Fault) {
	i := slices.IndexFunc(c.faults, func(f *fault) bool { return f.Hit == share.Hit })
	if i < 0 {
		i, c.faults = len(c.faults), append(c.faults, &fault{Fault: record.Fault{Hit: share.Hit, At: share.At, Verb: share.Verb}})
	}
	f := c.faults[i]
	f.At, f.LosesDisk = min(f.At, share.At), f.LosesDisk || share.LosesDisk
	for _, target := range share.Targets {
		if !slices.Contains(f.Targets, target) {
			f.Targets = append(f.Targets, target)
		}
	}
	f.Subjects, f.Offline = union(f.Subjects, share.Subjects), union(f.Offline, share.Offline)
}

func union(a, b []uint32) []uint32 {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// spreadFaults tells each subject of its faults, in order of time.
func (c *checker) spreadFaults() error {
	slices.SortFunc(c.faults, func(a, b *fault) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Hit, b.Hit)) })
	var err error
	for _, f := range c.faults {
		var lifted bool
		if f.until, lifted = c.lifted[f.Hit]; !lifted {
			f.until = max(f.At, c.Start.Add(c.Duration))
		}
		for _, n := range f.Subjects {
			err = cmp.Or(err, c.with(n, func(s *subject) error { s.faults = append(s.faults, f); return nil }))
		}
		for _, n := range f.Offline {
			err = cmp.Or(err, c.with(n, func(s *subject) error { s.outages = append(s.outages, f); return nil }))
		}
	}
	return err
}

func (f *fault) isDrain() bool { return f.Verb == string(scenario.Drain) }

package host

import (
	"maps"
	"slices"
	"sync/atomic"
)

// KindStats counts the saved steps of one kind since the host started, and what they did.
type KindStats struct {
	Name                                         string
	Steps, Opened, Fulfilled, Cancelled, Doubted uint64
	HandlerFailures                              uint64
}

// kindTotals is one shard's, and fills a cache line, so that shards do not contend for one.
type kindTotals struct {
	steps, opened, fulfilled, cancelled, doubted atomic.Int64
	_                                            [24]byte
}

// countByKind empties the scratch's counts into its runner's.
func (s *scratch) countByKind() {
	for _, c := range s.ByKind {
		totals := &s.runner.byKind[c.Kind.Index]
		addIfAny(&totals.steps, int64(c.Steps))
		addIfAny(&totals.opened, int64(c.Opened))
		addIfAny(&totals.fulfilled, int64(c.Fulfilled))
		addIfAny(&totals.cancelled, int64(c.Cancelled))
		addIfAny(&totals.doubted, int64(c.Doubted))
	}
	s.ByKind = s.ByKind[:0]
}

// KindStats has one for each hosted kind, in order of their names.
func (h *Host) KindStats() (all []KindStats) {
	for _, name := range slices.Sorted(maps.Keys(h.Kinds)) {
		k := h.Kinds[name]
		stats := KindStats{Name: name, HandlerFailures: k.HandlerFailures.Load()}
		for _, t := range h.runners {
			totals := &t.byKind[k.Index]
			stats.Steps += uint64(totals.steps.Load())
			stats.Opened += uint64(totals.opened.Load())
			stats.Fulfilled += uint64(totals.fulfilled.Load())
			stats.Cancelled += uint64(totals.cancelled.Load())
			stats.Doubted += uint64(totals.doubted.Load())
		}
		all = append(all, stats)
	}
	return all
}

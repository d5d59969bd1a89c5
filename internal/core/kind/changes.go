package kind

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// ShortJournal is the most entries that are all replayed to check another build's snapshot.
const ShortJournal = 20_000

// KeptChanges bounds those that are listed for a kind. An earlier one still counts by its generation.
const KeptChanges = 16

// MergeChanges returns all that two know, or the first itself if the second adds nothing. Either may be nil, and neither is changed.
func MergeChanges(known, news *pb.KindChanges) *pb.KindChanges {
	if news == nil {
		return known
	}
	order := func(a, b *pb.KindChange) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Finder, b.Finder), cmp.Compare(a.Other, b.Other))
	}
	changes := slices.Clone(known.GetChanges())
	for _, c := range news.CloneVT().Changes {
		c.Subject = strings.Clone(c.Subject) // It may be part of a buffer.
		changes = append(changes, c)
	}
	slices.SortStableFunc(changes, order)
	changes = slices.CompactFunc(changes, func(a, b *pb.KindChange) bool { return order(a, b) == 0 })
	merged := &pb.KindChanges{
		Kind: cmp.Or(known.GetKind(), strings.Clone(news.Kind)), Generation: max(known.GetGeneration(), news.Generation), Floor: max(known.GetFloor(), news.Floor),
		Changes: changes[max(len(changes)-KeptChanges, 0):],
	}
	if known != nil && proto.Equal(merged, known) {
		return known
	}
	return merged
}

// Outdated reports whether a build must not go on from a state. A build of 0 is one that has made none.
func Outdated(known *pb.KindChanges, state *tesselv1.Provenance, build uint64) bool {
	maker, old := state.GetBuild(), state.GetGeneration() < known.GetGeneration()
	switch {
	case state.GetOutdated(), state.GetGeneration() < known.GetFloor():
		return true
	case maker == 0:
		return old
	case maker == build:
		return old && !state.Replayed
	}
	// While two builds that differ run side by side, both make snapshots of the newest generation.
	return old || slices.ContainsFunc(known.GetChanges(), func(c *pb.KindChange) bool { return c.Other == maker || c.Other == build && c.Finder == maker })
}

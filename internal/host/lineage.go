package host

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// changeMemory is how long the status names a kind that has changed.
const changeMemory = 10 * time.Minute

// lineage judges a kind's states by their provenance. A nil one is for a kind that no build can change, and trusts all.
// See journal/snapshots-and-builds.md.
type lineage struct {
	kind       string
	build      uint64
	onBoard    bool
	sameState  func(a, b []byte) bool
	otherApply func(*tesselv1.Snapshot) bool

	mu    sync.Mutex
	known atomic.Pointer[pb.KindChanges]
	// replayed is the provenance of a state that this build has made from the journal's beginning.
	replayed atomic.Pointer[tesselv1.Provenance]
	// unspread says that some shard knows less.
	unspread atomic.Bool
	// sample is a subject whose shard can be asked for news. It is nil until this host has had one.
	sample atomic.Pointer[string]
}

func newLineage(hosted kind.Hosted, onBoard bool) *lineage {
	if hosted.Maker == 0 {
		return nil
	}
	l := &lineage{kind: hosted.Kind.Name(), build: hosted.Maker, onBoard: onBoard, sameState: hosted.SameState, otherApply: hosted.OtherApply}
	l.replayed.Store(&tesselv1.Provenance{Build: l.build, Replayed: true})
	return l
}

// hear takes what a subject's image says of the kind.
func (l *lineage) hear(id string, image *pb.Image) {
	if l == nil {
		return
	}
	if l.sample.Load() == nil {
		l.sample.Store(new(strings.Clone(id)))
	}
	if image.GetSnapshot() != nil {
		l.compare(image.KindChanges)
	}
}

// compare takes all that one shard knows, which may be nil.
func (l *lineage) compare(theirs *pb.KindChanges) {
	if known := l.learn(theirs); kind.MergeChanges(theirs, known) != theirs {
		l.unspread.Store(true)
	}
}

func (l *lineage) learn(news *pb.KindChanges) (known *pb.KindChanges) {
	if news == nil {
		return l.known.Load()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	known = kind.MergeChanges(l.known.Load(), news)
	if known.Generation != l.replayed.Load().Generation {
		l.replayed.Store(&tesselv1.Provenance{Build: l.build, Replayed: true, Generation: known.Generation})
	}
	l.known.Store(known)
	return known
}

// noteDifference records that a replay has not led to a state. If this build had replayed that itself, its word for any other is void too.
func (l *lineage) noteDifference(id string, state *tesselv1.Provenance, now time.Time) {
	change := &pb.KindChange{Generation: state.GetGeneration() + 1, Finder: l.build, Other: state.GetBuild(), Subject: id, UnixMs: now.UnixMilli()}
	news := &pb.KindChanges{Kind: l.kind, Generation: change.Generation, Changes: []*pb.KindChange{change}}
	if change.Other == l.build {
		change.Other = 0
		if state.Replayed {
			news.Floor = change.Generation
		}
	}
	l.learn(news)
	l.unspread.Store(true)
}

// of gives the provenance of a state that is restored from a snapshot, or is new if that is nil.
func (l *lineage) of(snapshot *tesselv1.Snapshot) *tesselv1.Provenance {
	switch made := snapshot.GetProvenance(); {
	case l == nil:
		return nil
	case snapshot == nil:
		return l.replayed.Load()
	case made.GetBuild() == l.build:
		return l.renewed(made)
	default:
		outdated := kind.Outdated(l.known.Load(), made, l.build) || l.otherApply != nil && l.otherApply(snapshot)
		return &tesselv1.Provenance{Generation: made.GetGeneration(), Outdated: outdated}
	}
}

// renewed brings a state that this build has replayed into the present generation, so that the next build need not replay it.
func (l *lineage) renewed(state *tesselv1.Provenance) *tesselv1.Provenance {
	if l != nil && state.GetReplayed() && !l.outdated(state) {
		return l.replayed.Load()
	}
	return state
}

func (l *lineage) outdated(state *tesselv1.Provenance) bool {
	if l == nil || state == l.replayed.Load() {
		return false
	}
	known := l.known.Load()
	if !kind.Outdated(known, state, l.build) {
		return false
	} else if !l.onBoard || state.GetBuild() != l.build || state.Generation < known.GetFloor() {
		return true
	}
	// A deploy ashore must not stop every tractor that has yet to get it.
	return slices.ContainsFunc(known.GetChanges(), func(c *pb.KindChange) bool { return c.Finder == l.build && c.Generation > state.Generation })
}

// unchecked reports whether a state rests on another build's snapshot that has not been compared with a replay.
func (l *lineage) unchecked(state *tesselv1.Provenance) bool {
	return l != nil && state.GetBuild() == 0
}

// vouched is the provenance of a state whose snapshot has agreed with a replay of all its entries, or of the last.
func (l *lineage) vouched(state *tesselv1.Provenance, replayed bool) *tesselv1.Provenance {
	return l.renewed(&tesselv1.Provenance{Build: l.build, Generation: state.GetGeneration(), Replayed: replayed})
}

func (l *lineage) same(a, b *tesselv1.Snapshot) bool {
	return bytes.Equal(a.Data, b.Data) || l.sameState != nil && l.sameState(a.Data, b.Data)
}

// recentChange is for tesselv1.Stalled.
func (l *lineage) recentChange(now time.Time) string {
	if l == nil {
		return ""
	}
	for _, c := range slices.Backward(l.known.Load().GetChanges()) {
		if now.Sub(time.UnixMilli(c.UnixMs)).Abs() < changeMemory {
			return fmt.Sprintf("%q: a replay of %s differs from its snapshot", l.kind, c.Subject)
		}
	}
	return ""
}

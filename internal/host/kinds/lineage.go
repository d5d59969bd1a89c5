package kinds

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

// Lineage judges a kind's states by their provenance. A nil one is for a kind that no build can change, and trusts all.
// See journal/snapshots-and-builds.md.
type Lineage struct {
	kind        string
	Build       uint64
	Provisional bool
	sameState   func(a, b []byte) bool
	otherApply  func(*tesselv1.Snapshot) bool

	mu    sync.Mutex
	Known atomic.Pointer[pb.KindChanges]
	// replayed is the provenance of a state that this build has made from the journal's beginning.
	replayed atomic.Pointer[tesselv1.Provenance]
	// Unspread says that some shard knows less.
	Unspread atomic.Bool
	// Sample is a subject whose shard can be asked for news. It is nil until this host has had one.
	Sample atomic.Pointer[string]
}

func newLineage(hosted kind.Hosted, provisional bool) *Lineage {
	if hosted.Maker == 0 {
		return nil
	}
	l := &Lineage{kind: hosted.Kind.Name(), Build: hosted.Maker, Provisional: provisional, sameState: hosted.SameState, otherApply: hosted.OtherApply}
	l.replayed.Store(&tesselv1.Provenance{Build: l.Build, Replayed: true})
	return l
}

// Hear takes what a subject's image says of the kind.
func (l *Lineage) Hear(id string, image *pb.Image) {
	if l == nil {
		return
	}
	if l.Sample.Load() == nil {
		l.Sample.Store(new(strings.Clone(id)))
	}
	if image.GetSnapshot() != nil {
		l.Compare(image.KindChanges)
	}
}

// Compare takes all that one shard knows, which may be nil.
func (l *Lineage) Compare(theirs *pb.KindChanges) {
	if known := l.learn(theirs); kind.MergeChanges(theirs, known) != theirs {
		l.Unspread.Store(true)
	}
}

func (l *Lineage) learn(news *pb.KindChanges) (known *pb.KindChanges) {
	if news == nil {
		return l.Known.Load()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	known = kind.MergeChanges(l.Known.Load(), news)
	if known.Generation != l.replayed.Load().Generation {
		l.replayed.Store(&tesselv1.Provenance{Build: l.Build, Replayed: true, Generation: known.Generation})
	}
	l.Known.Store(known)
	return known
}

// NoteDifference records that a replay has not led to a state. If this build had replayed that itself, its word for any other is void too.
func (l *Lineage) NoteDifference(id string, state *tesselv1.Provenance, now time.Time) {
	change := &pb.KindChange{Generation: state.GetGeneration() + 1, Finder: l.Build, Other: state.GetBuild(), Subject: id, UnixMs: now.UnixMilli()}
	news := &pb.KindChanges{Kind: l.kind, Generation: change.Generation, Changes: []*pb.KindChange{change}}
	if change.Other == l.Build {
		change.Other = 0
		if state.Replayed {
			news.Floor = change.Generation
		}
	}
	l.learn(news)
	l.Unspread.Store(true)
}

// Of gives the provenance of a state that is restored from a snapshot, or is new if that is nil.
func (l *Lineage) Of(snapshot *tesselv1.Snapshot) *tesselv1.Provenance {
	switch made := snapshot.GetProvenance(); {
	case l == nil:
		return nil
	case kind.IsStart(snapshot):
		return l.replayed.Load()
	case made.GetBuild() == l.Build:
		return l.Renewed(made)
	default:
		outdated := kind.Outdated(l.Known.Load(), made, l.Build) || l.otherApply != nil && l.otherApply(snapshot)
		return &tesselv1.Provenance{Generation: made.GetGeneration(), Outdated: outdated}
	}
}

// Renewed brings a state that this build has replayed into the present generation, so that the next build need not replay it.
func (l *Lineage) Renewed(state *tesselv1.Provenance) *tesselv1.Provenance {
	if l != nil && state.GetReplayed() && !l.Outdated(state) {
		return l.replayed.Load()
	}
	return state
}

// Outdated reports whether a state may differ from what this build would replay.
func (l *Lineage) Outdated(state *tesselv1.Provenance) bool {
	if l == nil || state == l.replayed.Load() {
		return false
	}
	known := l.Known.Load()
	if !kind.Outdated(known, state, l.Build) {
		return false
	} else if !l.Provisional || state.GetBuild() != l.Build || state.Generation < known.GetFloor() {
		return true
	}
	// A deploy ashore must not stop every tractor that has yet to get it.
	return slices.ContainsFunc(known.GetChanges(), func(c *pb.KindChange) bool { return c.Finder == l.Build && c.Generation > state.Generation })
}

// Unchecked reports whether a state rests on another build's snapshot that has not been compared with a replay.
func (l *Lineage) Unchecked(state *tesselv1.Provenance) bool {
	return l != nil && state.GetBuild() == 0
}

// Vouched is the provenance of a state whose snapshot has agreed with a replay of all its entries, or of the last.
func (l *Lineage) Vouched(state *tesselv1.Provenance, replayed bool) *tesselv1.Provenance {
	return l.Renewed(&tesselv1.Provenance{Build: l.Build, Generation: state.GetGeneration(), Replayed: replayed})
}

// Same reports whether two snapshots hold one state.
func (l *Lineage) Same(a, b *tesselv1.Snapshot) bool {
	return bytes.Equal(a.Data, b.Data) || l != nil && l.sameState != nil && l.sameState(a.Data, b.Data)
}

// RecentChange is for tesselv1.Stalled.
func (l *Lineage) RecentChange(now time.Time) string {
	if l == nil {
		return ""
	}
	for _, c := range slices.Backward(l.Known.Load().GetChanges()) {
		if now.Sub(time.UnixMilli(c.UnixMs)).Abs() < changeMemory {
			return fmt.Sprintf("%q: a replay of %s differs from its snapshot", l.kind, c.Subject)
		}
	}
	return ""
}

// Precedes reports whether a replay from one snapshot should lead to another.
func (l *Lineage) Precedes(first, next *tesselv1.Snapshot) bool {
	return first.Provenance.GetGeneration() == next.Provenance.GetGeneration() && !l.Outdated(l.Of(first))
}

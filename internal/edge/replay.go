package edge

import (
	"bytes"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// replayFile has the progress of a host that is slow to replay the journal, as a pb.Replay. It is only a cache.
const replayFile = "replay"

// keepReplay reports whether a snapshot is such progress. Any other ends the replay.
func (l *ledger) keepReplay(snapshot *tesselv1.Snapshot) bool {
	l.mu.Lock()
	spooled, head := l.snapshot, l.head
	l.mu.Unlock()
	if snapshot.Position >= head {
		_ = l.Env.FS.Remove(l.data.Path(replayFile)) // There is seldom one.
		return false
	}
	if err := l.data.Save(replayFile, &pb.Replay{Hash: spooled.GetHash(), Snapshot: snapshot, Build: l.Build}); err != nil {
		l.Log.Warn("the progress of a replay cannot be kept", "error", err)
	}
	return true
}

// keptReplay returns nil unless there is progress towards the spool's snapshot.
func (l *ledger) keptReplay() *tesselv1.Snapshot {
	kept := new(pb.Replay)
	err := l.data.Load(replayFile, kept)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil || !bytes.Equal(kept.Hash, l.snapshot.GetHash()) {
		return nil
	}
	return kept.Snapshot
}

// resumeReplay puts progress that has reached the spool's snapshot in its place, if that is of the same chain.
// Another build may be unable to read it, and would then have lost the one that it can.
func (l *ledger) resumeReplay() {
	kept := new(pb.Replay)
	if err := l.data.Load(replayFile, kept); err != nil || kept.Snapshot == nil || kept.Build != l.Build {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if from, to := l.snapshot.GetPosition(), kept.Snapshot.Position; to < from+uint64(len(l.tail)) && l.inTail(kept.Snapshot) {
		l.snapshot, l.resumed, l.tail = kept.Snapshot, kept.Snapshot, l.tail[to-from:]
	}
}

// inTail reports whether a snapshot is of the spool's snapshot's entry, or of one in the tail.
func (l *ledger) inTail(snapshot *tesselv1.Snapshot) bool {
	from, to := l.snapshot.GetPosition(), snapshot.GetPosition()
	return to >= from && to <= from+uint64(len(l.tail)) && bytes.Equal(l.tailHashes()[to-from][:], snapshot.GetHash())
}

// ResumesReplay implements host.Provisional.
func (l *ledger) ResumesReplay() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.resumed != nil && l.resumed == l.snapshot
}

// tailHashes has the hash of the snapshot's position, and then one for each entry of the tail.
func (l *ledger) tailHashes() []chain.Hash {
	hashes := append(make([]chain.Hash, 0, len(l.tail)+1), chain.Origin(l.Subject))
	copy(hashes[0][:], l.snapshot.GetHash())
	for i, raw := range l.tail {
		hashes = append(hashes, chain.Next(hashes[i], raw))
	}
	// The site's entries were encoded again for the spool, and a release that lacks one of their fields puts that elsewhere.
	_, hashes[len(l.tail)] = l.mirror.Head()
	return hashes
}

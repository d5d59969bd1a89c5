package edge

import (
	"bytes"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// replayFile has the progress of a host that passed over the spool's snapshot, and replays the journal before it.
// It is an Image with that progress, and with the hash of the spool's snapshot, which ties it to one chain. It is only a cache.
const replayFile = "replay"

// keepReplay reports whether a snapshot is such progress. Any other ends the replay.
func (l *ledger) keepReplay(snapshot *tesselv1.Snapshot) bool {
	l.mu.Lock()
	passedOver, head := l.snapshot, l.head
	l.mu.Unlock()
	if snapshot.Position >= head {
		_ = l.Env.FS.Remove(l.data.Path(replayFile)) // There is seldom one.
	}
	if snapshot.Position >= passedOver.GetPosition() {
		return false
	}
	if err := l.data.Save(replayFile, &pb.Image{Hash: passedOver.Hash, Snapshot: snapshot}); err != nil {
		l.Log.Warn("the progress of a replay cannot be kept", "error", err)
	}
	return true
}

// keptReplay returns nil unless there is progress towards the spool's snapshot.
func (l *ledger) keptReplay() *tesselv1.Snapshot {
	kept := new(pb.Image)
	err := l.data.Load(replayFile, kept)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil || !bytes.Equal(kept.Hash, l.snapshot.GetHash()) {
		return nil
	}
	return kept.Snapshot
}

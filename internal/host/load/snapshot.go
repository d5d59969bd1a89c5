package load

import (
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// Callers' steps queue behind snapshots. So while this many bytes of them are on their way, others are put off to their subjects' next steps.
const (
	shardSnapshotBytes = 1 << 20
	hostSnapshotBytes  = 4 << 20
)

// HasRoomForSnapshot lets no other shard, which may be stuck, keep a tail growing for ever.
func (t *Shard) HasRoomForSnapshot(of *decide.Tail) bool {
	long := of.Entries >= decide.MaxTailEntries || of.Bytes >= 2*max(hostSnapshotBytes, of.StateBytes)
	return t.snapshotting.Load() < shardSnapshotBytes && (long || t.loader.snapshotting.Load() < hostSnapshotBytes)
}

// SaveSnapshot returns a channel that is closed once the shard has answered.
func (t *Shard) SaveSnapshot(id string, snapshot *tesselv1.Snapshot) <-chan struct{} {
	answered := make(chan struct{})
	save := &pb.SaveSnapshot{Subject: id, Snapshot: snapshot}
	bytes := int64(len(snapshot.Data))
	t.snapshotting.Add(bytes)
	t.loader.snapshotting.Add(bytes)
	t.Submit(&pb.Command{Command: &pb.Command_Snapshot{Snapshot: save}}, func(result *pb.Result) {
		t.snapshotting.Add(-bytes)
		t.loader.snapshotting.Add(-bytes)
		if result.Verdict == pb.Verdict_ACCEPTED {
			t.loader.Snapshots.Add(1)
		}
		close(answered)
	})
	return answered
}

// Snapshot saves one of a view, and begins its next tail. It reports whether the view may still be used.
func (t *Shard) Snapshot(k *kinds.Kind, id string, view *decide.View, tail *decide.Tail) (usable bool) {
	snapshot, err := t.guard.Encode(id, view)
	if err != nil {
		t.Log.Error("a subject cannot take a snapshot, so its restores grow slower", "subject", id, "error", err)
		*tail = decide.Tail{Sized: true, StateBytes: tail.StateBytes, SnapshotBytes: 2 * tail.Bytes}
		tail.Measured(&k.Size, nil, err)
		return !errors.Is(err, crashguard.ErrGivenUp)
	}
	*tail = decide.TailAfter(snapshot)
	t.standbys.Stash(id, view, tail, snapshot)
	t.SaveSnapshot(id, snapshot)
	return true
}

// Measure is as in package standby.
func (t *Shard) Measure(k *kinds.Kind, id string, view *decide.View, tail *decide.Tail) (usable bool) {
	return t.standbys.Measure(k, id, view, tail)
}

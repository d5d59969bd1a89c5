package load

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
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

package recovery

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// Shard is a replica whose pending work the lost steps may have done.
type Shard interface {
	// Marks reports whether the shard's format lets it make echoes of that work.
	Marks() bool
	// Abandoned returns the entry that has it do so, unless the time is 0, and go on in at least some format.
	Abandoned(unixMS int64, format uint32) []byte
}

// pending decides what becomes of a group's pending work.
type pending struct {
	// shard is nil if nothing can be marked.
	shard Shard
	ask   *pb.Rescue
}

func (r *Rescuer) pendingIn(group uint32, ask *pb.Rescue) pending {
	if shard := r.Shard(group); shard != nil && (shard.Marks() || ask.Format != 0) {
		return pending{shard, ask}
	}
	return pending{}
}

// after does not take the operator's word against that of a server which knows of a lost entry.
func (p pending) after(loss multiraft.Loss) tesselv1.PendingWork {
	switch {
	case p.shard == nil:
		return tesselv1.PendingWork_PENDING_WORK_REPEATS
	case loss.Whole:
		return tesselv1.PendingWork_PENDING_WORK_PROVED_NEW
	case p.ask.NothingLost && loss.Witnessed == 0:
		return tesselv1.PendingWork_PENDING_WORK_RULED_NEW
	default:
		return tesselv1.PendingWork_PENDING_WORK_ECHOES
	}
}

func (p pending) lastEntry(loss multiraft.Loss) []byte {
	switch {
	case p.after(loss) == tesselv1.PendingWork_PENDING_WORK_ECHOES:
		return p.shard.Abandoned(p.ask.Abandonments.Last(), p.ask.Format)
	case p.ask.GetFormat() != 0:
		return p.shard.Abandoned(0, p.ask.Format)
	}
	return nil
}

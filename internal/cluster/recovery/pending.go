package recovery

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// Shard is a replica whose pending work the lost steps may have done.
type Shard interface {
	// Abandoned returns the entry that has it make echoes of that work.
	Abandoned(unixMS int64) []byte
}

// pending decides what becomes of a group's pending work.
type pending struct {
	// shard is nil for the control group.
	shard Shard
	ask   *pb.Rescue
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
	if p.after(loss) != tesselv1.PendingWork_PENDING_WORK_ECHOES {
		return nil
	}
	return p.shard.Abandoned(p.ask.Abandonments.Last())
}

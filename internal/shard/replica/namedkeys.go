package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
)

// An older release has no voice on a whole generation of keys. So that it can decide a dispute about one, each side leads in turn and names its rows.

// lastVerdictTime is for the slowest replica, since each is judged only by its latest digest.
const lastVerdictTime = 500 * time.Millisecond

func (r *Replica) needsOlderVoice(dispute *pb.Dispute) bool {
	return shard.CoversWholeKeys(dispute.GetSlice()) && !r.Paused(r.shard) &&
		slices.ContainsFunc(caughtUpVoters(r.group.Status()), func(id multiraft.NodeID) bool {
			member, heard := r.Roster.View().Heard[r.Map().Server(uint64(id)).GetName()]
			return heard && member.GetCode().GetVersion() < shard.DigestsWholeKeys
		})
}

// putKeysToOlderVoice returns once this side has had its turn.
func (r *Replica) putKeysToOlderVoice(ctx context.Context, whole *pb.Slice) {
	for after := []byte(nil); ; {
		part := &pb.Slice{From: whole.From, To: whole.To}
		if r.state.InspectLive(func(tables shard.Reader) (err error) {
			part.Keys, err = shard.NameKeys(tables, whole, after)
			return err
		}) != nil || len(part.Keys) > 0 && !r.askAbout(ctx, part) {
			return
		}
		if len(part.Keys) == 0 {
			break
		}
		after = part.Keys[len(part.Keys)-1]
	}
	if !r.askAbout(ctx, whole) {
		return
	}
	for _, rival := range r.Dispute(r.shard).GetRivals() {
		r.group.Transfer(multiraft.NodeID(r.Map().ID(rival)))
	}
}

// askAbout has a slice compared, and gives the replicas time for their verdicts. It reports whether this one still leads in a dispute.
func (r *Replica) askAbout(ctx context.Context, slice *pb.Slice) bool {
	c := &r.comparison
	agreedAt := c.agreedAt.Load()
	c.asked.Store(slice)
	defer c.asked.Store(nil)
	r.askIf(true)
	r.awaitAgreement(ctx, agreedAt)
	return syncx.Sleep(ctx, lastVerdictTime) && r.group.Status().Leader == r.Self && r.Dispute(r.shard) != nil
}

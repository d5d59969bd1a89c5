package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// Images of all the disks that had a step look like a power cut to the site. But its continuous backup may have come further than they have.

// haltsIfBehind reports whether the site has less than its last point, which may be nil. It must come before the next point hides that.
func (s *Service) haltsIfBehind(ctx context.Context, last *pb.BackupProgress) bool {
	if last.GetCut() == nil || s.Map().Active() < version.NotesOrigins {
		return false
	}
	st, err := s.newStream(last.CloneVT(), 0)
	if err != nil {
		return false // The series says so.
	}
	defer st.hangUp()
	now, err := st.askAll(ctx, pb.BackupOrder_REPORT)
	for ; err != nil; now, err = st.askAll(ctx, pb.BackupOrder_REPORT) {
		if st.hangUp(); !syncx.Sleep(ctx, retryPause) {
			return false
		}
		s.note(time.Time{}, err)
	}
	for shard, then := range last.Cut.Shards {
		if isBehind(now[shard], then) {
			s.Log.Warn("the continuous backup has steps that a shard lacks", "shard", shard, "entries", now[shard].GetEntries(), "backed_up", then.Entries)
			return s.WentBack(fmt.Sprintf("the backup of %s in its archive has steps that its disks lack, so they have gone back", last.Cut.Taken.AsTime().Format(time.RFC3339Nano)))
		}
	}
	return false
}

// isBehind allows for what an abandonment has lost since the cut. A shard from before one that the cut follows is of a history that was given up.
func isBehind(now, cut *pb.ShardReport) bool {
	return cmp.Or(cmp.Compare(multiraft.Forcings(now.GetIndex()), multiraft.Forcings(cut.GetIndex())), cmp.Compare(now.GetEntries(), cut.GetEntries())) < 0
}

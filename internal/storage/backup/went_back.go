package backup

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Images of all the disks that had a step look like a power cut to the site. But its continuous backup may have come further than they have.

// haltedFor names the cut for which a site has halted. An operator who starts it again has chosen its disks.
func haltedFor(siteID uint64) string { return fmt.Sprintf("halted-for-%x", siteID) }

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
		if now[shard].GetEntries() >= then.Entries || forcedSince(then, now[shard]) {
			continue
		}
		if chosen, _ := s.catalog().load(ctx, haltedFor(last.SiteId)); proto.Equal(chosen.GetCut(), last.Cut) {
			return false
		}
		// If this is not saved, the site only halts once more.
		_ = s.catalog().save(ctx, haltedFor(last.SiteId), &pb.BackupProgress{Cut: last.Cut})
		s.WentBack(fmt.Sprintf("the backup of %s in its archive has steps of shard %d that its disks lack, so they have gone back",
			last.Cut.Taken.AsTime().Format(time.RFC3339), shard))
		return true
	}
	return false
}

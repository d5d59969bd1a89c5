package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Images of all the disks that had a step look like a power cut to the site. But its continuous backup may have come further than they have.

// haltsIfBehind reports whether the site lacks some of its last point, which may be nil. It must come before the next point hides that.
func (s *Service) haltsIfBehind(ctx context.Context, last *pb.BackupProgress) bool {
	if last.GetCut() == nil || s.Map().Active() < version.NotesOrigins {
		return false
	}
	st, err := s.newStream(last.CloneVT(), 0)
	if err != nil {
		return false // The series says so.
	}
	defer st.hangUp()
	for {
		halts, err := st.compareWith(ctx, last.Cut)
		if err == nil {
			return halts
		}
		if st.hangUp(); !syncx.Sleep(ctx, retryPause) {
			return false
		}
		s.note(time.Time{}, err)
	}
}

func (st *stream) compareWith(ctx context.Context, cut *pb.Cut) (halts bool, _ error) {
	now, err := st.askAll(ctx, pb.BackupOrder_REPORT)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	for shard := range uint32(len(cut.Shards)) {
		answer, err := st.AskShard(ctx, shard, pb.TimelineQuery())
		if answer.GetTimeline() == nil {
			return false, cmp.Or(err, errors.New("a shard does not give its timeline"))
		}
		if st.haltsIfShardIsBehind(now[shard], answer.GetTimeline(), cut, shard) {
			return true, nil
		}
	}
	return false, nil
}

func (s *Service) haltsIfShardIsBehind(now *pb.ShardReport, line *pb.Timeline, cut *pb.Cut, shard uint32) bool {
	if !isBehind(now, line, cut, shard) {
		return false
	}
	s.Log.Warn("the continuous backup has steps that a shard lacks", "shard", shard, "entries", now.GetEntries(), "backed_up", cut.Shards[shard].Entries)
	taken := cut.Taken.AsTime()
	return s.WentBack(fmt.Sprintf("the backup of %s in its archive has steps that its disks lack, so they have gone back", taken.Format(time.RFC3339Nano)), taken)
}

// isBehind allows for what an abandonment or an operator has given up since the cut. A shard from before an abandonment that the cut follows is of a history
// that was given up. The count of entries serves for a cut that has no moments, though new steps may make it up.
func isBehind(now *pb.ShardReport, line *pb.Timeline, cut *pb.Cut, id uint32) bool {
	then := cut.Shards[id]
	if order := cmp.Compare(multiraft.Forcings(now.GetIndex()), multiraft.Forcings(then.GetIndex())); order > 0 || cut.Taken.AsTime().UnixMilli() <= line.GetGivenUpUnixMs() {
		return false
	} else if order < 0 {
		return true
	}
	return now.GetEntries() < then.GetEntries() || shard.HasLost(line, then.Moment)
}

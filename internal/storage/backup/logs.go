package backup

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// followLogs reads the logs as far as they go, if that is due.
func (st *stream) followLogs(ctx context.Context, copying int) error {
	if st.Clock.Uptime()-st.followed < followEvery {
		return nil
	}
	// Counted from its end, or logs that are slow to read would leave a copy no time.
	defer func() { st.followed = st.Clock.Uptime() }()
	return st.copyLogs(ctx, copying, nil)
}

// copyLogs reads the log of each shard whose copy is whole or under way, up to a cut if there is one.
// It asks all servers at once, since on busy servers the round trips would otherwise take longer than the logs do to grow.
func (st *stream) copyLogs(ctx context.Context, copying int, cut *pb.Cut) error {
	led := map[*line][]uint32{}
	for shard := range uint32(st.Shards) {
		if !st.progress.Whole[shard] && int(shard) != copying {
			continue
		}
		l, err := st.logLine(ctx, shard)
		if err != nil {
			return err
		}
		led[l] = append(led[l], shard)
	}
	// A channel, since a write may wait for long.
	turn := make(chan struct{}, 1)
	var leaders errgroup.Group
	for l, shards := range led {
		leaders.Go(func() error {
			for _, shard := range shards {
				var through uint64
				if cut != nil {
					through = cut.Shards[shard].Index
				}
				if err := st.copyLog(ctx, l, turn, shard, through); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return leaders.Wait()
}

// copyLog goes up to an index, or with 0 to where the log ends now. It changes the stream only in its turn.
func (st *stream) copyLog(ctx context.Context, l *line, turn chan struct{}, shard uint32, through uint64) error {
	inTurn := func(change func() error) error {
		turn <- struct{}{}
		defer func() { <-turn }()
		return change()
	}
	passOver := func(why error) error {
		return inTurn(func() error {
			st.shun(l.server)
			return why
		})
	}
	beginAgain := func() error {
		st.progress.Marks[shard], st.progress.Whole[shard] = new(pb.CopyMark), false
		return errOutrun
	}
	for exact := through > 0; through == 0 || st.progress.Marks[shard].Index < through; {
		after := st.progress.Marks[shard]
		report, err := l.order(&pb.BackupOrder{Stage: pb.BackupOrder_SEND_LOG, Shards: []uint32{shard}, After: after, Through: through})
		switch {
		case err != nil:
			return passOver(err)
		case report.Log == nil && l.server != st.Roster.View().Leaders[shard].Link.Name:
			return passOver(fmt.Errorf("%s has trimmed the log of shard %d", l.server, shard))
		case report.Log == nil:
			return inTurn(beginAgain)
		case report.Log.Through.GetIndex() == after.Index && exact:
			return passOver(fmt.Errorf("%s is behind in shard %d", l.server, shard))
		case report.Log.Through.GetIndex() == after.Index:
			return nil
		}
		through = cmp.Or(through, report.Shards[0].Index)
		if err := inTurn(func() error {
			st.progress.Marks[shard] = report.Log.Through
			st.progress.LogBytes += report.Log.Bytes
			return st.write(ctx, &pb.BackupRecord{Shard: shard, Record: &pb.BackupRecord_Log{Log: report.Log}})
		}); err != nil {
			return err
		}
	}
	// Only a shard that has lost entries is behind what was read of it.
	if st.progress.Marks[shard].Index > through {
		return inTurn(beginAgain)
	}
	return nil
}

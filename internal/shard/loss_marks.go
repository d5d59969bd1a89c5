package shard

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Formats before 7 have no row for the record of a loss, and a site that may go back to version 6 must write none.
// But every release keeps a mark under any number, for archives, and reads no other than its site's own. Three such marks hold the record's flags.

// lossMark is one of those flags.
type lossMark uint64

const (
	// Without this one the loss is an earlier release's, which held no claims.
	lossOpened lossMark = iota + 1
	lossClosed
	undatedAllowed
)

func (m lossMark) of(unixMS int64) uint64 { return uint64(unixMS)<<2 | uint64(m) }

func (m lossMark) command(unixMS int64) *pb.Command {
	return &pb.Command{Command: &pb.Command_ArchiveMarked{ArchiveMarked: m.of(unixMS)}}
}

// OpenLoss returns the commands for the batch of a restore or an abandonment. unixMS is the epoch floor of the first, or the time of the second.
func OpenLoss(format uint32, unixMS int64) [][]byte {
	if RecordsLosses(format) || unixMS == 0 {
		return nil
	}
	return [][]byte{pb.Encode(lossOpened.command(unixMS))}
}

// RuleOnLoss returns the command that records a ruling in some format. That is nil for one which leaves no trace there.
func RuleOnLoss(format uint32, ruling *pb.LossRuling) *pb.Command {
	switch {
	case RecordsLosses(format):
		return &pb.Command{Command: &pb.Command_LossRuling{LossRuling: ruling}}
	case ruling.GetClose():
		return lossClosed.command(ruling.UnixMs)
	case ruling.GetAllowUndated():
		return undatedAllowed.command(ruling.UnixMs)
	}
	return nil
}

// firstLossMark is in 1987. Sites' ids are random, and one that passes for a mark can only make a loss seem longer.
const firstLossMark = 1 << 41

// markedLoss is the record of a shard that has no row for it.
func (v *view) markedLoss() *pb.LossRow {
	restored, abandoned := v.restoration(), v.abandonment()
	row := &pb.LossRow{UnixMs: max(int64(restored.GetEpochFloor()), abandoned.GetUnixMs())}
	if row.UnixMs == 0 {
		return nil
	}
	began := map[int64]int64{abandoned.GetUnixMs(): abandoned.GetSinceUnixMs()}
	for _, r := range slices.Concat(restored.GetEarlier(), []*pb.Restoration{restored}) {
		began[int64(r.GetEpochFloor())] = r.GetTakenUnixMs()
	}
	var closed int64
	row.SinceUnixMs = began[row.UnixMs]
	v.scan(markKey(firstLossMark), markKey(uint64(row.UnixMs+1)<<2), func(key, _ []byte) bool {
		mark := decodeNumber(key[len(key)-numberBytes:])
		switch unixMS := int64(mark >> 2); lossMark(mark & 3) {
		case lossOpened:
			// Only the last abandonment has a row. The steps that an earlier one lost came after the last closing.
			row.Open, row.SinceUnixMs = true, min(row.SinceUnixMs, cmp.Or(began[unixMS], closed))
		case lossClosed:
			if row.Open, closed = false, unixMS; unixMS != row.UnixMs {
				row.SinceUnixMs = began[row.UnixMs]
			}
		case undatedAllowed:
			row.AllowsUndated = unixMS == row.UnixMs
		}
		return true
	})
	return row
}

// onBoardWithoutRecord stands in for pb.LossRow.OnBoard. It lacks the subjects that were taken over since.
func (v *view) onBoardWithoutRecord() (subjects []string) {
	for _, a := range v.restoration().GetAwaited() {
		subjects = append(subjects, a.Subject)
	}
	if v.abandonment() == nil {
		return subjects
	}
	var tractors []uint64
	v.scanUnder(liveRunTable.key(), func(id, row []byte) bool {
		if decode[pb.RunRow](row).GetHost().IsTractor() {
			tractors = append(tractors, decodeNumber(id))
		}
		return true
	})
	for _, run := range tractors {
		subjects = append(subjects, v.subjectsIn(heldTable.key().number(run))...)
	}
	return subjects
}

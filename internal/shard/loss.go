package shard

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A restore and an abandonment leave the same record. Lost steps may have claimed any of the shard's keys, so while
// the record is open its leader decides no claim. An operator closes it, having imported the keys that outside systems
// have seen. See replica/loss.go, and journal/one-record-of-a-loss.md.

// MostWrittenOff bounds the stretches of messages that a record lists, and that one ruling writes off in a shard.
const MostWrittenOff = 256

func lossKey() rowKey { return restoreTable.key().tag('l') }

// RecordsLosses reports whether a shard that follows these rules takes pb.LossRuling.
func RecordsLosses(rules uint32) bool { return lossesAreRecorded.isIn(rules) }

// Loss returns the shard's record, which must not be changed. It is nil if the shard has lost nothing.
func (k Memo) Loss() *pb.LossRow { return k.loss }

func (v *view) loss() *pb.LossRow {
	if v.memo != nil {
		return v.memo.loss
	}
	return v.readLoss()
}

func (v *view) readLoss() *pb.LossRow {
	if row := read[pb.LossRow](v, lossKey()); row != nil {
		return row
	}
	return v.markedLoss()
}

func (rc *recovery) setLoss(row *pb.LossRow) {
	rc.memo.loss = row
	rc.write(lossKey(), row)
}

// openLoss follows the row of a restore or an abandonment.
func (rc *recovery) openLoss(sinceUnixMS, unixMS int64) {
	if !rc.follows(lossesAreRecorded) {
		rc.memo.loss = rc.readLoss()
		return
	}
	earlier := rc.loss()
	row := &pb.LossRow{UnixMs: unixMS, SinceUnixMs: sinceUnixMS, Open: true, WrittenOff: earlier.GetWrittenOff()}
	if earlier.GetOpen() {
		row.SinceUnixMs, row.OnBoard = min(sinceUnixMS, earlier.SinceUnixMs), earlier.OnBoard
	}
	rc.setLoss(row)
}

// noteOnBoard lists subjects whose tractors may have releases that the shard has lost.
func (rc *recovery) noteOnBoard(held []*pb.AwaitedRun) {
	if len(held) == 0 || !rc.follows(lossesAreRecorded) || !rc.loss().GetOpen() {
		return
	}
	row := rc.loss().CloneVT()
	for _, a := range held {
		row.OnBoard = append(row.OnBoard, a.Subject)
	}
	rc.setLoss(row)
}

// ruleOnLoss changes nothing when it is repeated. The leader has seen to it that no tractor is awaited.
func (rc *recovery) ruleOnLoss(ruling *pb.LossRuling) *tesselv1.Refusal {
	if !rc.follows(lossesAreRecorded) {
		return errUnknownCommand
	}
	row := cmp.Or(rc.loss().CloneVT(), new(pb.LossRow))
	if refused := cmp.Or(checkID("who rules", ruling.By), checkReason(ruling.Reason), CheckLoss(row, ruling)); refused != nil {
		return refused
	}
	ruling = decode[pb.LossRuling](pb.Encode(ruling)) // Its texts point into its batch, and a clone's would too.
	switch r := ruling.Ruling.(type) {
	case *pb.LossRuling_Close:
		if row.Open {
			row.Open, row.OnBoard, row.ClosedBy, row.ClosedReason = false, nil, ruling.By, ruling.Reason
		}
	case *pb.LossRuling_Open:
		row.Open, row.ClosedBy, row.ClosedReason = true, "", ""
	case *pb.LossRuling_AllowUndated:
		row.AllowsUndated = true
	case *pb.LossRuling_WriteOff:
		row.WrittenOff = WithWrittenOff(row.WrittenOff, r.WriteOff.GetLost())
	default:
		return errUnknownCommand
	}
	rc.setLoss(row)
	return nil
}

// CheckLoss refuses a ruling that is about another loss than a record's, which may be nil.
func CheckLoss(row *pb.LossRow, ruling *pb.LossRuling) *tesselv1.Refusal {
	if ruling.UnixMs != row.GetUnixMs() {
		return wrongState("the site has had another loss since; look at it again")
	}
	return nil
}

// WithWrittenOff adds to a record's list, which it may change.
func WithWrittenOff(list, more []*tesselv1.LostFiles) []*tesselv1.LostFiles {
	for _, lost := range more {
		if !slices.ContainsFunc(list, func(had *tesselv1.LostFiles) bool { return proto.Equal(had, lost) }) {
			list = append(list, lost)
		}
	}
	kept := 0
	for i, lost := range slices.Backward(list) {
		if lost.GetKeysFile() == "" {
			if kept++; kept > MostWrittenOff {
				list = slices.Delete(list, i, i+1)
			}
		}
	}
	return list
}

// describeLoss gives the shard's part of its site's record. Its leader adds what depends on the time and on files.
func (v *view) describeLoss() *pb.Answer {
	row := v.loss()
	loss := &tesselv1.Loss{
		UnixMs: row.GetUnixMs(), SinceUnixMs: row.GetSinceUnixMs(), ClosedBy: row.GetClosedBy(), ClosedReason: row.GetClosedReason(), WrittenOff: slices.Clone(row.GetWrittenOff()),
	}
	if row.GetOpen() {
		loss.AwaitedTractors = v.tractorsWithLostReleases(row)
	}
	return &pb.Answer{Answer: &pb.Answer_Loss{Loss: loss}}
}

// tractorsWithLostReleases goes by the barriers that the loss set. One falls when its tractor links, its lease lapses, or an operator says that it has stopped.
func (v *view) tractorsWithLostReleases(row *pb.LossRow) (awaited []*tesselv1.AwaitedTractor) {
	subjects := map[string]bool{}
	for _, subject := range slices.Concat(row.OnBoard, v.onBoardWithoutRecord()) {
		subjects[subject] = true
	}
	for _, subject := range slices.Sorted(maps.Keys(subjects)) {
		for _, b := range slices.Backward(v.subjectRow(subject).rare().Barriers) {
			if b.Restored && v.stands(b) {
				awaited = append(awaited, &tesselv1.AwaitedTractor{Name: v.run(b.Run).GetHost().GetName(), Subject: subject, LeaseMs: b.UntilMs - v.clock})
				break
			}
		}
	}
	return awaited
}

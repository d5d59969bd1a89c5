package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
)

func (v *view) listHeld(q *pb.ListHeld) *pb.Answer {
	held := new(pb.Held)
	if run := v.run(q.GetRun()); run != nil && !run.Ended {
		held.Subjects, held.More = v.subjectsUnder(heldTable.key().number(q.Run), q.After, pageOf(0))
	}
	for _, subject := range held.Subjects {
		if v.subjectRow(subject).PinnedTo != "" {
			held.Pinned = append(held.Pinned, subject)
		}
	}
	v.scanUnder(releaseTable.key().number(q.GetRun()), func(rest, _ []byte) bool {
		// One in doubt may stay unsettled for days, and loses nothing if its run stops.
		if v.indexedCommitment(cutText(rest)).Commitment.State == tesselv1.CommitmentState_OPEN {
			held.Releases++
		}
		return true
	})
	return &pb.Answer{Answer: &pb.Answer_Held{Held: held}}
}

// Pending lists up to limit subjects that have inbox items or unsettled
// commitments, in order, after the given one.
func Pending(tables Reader, after string, limit int) (subjects []string, err error) {
	if limit <= 0 {
		return nil, nil
	}
	err = guard(func() {
		v := &view{tables: tables}
		subjects, _ = v.subjectsUnder(pendingTable.key(), after, page{items: limit, bytes: unbounded})
	})
	return subjects, err
}

// subjectsUnder lists an index whose keys are a prefix and then a subject.
func (v *view) subjectsUnder(prefix rowKey, after string, room page) (subjects []string, more bool) {
	v.scan(slices.Clone(prefix).last(after).next(), prefix.end(), func(key, _ []byte) bool {
		if more = !room.fits(len(key) - len(prefix)); !more {
			subjects = append(subjects, string(key[len(prefix):]))
		}
		return !more
	})
	return subjects, more
}

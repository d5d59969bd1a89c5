package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func (v *view) listHeld(q *pb.ListHeld) *pb.Answer {
	held := new(pb.Held)
	run := v.run(q.GetRun())
	if run != nil && !run.Ended {
		held.Subjects, held.More = v.subjectsUnder(heldTable.key().number(q.Run), q.After, pageOf(0))
	}
	for _, subject := range held.Subjects {
		if v.subjectRow(subject).rare().PinnedTo != "" {
			held.Pinned = append(held.Pinned, subject)
		}
	}
	for _, subject := range v.commitments.owing(q.GetRun()) {
		for _, row := range v.commitments.releasedTo(q.GetRun(), subject) {
			// One in doubt may stay unsettled for days, and loses nothing if its run stops.
			c := row.Commitment
			reported := run.GetYielded() && v.reported(v.subjectRow(subject), c)
			if commitment.Open.Has(c) && !reported {
				held.Releases++
			}
		}
	}
	return &pb.Answer{Answer: &pb.Answer_Held{Held: held}}
}

// Pending lists up to limit subjects that have inbox items or unsettled
// commitments, or wait for the host that they are pinned to, in order, after the given one.
func Pending(tables Reader, after string, limit int) (subjects []string, err error) {
	if limit <= 0 {
		return nil, nil
	}
	err = guard(func() {
		v := viewOf(tables)
		subjects, _ = v.subjectsUnder(pendingTable.key(), after, page{items: limit, bytes: unbounded})
	})
	return subjects, err
}

// PendingSubject is one that Pending lists.
type PendingSubject struct {
	Subject string
	// Holder is nil if it is vacant.
	Holder *tesselv1.Host
	// Need is zero unless it was asked for.
	Need
}

// Sweep is Pending with each subject's holder.
func Sweep(tables Reader, after string, limit int) (found []PendingSubject, err error) {
	err = guard(func() {
		v, prefix := viewOf(tables), pendingTable.key()
		holders := map[uint64]*tesselv1.Host{}
		v.scan(slices.Clone(prefix).last(after).next(), prefix.end(), func(key, run []byte) bool {
			id := decodeNumber(run)
			if _, known := holders[id]; !known {
				holders[id] = read[pb.RunRow](v, liveRunTable.key().number(id)).GetHost()
			}
			found = append(found, PendingSubject{Subject: string(key[len(prefix):]), Holder: holders[id]})
			return len(found) < limit
		})
	})
	return found, err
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

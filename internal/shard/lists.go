package shard

import (
	"bytes"
	"encoding/base64"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
)

// listCommitments goes by subject, and then in order of opening. A page token
// is the subject and ordinal to go on from, which both indexes are keyed by.
func (v *view) listCommitments(q *tesselv1.ListCommitmentsRequest) *pb.Answer {
	from, to, refused := commitmentRange(q)
	if refused != nil {
		return Refused(refused)
	}
	list, room := new(tesselv1.CommitmentPage), pageOf(q.GetLimit())
	// A filter may match little, so the rows that are read are bounded too.
	effort := page{items: limits.PageItems, bytes: 16 * limits.PageBytes}
	v.scan(from, to, func(key, id []byte) bool {
		subject, _ := cutText(key[1:])
		c := shown(v.indexedCommitment(subject, id))
		wanted := len(q.GetStates()) == 0 || slices.Contains(q.States, c.State)
		if effort.fits(c.SizeVT()) && (!wanted || gather(&room, &list.Commitments, c)) {
			return true
		}
		list.NextPageToken = base64.RawURLEncoding.EncodeToString(key[1:])
		return false
	})
	return &pb.Answer{Answer: &pb.Answer_Commitments{Commitments: list}}
}

func commitmentRange(q *tesselv1.ListCommitmentsRequest) (from, to rowKey, _ *tesselv1.Refusal) {
	index := openedTable
	if states := q.GetStates(); len(states) > 0 && !slices.ContainsFunc(states, tesselv1.CommitmentState.Settled) {
		index = unsettledTable
	}
	prefix := index.key()
	if subject := q.GetSubject(); subject != "" {
		if refused := checkSubject(subject); refused != nil {
			return nil, nil, refused
		}
		prefix = index.of(subject)
	}
	if q.GetPageToken() == "" {
		return prefix, prefix.end(), nil
	}
	from, err := base64.RawURLEncoding.AppendDecode(index.key(), []byte(q.PageToken))
	if _, ordinal := cutText(from); err != nil || len(ordinal) != numberBytes || !bytes.HasPrefix(from, prefix) {
		return nil, nil, invalid("the page token is not from this list")
	}
	return from, prefix.end(), nil
}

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
	v.scanUnder(releaseTable.key().number(q.GetRun()), func(_, _ []byte) bool {
		held.Releases++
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

package shard

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// indexForLists keeps the indexes that only listings read.
func (m *Machine) indexForLists(e *edit[pb.CommitmentRow]) {
	id := []byte(e.name)
	if c := e.after.Commitment; c.IdempotencyKey != e.before.GetCommitment().GetIdempotencyKey() {
		m.put(keyedTable.of(c.IdempotencyKey).text(c.Subject).number(e.after.Ordinal), id)
	}
	m.reindex(doubtKey(e.before), doubtKey(e.after), id)
	m.reindex(byDeadlineKey(e.before), byDeadlineKey(e.after), id)
}

func doubtKey(row *pb.CommitmentRow) rowKey {
	if row == nil || commitment.Shown(row).State != tesselv1.CommitmentState_IN_DOUBT {
		return nil
	}
	return doubtTable.of(row.Commitment.Subject).number(row.Ordinal)
}

func byDeadlineKey(row *pb.CommitmentRow) rowKey {
	if !isUnsettled(row) || row.Commitment.Promise.GetDeadline() == nil {
		return nil
	}
	return deadlinesAt(row.Commitment.Promise.Deadline).text(row.Commitment.Subject).number(row.Ordinal)
}

func deadlinesAt(at *timestamppb.Timestamp) rowKey {
	return deadlineTable.key().number(uint64(unixMSOf(at)) ^ signBit)
}

// commitmentIndex is part of an index whose keys end with a subject and an ordinal, and whose values are ids.
type commitmentIndex struct {
	prefix, to rowKey
	// subjectAt is where the subject starts in a key.
	subjectAt int
}

// narrowestIndex covers all that a listing can match.
func narrowestIndex(q *tesselv1.ListCommitmentsRequest) commitmentIndex {
	only := func(is func(tesselv1.CommitmentState) bool) bool {
		return len(q.GetStates()) > 0 && !slices.ContainsFunc(q.States, func(s tesselv1.CommitmentState) bool { return !is(s) })
	}
	start := openedTable.key()
	switch {
	case q.GetKey() != "":
		start = keyedTable.of(q.Key)
	case only(func(s tesselv1.CommitmentState) bool { return s == tesselv1.CommitmentState_IN_DOUBT }):
		start = doubtTable.key()
	case q.GetDueBefore() != nil && q.Subject == "":
		return commitmentIndex{deadlineTable.key(), deadlinesAt(q.DueBefore).end(), 1 + numberBytes}
	case q.GetDueBefore() != nil, only(func(s tesselv1.CommitmentState) bool { return !s.Settled() }):
		start = unsettledTable.key()
	}
	prefix := start
	if q.GetSubject() != "" {
		prefix = start.text(q.Subject)
	}
	return commitmentIndex{prefix, prefix.end(), len(start)}
}

// resume returns the key that a page token stands for, or nil if it is not of this index.
func (x commitmentIndex) resume(token string) rowKey {
	if token == "" {
		return x.prefix
	}
	from, err := base64.RawURLEncoding.AppendDecode(rowKey{x.prefix[0]}, []byte(token))
	if err != nil || len(from) < x.subjectAt || !bytes.HasPrefix(from, x.prefix) {
		return nil
	}
	if _, ordinal := cutText(from[x.subjectAt:]); len(ordinal) != numberBytes {
		return nil
	}
	// A bound that is a time of day may have gone back since the last page.
	return rowKey(min(string(from), string(x.to)))
}

// listCommitments takes a key in full, and knows of overdue only as due_before.
func (v *view) listCommitments(q *tesselv1.ListCommitmentsRequest) *pb.Answer {
	if q.GetSubject() != "" {
		if refused := checkSubject(q.Subject); refused != nil {
			return Refused(refused)
		}
	}
	index := narrowestIndex(q)
	from := index.resume(q.GetPageToken())
	if from == nil {
		return Refused(invalid("the page token is not from this list"))
	}
	list, room := new(tesselv1.CommitmentPage), pageOf(q.GetLimit())
	// A filter may match little, so the rows that are read are bounded too.
	effort := page{items: limits.PageItems, bytes: 16 * limits.PageBytes}
	var h *head
	headOf := func(subject string) *head {
		if h == nil || h.subject != subject {
			h = v.head(subject)
		}
		return h
	}
	v.scan(from, index.to, func(key, id []byte) bool {
		subject, _ := cutText(key[index.subjectAt:])
		row := v.indexedCommitment(subject, id)
		if c, first := commitment.Shown(row), !effort.used; effort.fits(c.SizeVT()) {
			wanted := passes(c, q)
			var unread *SealedError
			if wanted && q.GetOpenedBefore() != nil {
				unread = stopsAtSealed(func() { wanted = v.openedAt(headOf(subject), row, &effort).Before(q.OpenedBefore.AsTime()) })
			}
			if unread != nil && first {
				must(unread) // A later one only ends the page, which keeps the work so far.
			}
			if wanted && !c.State.Settled() {
				c = v.explained(headOf(subject), c)
			}
			if unread == nil && (!wanted || gather(&room, &list.Commitments, c)) {
				return true
			}
		}
		list.NextPageToken = base64.RawURLEncoding.EncodeToString(key[1:])
		return false
	})
	return &pb.Answer{Answer: &pb.Answer_Commitments{Commitments: list}}
}

// openingTime is for the row of a commitment that an entry opens.
func (m *Machine) openingTime(entry *tesselv1.Entry) int64 {
	if m.format < 4 {
		return 0
	}
	return entry.Time.AsTime().UnixNano()
}

// openedAt returns the time of the entry that opened a commitment. For an older row it reads that entry, and counts it against a listing's effort.
func (v *view) openedAt(h *head, row *pb.CommitmentRow, effort *page) (at time.Time) {
	c := row.Commitment
	if row.OpenedUnixNs != 0 {
		return time.Unix(0, row.OpenedUnixNs)
	}
	if commitment.OfRejectedStep(c) {
		return v.rejectedOpening(h, c, effort)
	}
	v.links(h, c.OpenedAt-1, func(link Link) bool {
		effort.bytes -= len(link.Entry)
		at = decode[tesselv1.Entry](link.Entry).Time.AsTime()
		return false
	})
	return at
}

// rejectedOpening finds that time among the rejected steps, whose positions are not the journal's.
func (v *view) rejectedOpening(h *head, c *tesselv1.Commitment, effort *page) (at time.Time) {
	v.scanUnder(rejectedTable.of(h.subject), func(rest, value []byte) bool {
		if decodeNumber(rest[numberBytes:2*numberBytes]) != c.OpenedAt {
			return true
		}
		effort.bytes -= len(value)
		entry := decode[tesselv1.RejectedStep](value).Entry
		if !slices.ContainsFunc(entry.Commitments, func(change *tesselv1.CommitmentChange) bool { return change.Id == c.Id }) {
			return true
		}
		at = entry.Time.AsTime()
		return false
	})
	return at
}

// passes applies the filters that an index may not have.
func passes(c *tesselv1.Commitment, q *tesselv1.ListCommitmentsRequest) bool {
	_, rest, _ := strings.Cut(c.Subject, "/")
	kind, name, _ := strings.Cut(rest, "/")
	switch {
	case len(q.GetStates()) > 0 && !slices.Contains(q.States, c.State),
		q.GetAction() != "" && q.Action != c.Promise.GetAction(),
		q.GetKind() != "" && q.Kind != kind,
		!strings.HasPrefix(name, q.GetNamePrefix()),
		q != nil && q.Reopened != nil && *q.Reopened != c.Reopened:
		return false
	}
	deadline := c.Promise.GetDeadline()
	return q.GetDueBefore() == nil || !c.State.Settled() && deadline != nil && deadline.AsTime().Before(q.DueBefore.AsTime())
}

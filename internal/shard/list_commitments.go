package shard

import (
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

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
	v.commitments.list(index, from, func(key []byte, row *commitment.Record) bool {
		subject := row.Commitment.Subject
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

// openedAt returns the time of the entry that opened a commitment. For an older row it reads that entry, and counts it against a listing's effort.
func (v *view) openedAt(h *head, row *commitment.Record, effort *page) (at time.Time) {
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

package shard

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// listCommitments takes a key in full, and knows of overdue only as due_before.
func (v *view) listCommitments(q *tesselv1.ListCommitmentsRequest) *pb.Answer {
	if q.GetSubject() != "" {
		if refused := checkSubject(q.Subject); refused != nil {
			return Refused(refused)
		}
	}
	// A filter may match little, so what is read is bounded too.
	l := commitmentPager{view: v, q: q, index: v.indexFor(q), room: pageOf(q.GetLimit()), effort: page{items: limits.PageItems, bytes: 16 * limits.PageBytes}}
	from, at := l.index.resume(q.GetPageToken())
	if from == nil {
		return Refused(invalid("the page token is not from this list"))
	}
	if q.GetPageToken() != "" && table(from[0]) == openedTable {
		from = l.resume(from, at)
	}
	switch {
	case q.GetKey() != "":
		v.scanKeyed(from, l.index.to, l.visit)
	case table(from[0]) == openedTable:
		v.scan(from, l.index.to, l.visit)
	default:
		v.scan(from, l.index.to, l.visitUnsettled)
	}
	if l.token == "" && l.endSubject() && !l.effort.used && q.GetPageToken() == "" {
		l.addByOrigin()
	}
	if l.expiredKey != nil && len(l.found) == 0 && l.token == "" && q.GetPageToken() == "" {
		must(l.expiredKey)
	}
	page := &tesselv1.CommitmentPage{Commitments: l.found, NextPageToken: l.token, SomeExpired: l.passedExpired}
	return &pb.Answer{Answer: &pb.Answer_Commitments{Commitments: page}}
}

// commitmentPager fills one page. Those of its methods that return false have ended it, and set token.
type commitmentPager struct {
	*view
	q            *tesselv1.ListCommitmentsRequest
	index        commitmentIndex
	room, effort page
	found        []*tesselv1.Commitment
	token        string
	// owner is the last subject that visitUnsettled has met.
	owner string

	// h is the subject that it has come to. In openedTable, next is that one's next ordinal, and each that the table skips is of a
	// transient or shed commitment. Those are opened from at onwards, which is zero if none is wanted.
	h    *head
	shed *pb.ShedRow
	next uint64
	at   changeAt
	// Earlier pages have passed the subject's ordinals before this one.
	listed uint64

	// The entries that open the subject's ordinals through expired have expired. expiredKey is set if one of those had the key that is sought.
	expired       uint64
	passedExpired bool
	expiredKey    *SealedError
}

// adrift is the place of a pager that has skipped some openings unread.
var adrift = changeAt{position: math.MaxUint64}

func (l *commitmentPager) turnTo(owner string) {
	l.h, l.shed, l.at, l.listed = l.head(owner), l.commitments.shedOf(owner), changeAt{}, 0
	l.expired = l.beginningOf(l.h).GetOpened()
}

// resume returns the key to go on from. The last page may have needed no place in the journal for rows that were shed since. This one then goes back to a sparse index entry.
func (l *commitmentPager) resume(from rowKey, at changeAt) rowKey {
	owner, ordinal := cutText(from[1:])
	l.turnTo(owner)
	if l.next, l.at = decodeNumber(ordinal), at; at.position != 0 && at != adrift || l.next > l.shed.GetOrdinal() || !l.wantsFolded() {
		return from
	}
	l.listed, l.at = l.next, changeAt{}
	l.scan(openedTable.of(owner), slices.Clone(from), func(key, _ []byte) bool {
		if isSparseEntry(key) {
			from = append(from[:0], key...)
		}
		return true
	})
	return from
}

func (l *commitmentPager) visit(key, value []byte) bool {
	owner, rest := cutText(key[l.index.subjectAt:])
	if l.h == nil || l.h.subject != owner {
		if !l.endSubject() {
			return false
		}
		// Expiry drops the sparse index entries that led to the first ordinals, of which some may still be open.
		if l.turnTo(owner); l.expired > 0 && table(key[0]) == openedTable && !l.follow(1, 1) {
			return false
		}
	}
	ordinal, tag := cutNumber(rest)
	if len(tag) > 0 {
		return l.addTransient(ordinal) && l.follow(ordinal+1, decodeNumber(value))
	}
	if !l.addTransient(ordinal - 1) {
		return false
	}
	if l.next = ordinal; !l.addNamed(key, string(value)) {
		return false
	}
	l.next = ordinal + 1
	return true
}

// subjectEffort is how many commitments of one subject take as long to read as the first of another, which may be anywhere on the disk.
// Without it, a page of a large site took longer than a caller waits.
const subjectEffort = 4

// visitUnsettled is visit for an index that has all of its commitments, each with a row. It reads a subject's head only for one that passes.
func (l *commitmentPager) visitUnsettled(key, id []byte) bool {
	owner, _ := cutText(key[l.index.subjectAt:])
	if owner != l.owner {
		l.owner, l.effort.items = owner, max(l.effort.items-subjectEffort, 0)
	}
	row := l.commitments.named(owner, string(id))
	if c := commitment.Shown(row); !passes(c, l.q) {
		return l.effort.fits(c.SizeVT()) || l.endBefore(key)
	}
	if l.h == nil || l.h.subject != owner {
		l.h = l.head(owner)
	}
	return l.add(key, row)
}

func (l *commitmentPager) endSubject() bool { return l.h == nil || l.addTransient(l.h.Opened) }

func (l *commitmentPager) nextKey() rowKey { return openedTable.of(l.h.subject).number(l.next) }

func (l *commitmentPager) endBefore(key rowKey) bool {
	l.token = pageToken(key, l.at)
	return false
}

// stopAt fails if the page has got nowhere. Otherwise it only ends the page, which keeps the work so far.
func (l *commitmentPager) stopAt(key rowKey, unread *SealedError, progressed bool) bool {
	if !progressed || l.next < l.listed {
		must(unread)
	}
	return l.endBefore(key)
}

// follow takes a sparse index entry.
func (l *commitmentPager) follow(ordinal, position uint64) bool {
	if l.next, l.at = ordinal, (changeAt{}); l.wantsFolded() || l.wants(tesselv1.CommitmentState_OPEN) && l.h.UnsettledItems > 0 {
		l.at.position = position
	}
	return l.effort.fits(0) || l.endBefore(l.nextKey())
}

// wants reports whether the filters may pass one of the subject's transient commitments in some state.
func (l *commitmentPager) wants(state tesselv1.CommitmentState) bool {
	return passes(&tesselv1.Commitment{Subject: l.h.subject, State: state, Promise: &tesselv1.Promise{Action: l.q.GetAction(), Destination: l.q.GetDestination()}}, l.q)
}

// wantsFolded reports whether they may pass one from next on that is settled and has no row.
func (l *commitmentPager) wantsFolded() bool {
	return l.wants(tesselv1.CommitmentState_FULFILLED) || l.shed.GetCancelled() && l.next <= l.shed.Ordinal && l.wants(tesselv1.CommitmentState_CANCELLED)
}

// addTransient lists the commitments from next through an ordinal, none of which is lasting.
func (l *commitmentPager) addTransient(through uint64) bool {
	more := true
	if l.at.position != 0 && l.next <= through && l.h.UnsettledItems > 0 && through > l.h.UnsettledFloor {
		l.scan(unsettledTable.of(l.h.subject).number(l.next), unsettledTable.of(l.h.subject).number(through).next(), func(_, id []byte) bool {
			row := l.commitments.named(l.h.subject, string(id))
			more = l.addFolded(row.Ordinal-1) && l.addOpen(row)
			return more
		})
	}
	return more && l.addFolded(through)
}

func (l *commitmentPager) addOpen(row *commitment.Record) bool {
	if l.next, l.at = row.Ordinal, (changeAt{row.Commitment.OpenedAt, uint64(row.OpeningIndex)}); !l.add(l.nextKey(), row) {
		return false
	}
	l.next, l.at.index = l.next+1, l.at.index+1
	return true
}

// addFolded is addTransient where none is open.
func (l *commitmentPager) addFolded(through uint64) bool {
	for l.at.position != 0 && l.next <= through {
		if !l.wantsFolded() || l.at == adrift && l.history.passesOverLost {
			l.at = adrift
			break
		}
		if l.next <= l.expired {
			l.next, l.passedExpired = min(l.expired, through)+1, true
			continue
		}
		if l.at.position <= l.h.ExpiredThrough {
			l.at = changeAt{position: l.h.ExpiredThrough + 1}
		}
		from := l.at
		f := folder{view: l.view, of: l.h, next: from, last: from.position + sparseEntryGap, left: int(min(through-l.next, limits.PageItems)) + 1, shed: l.shed}
		unread := f.fold()
		for _, one := range f.found {
			if l.at = one.opening; !l.add(l.nextKey(), one.record) {
				return false
			}
			l.next++
		}
		if l.at, l.effort.bytes = f.next, l.effort.bytes-f.bytesRead; unread != nil {
			if progressed := l.effort.used || l.at != from; !l.history.passesOverLost || !unread.isLost() || progressed && l.next >= l.listed {
				return l.stopAt(l.nextKey(), unread, progressed)
			}
			l.at = adrift
			break
		}
		if len(f.found) == 0 {
			l.at = changeAt{} // The token was of another history.
		}
	}
	return true
}

// addNamed lists a commitment that has a row in the index. Only under a key can it have no row of its own.
func (l *commitmentPager) addNamed(key rowKey, id string) bool {
	if l.q.GetKey() == "" {
		return l.addLasting(key, l.commitments.named(l.h.subject, id))
	}
	var row *commitment.Record
	if unread := stopsAtSealed(func() { row = l.lookUp(id) }); unread.Expired() != nil && l.history.passesOverLost {
		// Whoever claims the used keys again must take this one to be used.
		chosen, _ := subject.ChosenKey(SiteOf(l.h.subject), l.q.Key)
		promise := &tesselv1.Promise{Key: chosen}
		row = &commitment.Record{Commitment: &tesselv1.Commitment{Subject: l.h.subject, Id: id, Promise: promise, State: tesselv1.CommitmentState_FULFILLED, OpenedAt: l.h.ExpiredThrough}}
	} else if unread.Expired() != nil {
		l.expiredKey, l.passedExpired = unread, true
	} else if unread != nil {
		return l.stopAt(key, unread, l.effort.used)
	}
	return row == nil || l.add(key, row)
}

// addLasting moves on in the journal too, since the row may be shed before the next page.
func (l *commitmentPager) addLasting(key rowKey, row *commitment.Record) bool {
	if !l.add(key, row) {
		return false
	}
	switch c := row.Commitment; {
	case l.at.position == 0 || commitment.OfRejectedStep(c):
	case l.at.position < c.OpenedAt:
		l.at = changeAt{c.OpenedAt, 1}
	case l.at.position == c.OpenedAt:
		l.at.index++
	}
	return true
}

// lookUp reads the journal only if what is folded is wanted.
func (l *commitmentPager) lookUp(id string) *commitment.Record {
	if l.wantsFolded() {
		return l.lookUpCommitment(l.h, id)
	}
	return l.commitments.find(l.h.subject, id)
}

// addByOrigin finds the commitment whose id is in the key, if no row lists it so: it is transient, or has a chosen key.
func (l *commitmentPager) addByOrigin() {
	id := subject.CommitmentIn(l.q.GetKey())
	origin := commitment.OriginOf(id)
	if origin.Position == 0 {
		return
	}
	l.scanUnder(taggedKey(origin.Tag), func(owner, _ []byte) bool {
		if l.q.Subject != "" && l.q.Subject != string(owner) {
			return true
		}
		l.turnTo(string(owner))
		l.next = 0
		row := l.lookUp(id)
		if row == nil {
			return true
		}
		l.add(nil, row) // The first always fits.
		return false
	})
}

// add lists a commitment, if it passes the filters.
func (l *commitmentPager) add(key rowKey, row *commitment.Record) bool {
	if l.next < l.listed {
		return true
	}
	c, progressed := commitment.Shown(row), l.effort.used
	if !l.effort.fits(c.SizeVT()) {
		return l.endBefore(key)
	}
	wanted := passes(c, l.q)
	if before := l.q.GetOpenedBefore(); wanted && before != nil {
		if unread := stopsAtSealed(func() { wanted = l.openedAt(l.h, row, &l.effort).Before(before.AsTime()) }); unread != nil {
			return l.stopAt(key, unread, progressed)
		}
	}
	return !wanted || gather(&l.room, &l.found, withWaitsStart(l.explained(l.h, c), row)) || l.endBefore(key)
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
	if c.OpenedAt <= h.ExpiredThrough {
		return time.Time{}
	}
	v.checkedLinks(h, c.OpenedAt-1, nil, func(link Link) bool {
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
		commitment.FailsNewerFilters(c, q),
		q != nil && q.Reopened != nil && *q.Reopened != c.Reopened:
		return false
	}
	deadline := c.Promise.GetDeadline()
	return q.GetDueBefore() == nil || !c.State.Settled() && deadline != nil && deadline.AsTime().Before(q.DueBefore.AsTime())
}

// withWaitsStart takes a commitment that has been explained, whose wait is therefore its own.
func withWaitsStart(c *tesselv1.Commitment, row *commitment.Record) *tesselv1.Commitment {
	if c.Wait != nil && row.OpenedUnixNs != 0 {
		c.Wait.Since = timestamppb.New(time.Unix(0, row.OpenedUnixNs))
		if earliest := c.Promise.GetEarliestStart(); earliest.AsTime().After(c.Wait.Since.AsTime()) {
			c.Wait.Since = earliest
		}
	}
	return c
}

package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pagetoken"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// listLabelled answers a listing that has labels or a due time among its filters. It knows of late only as due_before.
func (v *view) listLabelled(q *tesselv1.ListSubjectsRequest, after string) *pb.Answer {
	l := labelPager{view: v, q: q, part: caseless(q.NameContains), from: beyond(after), passed: after, end: "\xff"}
	in := byLabelTable
	if q.DueBefore != nil {
		in, l.end, l.subjectAt = byDueTable, pagetoken.DuePlace(q.DueBefore, ""), numberBytes
	}
	for _, filter := range q.Labels {
		label, err := subject.ParseLabel(filter)
		if err != nil {
			return Refused(asInvalid(err))
		}
		l.indexes = append(l.indexes, in.labelled(label))
	}
	if l.indexes == nil {
		l.indexes = append(l.indexes, in.labelled(nil))
	}
	for l.from < l.end && l.page.NextPageToken == "" {
		l.scanFirst()
	}
	return &pb.Answer{Answer: &pb.Answer_Subjects{Subjects: &l.page}}
}

// labelPager fills a page with the places that all of some indexes have. A place is as in package pagetoken.
// Whichever index lacks one says where to go on, so the cost follows the shortest of them.
type labelPager struct {
	*view
	q       *tesselv1.ListSubjectsRequest
	part    string
	indexes []rowKey
	// subjectAt is where the subject starts in a place.
	subjectAt int
	// The page accounts for all up to passed, and no match lies between that and from.
	passed, from, end string
	seen              int
	page              tesselv1.SubjectPage
}

// scanFirst reads the first index until the page ends, or a seek is better.
func (l *labelPager) scanFirst() {
	index, from := l.indexes[0], l.from
	l.from = l.end
	l.scan(slices.Clone(index).last(from), slices.Clone(index).last(l.end), func(key, _ []byte) bool {
		if len(l.page.Subjects) == pagetoken.Limit(l.q) || l.seen == limits.PageItems {
			l.page.NextPageToken = pagetoken.Token(l.passed)
			return false
		}
		place := string(key[len(index):])
		l.seen, l.passed = l.seen+1, place
		if next := l.nextCandidate(place); next != place {
			l.from = next
			return false
		}
		if id := place[l.subjectAt:]; nextMatch(id, l.q) == id && nameContains(id, l.part) {
			s := l.summary(id)
			if (l.q.Host == "" || s.Holder.GetName() == l.q.Host) && (!l.q.Rejected || s.RejectedCount > 0) {
				l.page.Subjects = append(l.page.Subjects, s)
			}
		}
		return true
	})
}

// nextCandidate is a place itself if the other indexes have it, and otherwise the first that may match.
func (l *labelPager) nextCandidate(place string) string {
	if l.subjectAt == 0 {
		if next := nextMatch(place, l.q); next == "" {
			return l.end
		} else if next != place {
			return next
		}
	}
	for _, index := range l.indexes[1:] {
		if _, found := l.get(slices.Clone(index).last(place)); found {
			continue
		}
		next := l.end
		l.scan(slices.Clone(index).last(place), slices.Clone(index).last(l.end), func(key, _ []byte) bool {
			next = string(key[len(index):])
			return false
		})
		return next
	}
	return place
}

// countLate gives the most overdue as its example.
func (v *view) countLate(s *tesselv1.Stalled, now time.Time) {
	index := byDueTable.labelled(nil)
	v.scan(index, slices.Clone(index).last(pagetoken.DuePlace(timestamppb.New(now), "")), func(key, _ []byte) bool {
		if s.Late++; s.Late == 1 {
			id := string(key[len(index)+numberBytes:])
			s.LateExample = fmt.Sprintf("%s, due by %s", id, dueInWords(v.labelsOf(id).GetDue()))
		}
		return s.Late < limits.PageItems
	})
}

func dueInWords(due *tesselv1.Due) string {
	at := due.GetBy().AsTime().Format(time.RFC3339)
	if due.GetReason() == "" {
		return at
	}
	return fmt.Sprintf("%s: %q", at, due.Reason)
}

package load

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// promptAnswer is how long a page of an inbox may take, and still count as read when it came.
const promptAnswer = time.Second

// WhenRead returns the uptime at which a shard read a page of an inbox, which was asked for at asked and has just come.
// Its requests expire by the time since. A slow answer may have waited before it was read or after, so the shard's
// clock is read again, by an answer that is small. The result is never early, and late by at most limits.CommandAge.
func WhenRead(subject string, page *pb.Inbox, asked time.Duration, clock env.Clock, query func(*pb.Query) (*pb.Answer, error)) (time.Duration, error) {
	came := clock.Uptime()
	expires := func(item *tesselv1.InboxItem) bool { return item.GetRequest().GetExpires() != nil }
	if came-asked <= promptAnswer || page.GetReadAtUnixMs() == 0 || !slices.ContainsFunc(page.Items, expires) {
		return came, nil
	}
	for now := came; ; {
		answer, err := query(InboxQuery(subject, math.MaxUint64))
		if err != nil {
			return 0, err
		}
		askedAgain := now
		if now = clock.Uptime(); now-askedAgain <= limits.CommandAge {
			since := time.UnixMilli(answer.GetInbox().GetReadAtUnixMs()).Sub(time.UnixMilli(page.ReadAtUnixMs))
			return min(max(now-max(since, 0), asked), came), nil // A wall clock may have jumped.
		}
	}
}

// InboxQuery asks for the page after a sequence.
func InboxQuery(subject string, after uint64) *pb.Query {
	return &pb.Query{Relaxed: true, Query: &pb.Query_Inbox{Inbox: &pb.ReadInbox{Subject: subject, After: after}}}
}

// ScanInbox visits a subject's items after a sequence, and returns the last page.
func (t *Shard) ScanInbox(id string, after uint64, visit func(*tesselv1.InboxItem)) (*pb.Inbox, error) {
	for {
		answer, err := t.Query(InboxQuery(id, after))
		page := answer.GetInbox()
		for _, item := range page.GetItems() {
			after = item.Sequence
			visit(item)
		}
		if !page.GetMore() || len(page.Items) == 0 {
			return page, err
		}
	}
}

// TimedQuery also says when the shard read the page of the inbox that the answer may have.
func (t *Shard) TimedQuery(id string, q *pb.Query) (_ *pb.Answer, readAt time.Duration, _ error) {
	asked := t.Clock.Uptime()
	answer, err := t.Query(q)
	if err == nil {
		readAt, err = WhenRead(id, cmp.Or(answer.GetInbox(), answer.GetImage().GetInbox()), asked, t.Clock, t.Query)
	}
	return answer, readAt, err
}

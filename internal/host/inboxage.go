package host

import (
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
		answer, err := query(inboxQuery(subject, math.MaxUint64))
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

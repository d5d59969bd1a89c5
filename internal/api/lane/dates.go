package lane

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Only its date tells the retry of a lost request from a new one. So a date must be one that could tell: not so late that it would
// still pass after a loss, nor so early that the id may have been forgotten. After a loss, a request must have one.
// These rules are for an id of which there is no record.

// memoryMS is how long an id is surely remembered, and so how long a retry may come after a loss.
var memoryMS = limits.RequestMemory.Milliseconds()

// Losses has the times of a site's last restore and abandonment, as in tesselv1.Routes.
type Losses struct {
	Era             uint64
	AbandonedUnixMS int64
}

// LossesIn takes nil too.
func LossesIn(routes *tesselv1.Routes) Losses {
	return Losses{routes.GetEra(), routes.GetAbandonedUnixMs()}
}

// Last is the time of the later one, or 0.
func (l Losses) Last() int64 {
	if l.Era <= FirstEra {
		return l.AbandonedUnixMS
	}
	return max(int64(l.Era), l.AbandonedUnixMS)
}

// DatesNeededUntil is when the last retry of a request can come that was lost at some time.
func DatesNeededUntil(lossUnixMS int64) int64 {
	if lossUnixMS == 0 {
		return 0
	}
	return lossUnixMS + memoryMS
}

// told returns the date that a caller gave, or 0. One that a client added says only that the id was in use by then.
// Clients of version 6 do not mark theirs, but the Go client's are those of Date.
func (l Losses) told(req *tesselv1.SendRequest) int64 {
	date, era := req.FirstSentUnixMs, int64(l.Era)
	if req.DatedByClient || date <= FirstEra+1 || date == era || date == era+1 || date == l.AbandonedUnixMS {
		return 0
	}
	return date
}

// Untimely refuses a request whose date is ahead of the site's time, or further back than ids are remembered. Otherwise it returns nil.
func (l Losses) Untimely(req *tesselv1.SendRequest, now env.Bounds) *tesselv1.Receipt {
	told, made := l.told(req), MadeAt(req.RequestId)
	if told == 0 && made == 0 {
		return nil
	}
	reached, unreached := now.UnixMilli()
	ahead := told - unreached
	if told == 0 && made < unreached+3*memoryMS { // Further off, it is no time at all.
		ahead = made - unreached
	}
	switch {
	case ahead > limits.DateAhead.Milliseconds():
		return refusal.Receipt(refusal.New(refusal.FutureDate, "the request %q is dated %v ahead of the site's time, and the limit is %v; see to the caller's clock",
			req.RequestId, (time.Duration(min(ahead, 1<<40)) * time.Millisecond).Round(time.Second), limits.DateAhead))
	case told != 0 && told < reached-memoryMS:
		receipt := refusal.Receipt(refusal.New(refusal.Superseded,
			"the request %q was first sent at %s, and ids are remembered for %v, so it may have run and been forgotten",
			req.RequestId, time.UnixMilli(told).UTC().Format(time.RFC3339), limits.RequestMemory))
		receipt.AbandonedUnixMs = l.AbandonedUnixMS // The date may be that of an earlier one, from a tractor.
		return receipt
	}
	return nil
}

// LacksDate reports whether a request may be the retry of one that was lost within a day before some time, and has no date to tell.
func (l Losses) LacksDate(req *tesselv1.SendRequest, nowUnixMS int64) bool {
	last := l.Last()
	if nowUnixMS >= DatesNeededUntil(last) {
		return false
	}
	if EraOf(req.RequestId) != 0 { // Whoever made the name dates it truly, and the name tells of a restore by itself.
		return (req.FirstSentUnixMs == 0 || req.DatedByClient) && last == l.AbandonedUnixMS
	}
	made := MadeAt(req.RequestId)
	return l.told(req) == 0 && (made <= last-2*memoryMS || made >= last+3*memoryMS)
}

// IsNew reports whether a request is on its first way, under a name that was just made for it. Whoever sends such a name again sets retry.
func IsNew(req *tesselv1.SendRequest) bool {
	return !req.Retry && req.FirstSentUnixMs == 0 && EraOf(req.RequestId) != 0
}

// NeedsDate refuses a request that LacksDate.
func NeedsDate(id string) *tesselv1.Receipt {
	return refusal.Receipt(refusal.New(refusal.NeedsDate, "the request %q has no date, so it may have run in steps that a restore or an abandonment lost; "+
		"set first_sent_unix_ms to when it was first sent, which is now only if it never was", id))
}

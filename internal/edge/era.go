package edge

import (
	"cmp"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// siteRoutes are what a tractor tells its callers of its site. Their era, which dates the ids that are made on board, is the latest that it has heard of.
type siteRoutes struct {
	atomic.Pointer[tesselv1.Routes]
}

func (r *siteRoutes) hear(era uint64, abandonedUnixMS int64) {
	for old := r.Load(); era > old.GetEra() || abandonedUnixMS > old.GetAbandonedUnixMs(); old = r.Load() {
		routes := old.CloneVT()
		routes.Era, routes.AbandonedUnixMs = max(era, old.Era), max(abandonedUnixMS, old.AbandonedUnixMs)
		r.CompareAndSwap(old, routes)
	}
}

// era is that of the history which the tractor's chain and its memory of ids belong to.
func (l *ledger) era() uint64 { return l.epochFloor + lane.FirstEra }

// mayHaveLost is the answer to an id that the tractor does not know, if a restore or an abandonment may be why. Otherwise it is nil.
func (l *ledger) mayHaveLost(req *tesselv1.SendRequest) *tesselv1.Receipt {
	sent := req.FirstSentUnixMs
	if l.rejectedWhileStale(req.RequestId, req.Sequence) {
		sent = lane.Date(l.era(), 0)
	}
	return cmp.Or(lane.Forgotten(l.era(), req.RequestId, req.FirstSentUnixMs), lane.Abandoned(l.abandonedUnixMS, l.era(), req.RequestId, sent))
}

// judgeDate is the answer to an id that the tractor does not know, if its date cannot rule out a retry. Otherwise it is nil.
func (t *Tractor) judgeDate(req *tesselv1.SendRequest) *tesselv1.Receipt {
	if lane.IsNew(req) {
		return nil
	}
	l, now := t.ledger, t.ledger.clock.Bounds()
	lost := lane.Losses{Era: l.era(), AbandonedUnixMS: l.abandonedUnixMS}
	// A client dates its retries by the routes, which may have the abandonment of another shard.
	told := lane.Losses{Era: lost.Era, AbandonedUnixMS: t.routes.Load().GetAbandonedUnixMs()}
	if told.AbandonedUnixMS > lost.AbandonedUnixMS && req.FirstSentUnixMs == told.AbandonedUnixMS {
		req = &tesselv1.SendRequest{RequestId: req.RequestId, FirstSentUnixMs: lane.Date(lost.Era, lost.AbandonedUnixMS), DatedByClient: req.DatedByClient}
	}
	if receipt := lost.Untimely(req, now); receipt != nil {
		return receipt
	}
	if reached, _ := now.UnixMilli(); !l.allowsUndated && lost.LacksDate(req, reached) {
		return lane.NeedsDate(req.RequestId)
	}
	return nil
}

// rejectedWhileStale reports whether a request had a rejected step in a chain from before the last abandonment, whose time later epochs are above.
func (l *ledger) rejectedWhileStale(name string, sequence uint64) bool {
	if l.abandonedUnixMS == 0 {
		return false
	}
	known := l.requests.get(name, sequence)
	return known.GetReceipt().GetStatus() == tesselv1.Status_REJECTED && known.Id.Sequence == sequence && known.Receipt.Epoch < uint64(l.abandonedUnixMS)
}

// mayBeLeft reports whether the site may have the step of a request which the base after an abandonment did not bring back.
func (l *ledger) mayBeLeft(name string, sequence uint64) bool {
	return l.requests.displaced(name, sequence) && l.doubts(name, sequence)
}

// sawSaved reports whether the tractor remembers that a request was saved, trusted or not. If the site then has no record of it,
// it is superseded. Of what only a restore has lost, the site alone is the judge.
func (l *ledger) sawSaved(subject, name string, sequence uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	known := l.outcome(name, sequence)
	return subject == l.Subject && known != nil && !known.Undecided && (l.heardFloor <= l.epochFloor || l.requests.displaced(name, sequence))
}

// dated has the site answer a request that was saved with its first result or as superseded, by dating it before any loss.
func (l *ledger) dated(req *tesselv1.SendRequest) *tesselv1.SendRequest {
	if l.sawSaved(req.Subject, req.RequestId, req.Sequence) {
		req = req.CloneVT()
		req.FirstSentUnixMs = lane.Date(lane.FirstEra, 0)
	}
	return req
}

// currentRoutes takes in what the ledger has heard.
func (t *Tractor) currentRoutes() *tesselv1.Routes {
	l := t.ledger
	l.mu.Lock()
	era, abandoned := max(l.era(), l.heardFloor+lane.FirstEra), l.abandonedUnixMS
	l.mu.Unlock()
	t.routes.hear(era, abandoned)
	return t.routes.Load()
}

// lostToRestore is for pb.Loss.LostEpoch. A chain that has handed over has no claim to its subject.
func (l *ledger) lostToRestore(denied *pb.Result, savedEpoch uint64) uint64 {
	if denied.EpochFloor <= l.epochFloor || l.mirror.Holder() == 0 {
		return 0
	}
	return savedEpoch
}

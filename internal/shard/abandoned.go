package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	ids "github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// The steps that an abandonment gives up may have done any work that is pending in what is left. So the shard marks
// that work as a restore does, some in each batch, and its leader serves nobody until all is marked. Servers' runs end.
// A tractor's goes on, so that it can upload what it has; see stale.go. spec/pending.pml checks both.

const (
	// A batch marks no further subject once it has come to so many rows or bytes.
	markRows  = 2048
	markBytes = 4 << 20
	// unknownLoss is taken for the length of the lost history, if what is left does not say when it ended.
	unknownLoss = 24 * time.Hour
)

func abandonedKey() rowKey { return restoreTable.key().tag('a') }

// abandonment is nil unless the shard has lost steps in one.
func (v *view) abandonment() *pb.AbandonedRow {
	if v.memo != nil {
		return v.memo.abandoned
	}
	return read[pb.AbandonedRow](v, abandonedKey())
}

func (rc *recovery) setAbandonment(a *pb.AbandonedRow) {
	rc.memo.abandoned = a
	rc.write(abandonedKey(), a)
}

// Marking reports whether the shard has yet to mark some work that was pending at an abandonment. It must be given no command meanwhile.
func (k Memo) Marking() bool { return k.abandoned.GetMarkFrom() != nil }

func (rc *recovery) followAbandonment(batch *pb.Batch) {
	switch {
	case !rc.follows(abandonmentsEcho):
	case batch.AbandonedUnixMs != 0:
		rc.abandon(batch.AbandonedUnixMs)
	case batch.Marks:
		rc.markSome()
	case batch.WallUnixMs > 0:
		rc.reachedUnixMS = batch.WallUnixMs
	}
}

// abandon begins the marking, even if one is under way: no batch has moved the start of the loss since.
func (rc *recovery) abandon(unixMS int64) {
	since := cmp.Or(rc.reachedUnixMS, unixMS-unknownLoss.Milliseconds())
	rc.setAbandonment(&pb.AbandonedRow{
		SinceUnixMs: min(since, unixMS), UnixMs: unixMS, MarkFrom: rowKey{0}, EpochFloor: rc.floorOfAbandonment(unixMS),
		Undated: rc.follows(abandonmentsCoverFormatFour) && (rc.reachedUnixMS == 0 || rc.abandonment().GetUndated()),
	})
	rc.openLoss(min(since, unixMS), unixMS)
}

// echoOfAbandonment is that of what was pending then.
func (v *view) echoOfAbandonment() reecho {
	a := v.abandonment()
	until := a.UnixMs + RestoreSlack.Milliseconds()
	return reecho{echo: Echo{uint64(until - a.SinceUnixMs), until}, sinceUnixMS: a.SinceUnixMs, earlierUntilUnixMS: v.restoration().GetUntilUnixMs()}
}

const abandonedReason = "servers were abandoned, and their steps are lost"

// markSome ends one run, or else marks the work of a few subjects.
func (rc *recovery) markSome() {
	if !rc.memo.Marking() {
		return
	}
	a := rc.abandonment().CloneVT()
	a.Forcings = rc.forcings
	switch i := slices.IndexFunc(rc.runs.list, func(run *pb.Run) bool { return !run.Host.IsTractor() }); {
	case i < 0:
		a.MarkFrom = rc.markFrom(a.MarkFrom)
	case rc.live[rc.runs.list[i].Id] == nil:
		rc.runs.endYielded(rc.runs.list[i].Id, abandonedReason)
	default:
		rc.runs.endRun(rc.runs.list[i].Id, &pb.RunRow{Host: rc.runs.list[i].Host, Ended: true, KeepsPins: true}, abandonedReason)
	}
	rc.setAbandonment(a)
}

// markFrom returns the key to go on from, or nil at the end.
func (rc *recovery) markFrom(from rowKey) rowKey {
	again, done := rc.echoOfAbandonment(), usage{}
	for _, run := range rc.runs.list { // Only tractors' are left, and the lost steps may have given them releases.
		if held := heldTable.key().number(run.Id); string(held) >= string(from) {
			if done.items >= markRows {
				return held
			}
			done.items += 1 + int64(len(rc.awaitTractor(run)))
		}
	}
	for _, work := range rc.pendingWork() {
		rc.writeBack(Everything)
		for subject := rc.nextSubjectIn(work.index, from); subject != ""; subject = rc.nextSubjectIn(work.index, from) {
			if done.items >= markRows || done.bytes >= markBytes {
				return slices.Clone(work.index).last(subject)
			}
			h := rc.head(subject)
			done.add(usage{
				1 + h.InboxItems + h.ParkedItems + h.UnsettledItems + h.TimerItems + h.OutboxItems,
				h.MailBytes + h.ParkedBytes + h.UnsettledBytes + h.TimerBytes + h.OutboxBytes,
			})
			work.mark(h, again)
			rc.heads.endCommand()
			from = slices.Clone(work.index).text(subject).end()
		}
	}
	return nil
}

// nextSubjectIn returns the first subject that a key under a prefix goes on with, from some key on, or "".
func (v *view) nextSubjectIn(prefix, from rowKey) (subject string) {
	from, end := rowKey(max(string(prefix), string(from))), prefix.end()
	if string(from) < string(end) {
		v.scan(from, end, func(key, _ []byte) bool {
			subject, _ = cutText(key[len(prefix):])
			return false
		})
	}
	return subject
}

// echoPendingAshore leaves a tractor's unsettled commitments as it has them, until its chain is over.
func (rc *recovery) echoPendingAshore(h *head, again reecho) {
	rc.echoInbox(h, again)
	rc.echoRetriesOf(h, again)
	if !rc.live[h.Run].GetHost().IsTractor() {
		rc.echoUnsettled(h, again)
	}
}

// echoOfDelivery is for a message that was on its way at the abandonment. Lost steps may have taken it, and its sender not have heard.
func (rc *recovery) echoOfDelivery(q queue, front *pb.OutboxItems, outboxItem *pb.OutboxItem) Echo {
	a := rc.abandonment()
	// Another site may never date its outbox items, so only those that come soon can count.
	undated := a.GetUndated() && front.GetToForcings() > 0 && (!q.abroad() || rc.wallUnixMS < a.UnixMs+RestoreSlack.Milliseconds())
	if outboxItem.WrittenUnixMs == 0 && !undated || outboxItem.WrittenUnixMs >= a.GetUnixMs() {
		return Echo{}
	}
	return rc.echoOfAbandonment().echo
}

// staleRequestKey marks the request of a rejected stale step. That dates it, since lost steps may have run it after a takeover.
func staleRequestKey(h *head, id *tesselv1.RequestID) rowKey {
	return waitingKey(h.subject, topic{'Q'}.number(id.Sequence).last(id.Name))
}

// mayHaveLost answers a request that the shard has no record of, if it was first sent before steps were lost. Otherwise it returns nil.
func (rq *requestStore) mayHaveLost(h *head, id *tesselv1.RequestID, firstSentUnixMS int64) *tesselv1.Receipt {
	if h.RejectedSteps > 0 && rq.abandonment() != nil {
		if _, found := rq.get(staleRequestKey(h, id)); found {
			firstSentUnixMS = ids.Date(rq.era(), 0)
		}
	}
	losses := ids.Losses{Era: rq.era(), AbandonedUnixMS: rq.abandonment().GetUnixMs()}
	if losses.AbandonedUnixMS == 0 {
		return nil
	}
	// A request is asked for its date as it enters the site. This one may have done so before the abandonment.
	if receipt := ids.Abandoned(losses.AbandonedUnixMS, losses.Era, id.Name, firstSentUnixMS); receipt != nil || firstSentUnixMS != 0 || !rq.follows(lossesAreRecorded) {
		return receipt
	}
	if losses.Last() == losses.AbandonedUnixMS && !rq.loss().GetAllowsUndated() && losses.LacksDate(&tesselv1.SendRequest{RequestId: id.Name}, rq.wallUnixMS) {
		return ids.NeedsDate(id.Name)
	}
	return nil
}

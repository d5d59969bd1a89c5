package shard

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// A shard that is forced to go on may forget messages that it took. Each delivery names the count of forcings that its sender
// knows of, and is refused under any other. A new count opens a gap in every queue to that shard, as a new era does; see unkept.go.
// What is sent again is an echo. So are the messages that follow from it, and each awaits a ruling if a lost step may have sent it before.

// KnownForcings gives the forcings of each shard of the sites that have had any, as the shard last heard.
func KnownForcings(tables Reader) (forcings map[string][]uint64, err error) {
	forcings = map[string][]uint64{}
	err = guard(func() {
		viewOf(tables).scanUnder(siteTable.key(), func(site, row []byte) bool {
			forcings[string(site)] = decode[pb.SiteRow](row).Forcings
			return true
		})
	})
	return forcings, err
}

// forcingsAt gives those of a receiver's shard. site may be nil.
func forcingsAt(site *pb.SiteRow, receiver string) uint64 {
	if len(site.GetForcings()) == 0 {
		return 0
	}
	return site.Forcings[subject.Shard(receiver, len(site.Forcings))]
}

// noteForcings first lists the kept deliveries under the counts that they were made in. A late command does no harm, since the receivers refuse its counts.
func (ob *outboxStore) noteForcings(s *pb.Sending) *tesselv1.Refusal {
	if refused := checkName("the site", s.Site); refused != nil || s.Site == "" {
		return cmp.Or(refused, invalid("a site needs a name"))
	}
	row := cmp.Or(ob.site(s.Site), new(pb.SiteRow))
	if slices.Equal(row.Forcings, s.Forcings) {
		return nil
	}
	for row.First < row.Next {
		ob.dropOldestKept(s.Site, row)
	}
	row.Forcings = s.Forcings
	ob.write(siteKey(s.Site), row)
	return nil
}

// noteCut records where a journal goes on after a forced recovery. A new subject has one too, since its first entries may have been lost.
func (rc *recovery) noteCut(d *draft) {
	h := d.head
	if !rc.follows(forcingsResend) || rc.forcings <= h.Forcings {
		return
	}
	cut := &pb.OutboxItem{Position: d.entry.Position, Era: rc.restored.GetEpochFloor(), Leaps: pb.Leaps(rc.term)}
	// After a marking, what may be uploaded again is an echo, and all else is new.
	cut.Resumed = d.byTractor && (d.entry.Begin == nil || d.rebooted != 0) && !rc.unmarked(h)
	cut.SettlesSoundly = d.byTractor && rc.follows(staleStepsSettleSoundly)
	rc.write(cutsKey(h.subject), &pb.Marks{Last: append(rc.cuts(h.subject), cut)})
	if h.Forcings = rc.forcings; onlyRecords(d.entry) {
		rc.save(h)
	}
}

func cutsKey(subject string) rowKey { return cutsTable.key().last(subject) }

// cuts has the position of a journal's first entry after each forced recovery, with the era and leaps of then.
func (v *view) cuts(subject string) []*pb.OutboxItem {
	return read[pb.Marks](v, cutsKey(subject)).GetLast()
}

// forcingsBefore counts those that came before an entry, if its journal has had none since. Otherwise it is 0.
func (v *view) forcingsBefore(h *head, position uint64) uint64 {
	if h.Forcings == 0 || slices.ContainsFunc(v.cuts(h.subject), func(cut *pb.OutboxItem) bool { return cut.Position > position }) {
		return 0
	}
	return h.Forcings
}

// cutBefore returns the cut that gave up the entry which sent an outbox item, or nil.
func cutBefore(outboxItem *pb.OutboxItem, cuts []*pb.OutboxItem) *pb.OutboxItem {
	for _, cut := range cuts {
		if outboxItem.Position >= cut.Position && cmp.Or(cmp.Compare(outboxItem.Era, cut.Era), cmp.Compare(outboxItem.Leaps, cut.Leaps)) < 0 {
			return cut
		}
	}
	return nil
}

// mayRepeatLost reports whether an outbox item may be one that came before, from a step that was given up.
func (r *receiver) mayRepeatLost(outboxItem *pb.OutboxItem, cuts []*pb.OutboxItem) bool {
	return slices.ContainsFunc(r.lost, func(last *pb.OutboxItem) bool {
		cut := cutBefore(last, cuts)
		again := cut.Resumed && last.Era == outboxItem.Era && outboxItem.Position >= cut.Position && outboxItem.Position <= last.Position
		return again || outboxItem.EchoMs > 0
	})
}

// echoOfLoss lasts until now, since no shard records when its lost history ended.
func (rc *recovery) echoOfLoss(outboxItem *pb.OutboxItem) Echo {
	if outboxItem.LostSinceUnixMs == 0 || !rc.follows(forcingsResend) {
		return Echo{}
	}
	until := max(rc.wallUnixMS, outboxItem.LostSinceUnixMs) + RestoreSlack.Milliseconds()
	return Echo{uint64(until - outboxItem.LostSinceUnixMs), until}
}

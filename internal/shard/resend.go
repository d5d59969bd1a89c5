package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A site that is restored forgets the messages that it took after its backup. So a shard keeps its latest deliveries
// to each other site, and puts them back on their queues when that site's era changes. The receiver drops those that
// its backup has. It handles the rest as echoes, since each says in which era it first set out. For older deliveries, see unkept.go.

// keptBytes bounds those deliveries, for each shard and other site.
const keptBytes = 4 << 20

// SiteOf returns the site that a subject is in.
func SiteOf(subject string) string {
	site, _, _ := strings.Cut(subject, "/")
	return site
}

func siteKey(site string) rowKey                { return siteTable.key().last(site) }
func keptKey(site string, number uint64) rowKey { return keptTable.of(site).number(number) }

func (v *view) site(name string) *pb.SiteRow { return read[pb.SiteRow](v, siteKey(name)) }

// OtherSites gives the era of each site that the shard has sent to, as it last heard.
func OtherSites(tables Reader) (eras map[string]uint64, err error) {
	eras = map[string]uint64{}
	err = guard(func() {
		viewOf(tables).scanUnder(siteTable.key(), func(site, row []byte) bool {
			if era := decode[pb.SiteRow](row).Era; era != 0 {
				eras[string(site)] = era
			}
			return true
		})
	})
	return eras, err
}

func (ob *outboxStore) sending(s *pb.Sending) *tesselv1.Refusal {
	q := queue{s.From, toSubject, s.To}
	if len(s.Forcings) > 0 && ob.follows(forcingsResend) {
		return ob.noteForcings(s)
	}
	if s.GapClosed && ob.follows(journalsFillGaps) && q.check() == nil {
		ob.closeGap(q, s)
		return nil
	}
	if refused := checkName("the site", s.Site); refused != nil || s.Era == 0 || s.Site == "" {
		return cmp.Or(refused, invalid("a site needs a name and an era"))
	}
	if s.To != "" && (q.check() != nil || SiteOf(s.To) != s.Site) {
		return cmp.Or(q.check(), invalid("%s is not in the site %s", s.To, s.Site))
	}
	if s.Search != nil && ob.follows(oldDeliveriesAreSought) {
		return ob.noteSearch(s)
	}
	// An era goes back if a restore is given up, or this command comes late. Sending again is harmless then too.
	if row := cmp.Or(ob.site(s.Site), new(pb.SiteRow)); s.Era != row.Era {
		for ; row.First < row.Next; row.First++ {
			ob.requeue(read[pb.OutboxItems](ob.view, keptKey(s.Site, row.First)))
			ob.remove(keptKey(s.Site, row.First))
		}
		row.Turned = ob.follows(journalsFillGaps) && row.Era != 0
		row.Era, row.Bytes = s.Era, 0
		ob.write(siteKey(s.Site), row)
	}
	if ends, found := ob.get(q.key(queueTable)); found {
		ob.markSent(q, ends, placeOf(s.Position, s.Index), s.Era)
	}
	return nil
}

func (ob *outboxStore) markSent(q queue, ends span, last place, era uint64) {
	var unsent []*pb.OutboxItem
	ob.outboxItems(q, ends, func(outboxItem *pb.OutboxItem) bool {
		within := bytes.Compare(placeOf(outboxItem.Position, outboxItem.Index), last) <= 0
		if within && outboxItem.FirstSentIn == 0 {
			unsent = append(unsent, outboxItem)
		}
		return within
	})
	h := ob.head(q.from)
	for _, outboxItem := range unsent {
		h.OutboxBytes -= int64(outboxItem.SizeVT())
		outboxItem.FirstSentIn = era
		h.OutboxBytes += int64(outboxItem.SizeVT())
		ob.write(q.outboxItemKey(placeOf(outboxItem.Position, outboxItem.Index)), outboxItem)
	}
	ob.save(h)
}

// markSentByFirstRelease takes all that waits for a site whose era was never recorded to have set out, since the first release sent without a mark.
func (ob *outboxStore) markSentByFirstRelease() {
	for _, subject := range ob.subjectsIn(queueTable.key()) {
		var abroad []queue
		unmarked := map[queue]span{}
		prefix := queueTable.of(subject).tag(toSubject)
		ob.scan(prefix, prefix.end(), func(key, ends []byte) bool {
			if q := queueAt(key); q.abroad() {
				abroad, unmarked[q] = append(abroad, q), slices.Clone(ends)
			}
			return true
		})
		for _, q := range abroad {
			if ob.site(SiteOf(q.to)) == nil {
				ob.markSent(q, unmarked[q], placeOf(math.MaxUint64, 0), FirstEra)
			}
		}
		ob.heads.endCommand()
	}
}

// requeue puts a delivery back, ahead of all that its queue has had since.
func (ob *outboxStore) requeue(kept *pb.OutboxItems) {
	q, h := queueOf(kept), ob.head(kept.From)
	for _, outboxItem := range kept.OutboxItems {
		ob.write(q.outboxItemKey(placeOf(outboxItem.Position, outboxItem.Index)), outboxItem)
		h.OutboxItems++
		h.OutboxBytes += int64(outboxItem.SizeVT())
	}
	ob.save(h)
	ob.heads.endCommand()
	at := placeOf(kept.OutboxItems[0].Position, kept.OutboxItems[0].Index)
	if ends, found := ob.get(q.key(queueTable)); !found {
		ob.applied.Outgoing = append(ob.applied.Outgoing, q.exported())
	} else if first := span(ends).first(); bytes.Compare(first, at) < 0 {
		at = slices.Clone(first)
	}
	ob.put(q.key(queueTable), at)
}

// isStale holds for the receipt of a site that has been restored since, or of a shard that has been forced. site may be nil.
func isStale(d *pb.Delivered, site *pb.SiteRow) bool {
	return d.ToEra != 0 && d.ToEra != site.GetEra() || d.ToForcings != nil && *d.ToForcings != forcingsAt(site, d.GetTo())
}

// keepDelivery keeps outbox items that another site has taken, in place of the oldest.
func (ob *outboxStore) keepDelivery(q queue, outboxItems []*pb.OutboxItem) {
	site, kept := SiteOf(q.to), &pb.OutboxItems{From: q.from, Destination: &pb.OutboxItems_To{To: q.to}, OutboxItems: outboxItems}
	row := ob.site(site)
	for row.Bytes += uint64(kept.SizeVT()); row.Bytes > keptBytes && row.First < row.Next; {
		ob.dropOldestKept(site, row)
	}
	ob.write(keptKey(site, row.Next), kept)
	row.Next++
	ob.write(siteKey(site), row)
}

// dropOldestKept leaves the site's row for the caller to write.
func (ob *outboxStore) dropOldestKept(site string, row *pb.SiteRow) {
	oldest, _ := ob.get(keptKey(site, row.First))
	if row.Bytes -= uint64(len(oldest)); ob.follows(journalsFillGaps) {
		delivery := decode[pb.OutboxItems](oldest)
		ob.noteUnkept(queueOf(delivery), delivery.OutboxItems, row)
	}
	ob.remove(keptKey(site, row.First))
	row.First++
}

// FirstEra is the era of a site which was never restored.
const FirstEra = 1

// era is as in tesselv1.Routes.
func (c *common) era() uint64 { return c.restored.GetEpochFloor() + FirstEra }

func (rc *recovery) resent(outboxItem *pb.OutboxItem) bool {
	return outboxItem.FirstSentIn != 0 && outboxItem.FirstSentIn != rc.era()
}

// echoOfOutboxItem makes an echo of a message that the site may have handled before one of its restores. It may also have handled
// the message of which an outbox item is the echo, and then have run on for longer than the sender's earlier site did.
func (rc *recovery) echoOfOutboxItem(outboxItem *pb.OutboxItem) Echo {
	resent := rc.resent(outboxItem)
	if !rc.follows(echoesAreDated) {
		if resent {
			return Echo{MS: max(outboxItem.EchoMs, echoOfRestore(rc.restored).MS, 1)}
		}
		return Echo{MS: outboxItem.EchoMs}
	}
	echo := EchoIn(outboxItem)
	if !resent && echo.MS == 0 {
		return Echo{}
	}
	if resent {
		echo = echo.Join(cmp.Or(echoOfRestore(rc.restored), Echo{MS: 1}))
	}
	for _, r := range rc.restores() {
		if resent && outboxItem.FirstSentIn < r.EpochFloor+FirstEra {
			echo = echo.Join(echoOfRestore(r))
		} else if r.TakenUnixMs < echo.UntilUnixMS && echo.UntilUnixMS < r.UntilUnixMs {
			echo = Echo{echo.MS + uint64(r.UntilUnixMs-echo.UntilUnixMS), r.UntilUnixMs}
		}
	}
	// An older tractor has dropped its date, without which it would run out.
	echo.UntilUnixMS = cmp.Or(echo.UntilUnixMS, rc.restored.GetUntilUnixMs())
	return echo
}

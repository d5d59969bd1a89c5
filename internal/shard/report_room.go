package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// An inbox holds only a few reports on each commitment, but an answer can be large. Large ones have room of their own,
// so that they keep out no request, and nothing keeps out a small one.

func reportBytesKey(h *head) rowKey { return waitingKey(h.subject, topic{'B'}) }

// weighReport is 0 for any item that is not counted.
func (a *applying) weighReport(item *tesselv1.InboxItem) int64 {
	if size := len(item.GetReport().GetOutside().GetData()); size > limits.SmallReportBytes && a.follows(largeReportsAreBounded) {
		return int64(size)
	}
	return 0
}

func (v *view) reportBytes(h *head) int64 {
	if held, found := v.get(reportBytesKey(h)); found {
		return int64(decodeNumber(held))
	}
	return 0
}

// countReport allows for those that came before they were counted.
func (ib *inboxStore) countReport(h *head, item *tesselv1.InboxItem, sign int64) {
	weight := ib.weighReport(item)
	if weight == 0 {
		return
	}
	if before := ib.reportBytes(h); before+sign*weight > 0 {
		ib.put(reportBytesKey(h), encodeNumber(uint64(before+sign*weight)))
	} else if before > 0 {
		ib.remove(reportBytesKey(h))
	}
}

// checkReportRoom passes the repeat of one that waits.
func (m *Machine) checkReportRoom(p *pb.Post) *tesselv1.Refusal {
	weight := m.weighReport(p.Item)
	if weight == 0 {
		return nil
	}
	if refused := cmp.Or(checkSubject(p.Subject), m.checkReport(p.Item.GetReport())); refused != nil {
		return refused
	}
	h := m.head(p.Subject)
	if held := m.reportBytes(h); held+weight > limits.InboxBytes && m.waiting(h, about(p.Item)) == nil {
		return refusal.New(refusal.InboxFull, "the inbox of %s holds large reports of %d bytes", h.subject, held)
	}
	return nil
}

package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A report is early if it overtakes the step in which a tractor started its action offline. It waits beside the inbox,
// since a holder cannot take an item whose commitment it lacks. spec/early.pml is the model.

func earlyKey(subject string) rowKey  { return earlyTable.of(subject).tag('e') }
func straysKey(subject string) rowKey { return earlyTable.of(subject).tag('s') }

func (m *Machine) isEarly(h *head, report *tesselv1.Report) bool {
	if report.GetOutside() == nil || !commitment.MayBeUnsynced(report.GetOutside().Token, m.live[h.Run].GetHost(), h.Epoch, h.position) {
		return false
	}
	row := m.commitments.find(h.subject, report.Commitment)
	return row == nil || row.Commitment.Promise.GetStartsOffline()
}

// keepEarly keeps the reports on one release in the order in which they came, since the first ending counts.
func (m *Machine) keepEarly(h *head, report *tesselv1.Report) *tesselv1.Refusal {
	prefix, ordinal := earlyKey(h.subject).number(report.GetOutside().Token.Release.Position), uint64(0)
	for _, kept := range rowsUnder[tesselv1.Report](m.view, prefix) {
		if ordinal++; sameReport(kept, report) {
			return nil
		}
	}
	report.GetOutside().Stray = false
	weight := usage{1, int64(report.SizeVT())}
	if weight.exceeds(usage{h.EarlyItems, h.EarlyBytes}, usage{limits.EarlyReports, limits.EarlyReportBytes}) {
		return refusal.New(refusal.InboxFull, "%d reports, of %d bytes, wait for the tractor of %s to sync", h.EarlyItems, h.EarlyBytes, h.subject)
	}
	m.write(prefix.number(ordinal), report)
	h.EarlyItems, h.EarlyBytes = h.EarlyItems+1, h.EarlyBytes+weight.bytes
	m.save(h)
	return nil
}

// passOnEarly ends the wait of the reports whose releases are saved by now, or never can be.
func (m *Machine) passOnEarly(h *head) {
	if h.EarlyItems == 0 {
		return
	}
	end := earlyKey(h.subject).end()
	if m.live[h.Run].GetHost().IsTractor() {
		end = earlyKey(h.subject).number(h.position + 1)
	}
	var keys []rowKey
	var due, strays []*tesselv1.Report
	m.scan(earlyKey(h.subject), end, func(key, value []byte) bool {
		keys, due = append(keys, slices.Clone(key)), append(due, decode[tesselv1.Report](value))
		h.EarlyItems, h.EarlyBytes = h.EarlyItems-1, h.EarlyBytes-int64(len(value))
		return true
	})
	for i, report := range due {
		if m.remove(keys[i]); m.commitments.find(h.subject, report.Commitment) != nil {
			m.report(h.subject, report)
		} else {
			strays = append(strays, inBrief(report))
		}
	}
	if strays != nil {
		strays = append(m.strayReports(h), strays...)
		m.write(straysKey(h.subject), &pb.StraysRow{Reports: strays[max(0, len(strays)-limits.StrayReports):]})
	}
	m.save(h)
}

func inBrief(report *tesselv1.Report) *tesselv1.Report {
	return commitment.FromOutside(report.Commitment, commitment.InBrief(report.GetOutside()))
}

func sameReport(a, b *tesselv1.Report) bool {
	x, y := a.GetOutside(), b.GetOutside()
	return a.Commitment == b.Commitment && x.State == y.State && commitment.SameCall(x.Token, y.Token)
}

func (v *view) strayReports(h *head) []*tesselv1.Report {
	return read[pb.StraysRow](v, straysKey(h.subject)).GetReports()
}

// earlyReports gives the first few, without their data.
func (v *view) earlyReports(h *head, room page) (early []*tesselv1.Report) {
	if h.EarlyItems > 0 {
		v.scanUnder(earlyKey(h.subject), func(_, value []byte) bool {
			report := decode[tesselv1.Report](value)
			return gather(&room, &early, inBrief(report))
		})
	}
	return early
}

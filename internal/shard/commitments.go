package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func commitmentKey(subject, id string) rowKey { return keyRoom().commitment(subject, id) }

// keyRoom returns memory to make a key in, which stays on its caller's stack if it can.
func keyRoom() rowKey { return make(rowKey, 0, 128) }

func (k rowKey) commitment(subject, id string) rowKey {
	return k.tag(byte(commitmentTable)).text(subject).last(id)
}

func (v *view) commitment(subject, id string) *pb.CommitmentRow {
	return read[pb.CommitmentRow](v, commitmentKey(subject, id))
}

// indexedCommitment returns a commitment that an index names.
func (v *view) indexedCommitment(subject string, id []byte) *pb.CommitmentRow {
	row := v.commitment(subject, string(id))
	if row.GetCommitment() == nil {
		damaged("%q lacks commitment %q", subject, id)
	}
	return row
}

// unsettled visits a subject's open and in-doubt commitments, in order of opening.
func (v *view) unsettled(h *head, visit func(*pb.CommitmentRow) bool) {
	left := h.UnsettledItems
	if left == 0 {
		return
	}
	v.scan(unsettledTable.of(h.subject).number(h.UnsettledFloor+1), unsettledTable.of(h.subject).end(), func(_, id []byte) bool {
		left--
		return visit(v.indexedCommitment(h.subject, id)) && left > 0
	})
}

// releasesTo returns a subject's unsettled commitments that are released to a run.
func (v *view) releasesTo(run uint64, subject string) (rows []*pb.CommitmentRow) {
	v.scanUnder(releaseTable.key().number(run).text(subject), func(id, _ []byte) bool {
		rows = append(rows, v.indexedCommitment(subject, id))
		return true
	})
	return rows
}

func (m *Machine) editCommitment(d *draft, id string) *edit[pb.CommitmentRow] {
	return d.commitments.touch(id, func() *pb.CommitmentRow { return m.spareCommitment(d.head.subject, id) })
}

// spareCommitment is commitment, but its row is good only until the next draft.
func (m *Machine) spareCommitment(subject, id string) *pb.CommitmentRow {
	value, found := m.get(keyRoom().commitment(subject, id))
	if !found {
		return nil
	}
	p, release := m.spare.rows.take(), m.spare.releases.take()
	p.row.Commitment, p.commitment.Promise, p.commitment.Release = &p.commitment, &p.promise, release
	if err := p.row.UnmarshalVTUnsafe(value); err != nil {
		damaged("commitment %q of %q: %v", id, subject, err)
	}
	if release.SizeVT() == 0 {
		p.commitment.Release = nil
	}
	return &p.row
}

// editable returns a commitment's row after the step, apart from the one before it so that it may be changed.
func (m *Machine) editable(e *edit[pb.CommitmentRow]) *pb.CommitmentRow {
	if e.after == e.before {
		p := m.spare.rows.take()
		p.row.Commitment, e.after = &p.commitment, &p.row
		if e.before != nil {
			commitment.CopyRecord(e.after, e.before)
		}
	}
	return e.after
}

// facts is what the rules of commitments need to know of the step.
func (d *draft) facts() commitment.Step {
	return commitment.Step{Entry: d.entry, Taken: d.taken, Granted: d.granted, Live: d.live, Rebooted: d.rebooted, ByTractor: d.byTractor, FirstRules: d.firstRules}
}

func (m *Machine) draftCommitments(d *draft) *tesselv1.Refusal {
	step, opened := d.facts(), d.head.Opened
	for i, change := range d.entry.Commitments {
		e := m.editCommitment(d, change.Id)
		if reason := step.Forbids(e.after, change); reason != "" {
			return wrongState("change %d, to commitment %s, is not allowed: %s", i, change.Id, reason)
		}
		commitment.Apply(m.editable(e), m.spare.releases.take(), d.head.subject, change, d.entry)
		if m.format < 4 {
			e.after.Commitment.HandedBack = false
		}
		m.draftRetry(d, change, e.after)
		if change.GetOpen() != nil {
			opened++
			e.after.Ordinal, e.after.OpenedUnixNs = opened, m.openingTime(d.entry)
		}
		d.draftClaim(i, change, e.after.Commitment)
	}
	for _, row := range m.noticed(d) {
		if refused := step.CheckHeeded(d.current(row)); refused != nil {
			return refused
		}
	}
	return nil
}

// noticed returns the commitments on which the item that a step takes may be the only word.
func (v *view) noticed(d *draft) []*pb.CommitmentRow {
	var id string
	switch notice, retry, report := d.taken.GetRunEnded(), d.taken.GetHandlerRetry(), d.taken.GetReport(); {
	case notice != nil:
		return v.releasesTo(notice.Run, d.head.subject)
	case retry != nil && retry.Commitment != d.retried:
		id = retry.Commitment
	case report.GetUnstarted():
		id = report.Commitment
	default:
		return nil
	}
	return []*pb.CommitmentRow{v.indexedCommitment(d.head.subject, []byte(id))}
}

// current returns a stored commitment as the step leaves it.
func (d *draft) current(row *pb.CommitmentRow) *pb.CommitmentRow {
	if e := d.commitments.find(row.Commitment.Id); e != nil {
		return e.after
	}
	return row
}

func isUnsettled(row *pb.CommitmentRow) bool { return commitment.Unsettled.Has(row.GetCommitment()) }

func weighCommitment(row *pb.CommitmentRow) usage {
	if !isUnsettled(row) {
		return usage{}
	}
	return usage{1, int64(row.Commitment.Promise.SizeVT())}
}

func (d *draft) checkUnsettledRoom() *tesselv1.Refusal {
	return checkRoom("unsettled commitments", usage{d.head.UnsettledItems, d.head.UnsettledBytes},
		d.commitments.growth(weighCommitment), usage{limits.Unsettled, limits.UnsettledBytes})
}

func (m *Machine) commitCommitments(d *draft) {
	h, floorLeft := d.head, false
	for _, e := range d.commitments.list {
		m.write(keyRoom().commitment(h.subject, e.name), e.after)
		m.indexCommitment(h, e)
		m.moveRetryAlarm(d, e)
		floorLeft = floorLeft || e.after.Ordinal == h.UnsettledFloor+1 && !isUnsettled(e.after)
	}
	growth := d.commitments.growth(weighCommitment)
	h.UnsettledItems += growth.items
	h.UnsettledBytes += growth.bytes
	if floorLeft {
		m.raiseUnsettledFloor(h)
	}
}

// floorProbes is how many lookups cost about as much as a scan.
const floorProbes = 16

// raiseUnsettledFloor spares later scans the deleted rows of settled commitments.
func (m *Machine) raiseUnsettledFloor(h *head) {
	if h.UnsettledItems == 0 {
		h.UnsettledFloor = h.Opened
		return
	}
	for probes := 0; probes < floorProbes && h.UnsettledFloor < h.Opened; probes++ {
		if _, unsettled := m.get(unsettledTable.of(h.subject).number(h.UnsettledFloor + 1)); unsettled {
			return
		}
		h.UnsettledFloor++
	}
	floor := h.Opened
	m.unsettled(h, func(first *pb.CommitmentRow) bool {
		floor = first.Ordinal - 1
		return false
	})
	h.UnsettledFloor = floor
}

func (m *Machine) indexCommitment(h *head, e *edit[pb.CommitmentRow]) {
	if e.before == nil {
		h.Opened = e.after.Ordinal
		m.put(openedTable.of(h.subject).number(e.after.Ordinal), []byte(e.name))
	}
	m.moveIndex(keyRoom().unsettled(e.before), keyRoom().unsettled(e.after), []byte(e.name))
	if !isUnsettled(e.after) {
		m.applied.Settled = append(m.applied.Settled, subject.HashOf(e.name))
	}
	m.indexForLists(e)
	m.moveIndex(keyRoom().release(e.before), keyRoom().release(e.after), nil)
	m.moveAlarm(deadlineKey(e.before), deadlineKey(e.after), 0)
}

// reindex moves an index row from one key to another. Either may be nil.
func (m *Machine) reindex(before, after rowKey, value []byte) {
	if string(before) == string(after) {
		return
	}
	if before != nil {
		m.remove(before)
	}
	if after != nil {
		m.put(after, value)
	}
}

// moveIndex is reindex for an index that is known to have no row at a new key.
func (m *Machine) moveIndex(before, after rowKey, value []byte) {
	if string(before) == string(after) {
		return
	}
	m.reindex(before, nil, nil)
	if after != nil {
		m.insert(after, value)
	}
}

func (k rowKey) unsettled(row *pb.CommitmentRow) rowKey {
	if !isUnsettled(row) {
		return nil
	}
	return k.tag(byte(unsettledTable)).text(row.Commitment.Subject).number(row.Ordinal)
}

func (k rowKey) release(row *pb.CommitmentRow) rowKey {
	if !isUnsettled(row) || row.Commitment.Release == nil {
		return nil
	}
	c := row.Commitment
	return k.tag(byte(releaseTable)).number(c.Release.Run).text(c.Subject).last(c.Id)
}

func deadlineKey(row *pb.CommitmentRow) rowKey {
	if !isUnsettled(row) || row.Commitment.Overdue {
		return nil
	}
	c := row.Commitment
	return alarmKey(c.Promise.GetDeadline(), c.Subject, deadlineAlarm, c.Id)
}

// confirmRelease is the last word before an action starts that has been in doubt. A holder
// may have left that doubt before it saw a ruling or a wish, and a tractor cannot be refused for it.
func (v *view) confirmRelease(c *pb.Confirm) *tesselv1.Refusal {
	if c.Commitment == "" {
		return nil
	}
	h, owed := v.head(c.Subject), v.commitment(c.Subject, c.Commitment).GetCommitment()
	switch {
	case owed.GetState() != tesselv1.CommitmentState_OPEN || owed.Release.GetPosition() != c.ReleasedAt:
		return wrongState("the commitment is no longer open under that release")
	case owed.CancelRequested, v.waiting(h, aboutRuling(owed.Id)) != nil, v.waiting(h, aboutCancel(owed.Id)) != nil:
		return wrongState("a ruling or a cancel comes first")
	}
	return nil
}

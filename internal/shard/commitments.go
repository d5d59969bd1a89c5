package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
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

// shown returns a commitment as the public sees it: in doubt from the moment
// that its run ends, before any holder has written that down.
func shown(row *pb.CommitmentRow) *tesselv1.Commitment {
	if row.Orphaned == "" || row.Commitment.State != tesselv1.CommitmentState_OPEN {
		return row.Commitment
	}
	c := shallowCopy(row.Commitment)
	c.State, c.Doubt = tesselv1.CommitmentState_IN_DOUBT, row.Orphaned
	return c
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
		if row := e.before; row != nil {
			p.row.Ordinal, p.row.Orphaned, p.row.RetryUnixMs = row.Ordinal, row.Orphaned, row.RetryUnixMs
			p.row.PassedRelease = row.PassedRelease
			p.row.OpenedUnixNs = row.OpenedUnixNs
			copyCommitment(&p.commitment, row.Commitment)
		}
	}
	return e.after
}

func (m *Machine) draftCommitments(d *draft) *tesselv1.Refusal {
	opened := d.head.Opened
	for i, change := range d.entry.Commitments {
		e := m.editCommitment(d, change.Id)
		if reason := d.forbids(e.after, change); reason != "" {
			return wrongState("change %d, to commitment %s, is not allowed: %s", i, change.Id, reason)
		}
		fold(m.editable(e).Commitment, m.spare.releases.take(), d.head.subject, change, d.entry)
		if m.format < 4 {
			e.after.Commitment.HandedBack = false
		}
		if change.GetRelease() || e.after.Commitment.Release == nil {
			e.after.Orphaned = ""
		}
		m.draftRetry(d, change, e.after)
		if change.GetOpen() != nil {
			opened++
			e.after.Ordinal, e.after.OpenedUnixNs = opened, m.openingTime(d.entry)
		}
		d.draftClaim(i, change, e.after.Commitment)
	}
	return m.checkNoticeHeeded(d)
}

// checkNoticeHeeded refuses a step that takes the only word that a release has
// ended, and leaves it open: no run would ever finish it.
func (m *Machine) checkNoticeHeeded(d *draft) *tesselv1.Refusal {
	if notice := d.taken.GetRunEnded(); notice != nil {
		for _, row := range m.releasesTo(notice.Run, d.head.subject) {
			if row = d.current(row); row.Orphaned != "" && row.Commitment.State == tesselv1.CommitmentState_OPEN {
				return wrongState("commitment %s must be put in doubt, since its run ended", row.Commitment.Id)
			}
		}
	}
	if retry := d.taken.GetHandlerRetry(); retry != nil && retry.Commitment != d.retried {
		if RetryIsDue(d.current(m.indexedCommitment(d.head.subject, []byte(retry.Commitment))).Commitment, retry) {
			return wrongState("the handler of commitment %s must run again", retry.Commitment)
		}
	}
	if report := d.taken.GetReport(); report.GetUnstarted() {
		c := d.current(m.indexedCommitment(d.head.subject, []byte(report.Commitment))).Commitment
		if c.State == tesselv1.CommitmentState_OPEN && SameRelease(c.Release, report.Release) {
			return wrongState("commitment %s must be handed back or cancelled, since its run gave it up", c.Id)
		}
	}
	return nil
}

// current returns a stored commitment as the step leaves it.
func (d *draft) current(row *pb.CommitmentRow) *pb.CommitmentRow {
	if e := d.commitments.find(row.Commitment.Id); e != nil {
		return e.after
	}
	return row
}

func isUnsettled(row *pb.CommitmentRow) bool { return row != nil && !row.Commitment.State.Settled() }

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

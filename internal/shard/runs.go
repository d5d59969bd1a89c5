package shard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Runs lists the runs that have not been fenced, by id. The list is never changed.
func (m *Machine) Runs() []*pb.Run { return m.runs }

func (m *Machine) loadRuns() {
	m.live = make(map[uint64]*pb.RunRow)
	m.scanUnder(liveRunTable.key(), func(id, row []byte) bool {
		m.live[decodeNumber(id)] = decode[pb.RunRow](row)
		return true
	})
	m.loadMemo()
	m.loadYielded()
	m.listRuns()
}

func (m *Machine) listRuns() {
	m.runs = slices.Clone(m.yielded)
	for id, run := range m.live {
		m.runs = append(m.runs, &pb.Run{Id: id, Host: run.Host, RenewedMs: run.RenewedMs})
	}
	slices.SortFunc(m.runs, func(a, b *pb.Run) int { return cmp.Compare(a.Id, b.Id) })
}

// run returns what is known of a run, or nil.
func (v *view) run(id uint64) *pb.RunRow {
	if id == 0 {
		return nil
	}
	run := v.live[id]
	if run == nil {
		run = v.memo.keptRun(id)
	}
	if run == nil && v.live == nil {
		run = read[pb.RunRow](v, liveRunTable.key().number(id))
	}
	if run == nil {
		run = v.readEnded(id)
	}
	return run
}

func (m *Machine) register(id uint64, host *tesselv1.Host) {
	if m.live[id] != nil {
		return
	}
	run := &pb.RunRow{Host: host.CloneVT()}
	run.Host.Name = strings.Clone(host.Name)
	if host.IsTractor() {
		run.RenewedMs = m.clock
	}
	m.live[id] = run
	m.write(liveRunTable.key().number(id), run)
	m.listRuns()
}

func (m *Machine) fence(f *pb.Fence) *tesselv1.Refusal {
	if refused := cmp.Or(checkRun(f.Run), checkReason(f.Reason), m.confineFence(f)); refused != nil {
		return refused
	}
	switch run := m.run(f.Run); {
	case f.Yield:
		return m.yield(f)
	case !run.GetEnded():
		m.endRun(f.Run, &pb.RunRow{Host: run.GetHost(), Ended: true, Stopped: f.Stopped, KeepsPins: f.KeepsPins}, f.Reason)
	case f.Stopped && !run.Stopped:
		run = run.CloneVT()
		run.Stopped = true
		m.writeEnded(f.Run, run)
	}
	m.endYielded(f.Run, f.Reason)
	m.stopAwaiting("", f.Run)
	return nil
}

func (m *Machine) endRun(id uint64, run *pb.RunRow, reason string) {
	if m.closeRun(id, run) {
		m.orphanAll(id, run, reason)
	}
}

// closeRun reports whether the run was live. It leaves the rows of the run's subjects alone: a subject whose run has
// ended reads as vacant, so the cost does not depend on how many it held.
func (m *Machine) closeRun(id uint64, run *pb.RunRow) bool {
	run.RenewedMs, run.ExtendedUntilMs = m.live[id].GetRenewedMs(), m.live[id].GetExtendedUntilMs()
	m.writeEnded(id, run)
	if m.live[id] == nil {
		return false
	}
	delete(m.live, id)
	m.remove(liveRunTable.key().number(id))
	m.listRuns()
	m.retries.hastenFailuresOf(id)
	m.applied.RunEnded = true
	return true
}

func (m *Machine) orphanAll(id uint64, run *pb.RunRow, reason string) {
	for _, subject := range m.commitments.owing(id) {
		h := m.head(subject)
		m.orphanReleases(h, id, run, reason, run.Stopped)
		m.save(h)
	}
}

// orphanReleases puts in doubt what a run that has lost a subject may have
// started, tells the next holder, and makes it wait out the run's lease.
func (m *Machine) orphanReleases(h *head, id uint64, run *pb.RunRow, reason string, stopped bool) {
	reason = cmp.Or(reason, "the run that had the release ended")
	found := false
	for _, row := range m.commitments.releasedTo(id, h.subject) {
		// A report that came in time has given the release back already, and a
		// holder that is out of reach may have acted on it.
		if row.Orphaned != "" || m.waiting(h, aboutUnstarted(row.Commitment)) != nil || run.Yielded && m.reported(h, row.Commitment) {
			continue
		}
		found = true
		m.commitments.orphan(row, reason)
	}
	if !found {
		return
	}
	m.enqueueOnce(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_RunEnded{RunEnded: &tesselv1.RunEnded{Run: id, Reason: reason}}})
	// A restore has set a barrier already, which an operator can lift.
	if !stopped && !slices.ContainsFunc(h.Barriers, func(b *pb.Barrier) bool { return b.Restored && b.Run == id }) {
		barrier := &pb.Barrier{Run: id, UntilMs: m.lastLeaseEnd(run)}
		if run.Host.IsTractor() && m.follows(barriersNameEpochs) {
			barrier.Epoch = m.lastHeld(h, id)
		}
		h.Barriers = append(h.Barriers, barrier)
	}
}

// quiet is for how many milliseconds an earlier run may still start an action.
func (v *view) quiet(h *head) (ms uint64) {
	for _, barrier := range h.Barriers {
		if v.stands(barrier) {
			ms = max(ms, barrier.UntilMs-v.clock)
		}
	}
	return ms
}

func (v *view) stands(barrier *pb.Barrier) bool {
	return barrier.UntilMs > v.clock && !v.run(barrier.Run).GetStopped()
}

package shard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Runs lists the runs that have not been fenced, by id. The list is never changed.
func (m *Machine) Runs() []*pb.Run { return m.runs.list }

// RunsEnrol reports whether a run must enrol under some rules.
func RunsEnrol(rules uint32) bool { return runsEnrol.isIn(rules) }

// runStore begins and ends runs, and puts in doubt what they leave released.
type runStore struct {
	*common
	commitments *commitmentStore
	inboxes     *inboxStore
	retries     *retryIndex
	// list has the live ones, and those in yielded.
	list, yielded []*pb.Run
}

func (rs *runStore) loadRuns() {
	rs.live = make(map[uint64]*pb.RunRow)
	rs.scanUnder(liveRunTable.key(), func(id, row []byte) bool {
		rs.live[decodeNumber(id)] = decode[pb.RunRow](row)
		return true
	})
	rs.loadMemo()
	rs.loadYielded()
	rs.listRuns()
}

func (rs *runStore) listRuns() {
	rs.list = slices.Clone(rs.yielded)
	for id, run := range rs.live {
		rs.list = append(rs.list, &pb.Run{Id: id, Host: run.Host, RenewedMs: run.RenewedMs})
	}
	slices.SortFunc(rs.list, func(a, b *pb.Run) int { return cmp.Compare(a.Id, b.Id) })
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

func (rs *runStore) register(id uint64, host *tesselv1.Host) {
	if rs.live[id] != nil {
		return
	}
	run := &pb.RunRow{Host: host.CloneVT()}
	run.Host.Name = strings.Clone(host.Name)
	if host.IsTractor() {
		run.RenewedMs = rs.clock
	}
	rs.live[id] = run
	rs.write(liveRunTable.key().number(id), run)
	rs.listRuns()
}

func (m *Machine) fence(f *pb.Fence) *tesselv1.Refusal {
	if refused := cmp.Or(checkRun(f.Run), checkReason(f.Reason), m.confineFence(f)); refused != nil {
		return refused
	}
	switch run := m.run(f.Run); {
	case f.Yield:
		return m.runs.yield(f)
	case !run.GetEnded():
		// A restore or an abandonment passes on no time of the last grant, since later ones may be lost.
		ended := &pb.RunRow{Host: run.GetHost(), Ended: true, Stopped: f.Stopped, KeepsPins: f.KeepsPins, GrantedBeforeMs: run.GetGrantedBeforeMs()}
		m.runs.endRun(f.Run, ended, f.Reason)
	case f.Stopped && !run.Stopped:
		run = run.CloneVT()
		run.Stopped = true
		m.runs.writeEnded(f.Run, run)
	}
	m.runs.endYielded(f.Run, f.Reason)
	m.recovery.stopAwaiting("", f.Run)
	return nil
}

func (rs *runStore) endRun(id uint64, run *pb.RunRow, reason string) {
	if rs.closeRun(id, run) {
		rs.orphanAll(id, run, reason)
	}
}

// closeRun reports whether the run was live. It leaves the rows of the run's subjects alone: a subject whose run has
// ended reads as vacant, so the cost does not depend on how many it held.
func (rs *runStore) closeRun(id uint64, run *pb.RunRow) bool {
	run.RenewedMs, run.ExtendedUntilMs = rs.live[id].GetRenewedMs(), rs.live[id].GetExtendedUntilMs()
	rs.writeEnded(id, run)
	if rs.live[id] == nil {
		return false
	}
	delete(rs.live, id)
	rs.remove(liveRunTable.key().number(id))
	rs.listRuns()
	rs.retries.hastenFailuresOf(id)
	rs.applied.RunEnded = true
	return true
}

func (rs *runStore) orphanAll(id uint64, run *pb.RunRow, reason string) {
	for _, subject := range rs.commitments.owing(id) {
		h := rs.head(subject)
		rs.orphanReleases(h, id, run, reason, run.Stopped)
		rs.save(h)
	}
}

// orphanReleases puts in doubt what a run that has lost a subject may have
// started, tells the next holder, and makes it wait out the run's lease.
func (rs *runStore) orphanReleases(h *head, id uint64, run *pb.RunRow, reason string, stopped bool) {
	reason = cmp.Or(reason, "the run that had the release ended")
	found := false
	for _, row := range rs.commitments.releasedTo(id, h.subject) {
		// A report that came in time has given the release back already, and a
		// holder that is out of reach may have acted on it.
		if row.Orphaned != "" || rs.waiting(h, aboutUnstarted(row.Commitment)) != nil || run.Yielded && rs.reported(h, row.Commitment) {
			continue
		}
		if c := row.Commitment; c.ReportWithinMs > 0 && rs.waiting(h, aboutReport(acceptedTopic, c.Id, c.Release)) != nil {
			continue
		}
		found = true
		rs.commitments.orphan(row, reason)
	}
	if !found {
		return
	}
	rs.inboxes.enqueueOnce(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_RunEnded{RunEnded: &tesselv1.RunEnded{Run: id, Reason: reason}}})
	// A restore has set a barrier already, which an operator can lift.
	if !stopped && !slices.ContainsFunc(h.rare().Barriers, func(b *pb.Barrier) bool { return b.Restored && b.Run == id }) {
		barrier := &pb.Barrier{Run: id, UntilMs: rs.lastLeaseEnd(run)}
		if run.Host.IsTractor() && rs.follows(barriersNameEpochs) {
			barrier.Epoch = rs.lastHeld(h, id)
		}
		h.rare().Barriers = append(h.rare().Barriers, barrier)
	}
}

// quiet is for how many milliseconds an earlier run may still start an action.
func (v *view) quiet(h *head) (ms uint64) {
	for _, barrier := range h.rare().Barriers {
		if v.stands(barrier) {
			ms = max(ms, barrier.UntilMs-v.clock)
		}
	}
	return ms
}

func (v *view) stands(barrier *pb.Barrier) bool {
	return barrier.UntilMs > v.clock && !v.run(barrier.Run).GetStopped()
}

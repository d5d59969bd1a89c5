package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A tractor that hands its subject over keeps the releases of the actions that it has under way, and reports on them.
// If it dies first, a takeover must reach those too, although its run is no longer the holder.

// dockedRuns lists the tractors' runs, other than the holder, whose reports a subject waits for.
func (v *view) dockedRuns(h *head) (runs []*pb.Run) {
	v.commitments.unsettled(h, func(row *commitment.Record) bool {
		id := row.Commitment.Release.GetRun()
		if id == 0 || id == h.Run || slices.ContainsFunc(runs, func(run *pb.Run) bool { return run.Id == id }) {
			return true
		}
		if run := v.run(id); run.GetHost().IsTractor() && !run.Ended && v.awaitsReport(h, row) {
			runs = append(runs, &pb.Run{Id: id, Host: run.Host})
		}
		return true
	})
	return runs
}

// dockedToOust picks the docked runs that an operator's takeover covers. One that is heard is left to report.
func (m *Machine) dockedToOust(h *head, t *pb.Takeover) (covered []*pb.Run, _ *tesselv1.Refusal) {
	if !m.follows(takeoversCoverDockedRuns) {
		return nil, nil
	}
	for _, run := range m.dockedRuns(h) {
		switch epoch := m.runs.lastHeld(h, run.Id); {
		case epoch > t.Epoch:
			return nil, wrongState("epoch %d of %s is over, and the tractor %s has held epoch %d since", t.Epoch, t.Subject, run.Host.Name, epoch)
		case slices.Contains(t.SilentRuns, run.Id), t.Epoch == h.Epoch && run.Host.Name == m.oustedTractor(h):
			covered = append(covered, run)
		case t.Stopped:
			return nil, wrongState("the tractor %s is still heard, and has an action of %s under way; let it report, or try again once it is silent", run.Host.Name, t.Subject)
		}
	}
	return covered, nil
}

func (m *Machine) oustDocked(h *head, runs []*pb.Run, t *pb.Takeover) {
	for _, run := range runs {
		var calls [][]byte
		for _, row := range m.commitments.releasedTo(run.Id, h.subject) {
			if c := row.Commitment; m.awaitsReport(h, row) {
				calls = append(calls, aboutCall(c.Id, c.Release))
			}
		}
		earlier := len(h.rare().Barriers)
		m.runs.orphanReleases(h, run.Id, m.live[run.Id], t.Reason, t.Stopped)
		for _, barrier := range h.rare().Barriers[earlier:] {
			barrier.Calls = calls
		}
	}
}

func (v *view) awaitsReport(h *head, row *commitment.Record) bool {
	return commitment.Shown(row).State == tesselv1.CommitmentState_OPEN && row.Commitment.Acceptance == nil && !v.reported(h, row.Commitment)
}

func aboutCall(id string, release *tesselv1.Release) topic {
	return aboutReport('c', id, release)
}

// endCall takes a report as word that a call is over, though it may be no news of the commitment.
// A run that has handed over starts nothing new, so after its last call there is nothing to wait for.
func (m *Machine) endCall(h *head, report *tesselv1.Report) {
	if len(h.rare().Barriers) == 0 || report.Release == nil {
		return
	}
	call := aboutCall(report.Commitment, report.Release)
	for i, barrier := range h.rare().Barriers {
		at := slices.IndexFunc(barrier.Calls, func(awaited []byte) bool { return string(awaited) == string(call) })
		if at < 0 || barrier.Run != report.Release.Run {
			continue
		}
		if barrier.Calls = slices.Delete(barrier.Calls, at, at+1); len(barrier.Calls) == 0 {
			h.rare().Barriers = slices.Delete(h.rare().Barriers, i, i+1)
		}
		m.save(h)
		return
	}
}

// lastHeld is the latest epoch that a run is known to have held. For one that has handed over, its releases tell.
func (rs *runStore) lastHeld(h *head, run uint64) (epoch uint64) {
	if h.Run == run || !rs.follows(takeoversCoverDockedRuns) {
		return h.Epoch
	}
	for _, row := range rs.commitments.releasedTo(run, h.subject) {
		epoch = max(epoch, row.Commitment.Release.Epoch)
	}
	return epoch
}

package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A run that yields hands all its subjects over in one command. For them it has ended. But as after any hand-over,
// its releases stay open and it reports on them. So it stays among Runs until a fence says that no more will come.

func (rs *runStore) yield(f *pb.Fence) *tesselv1.Refusal {
	run := rs.run(f.Run)
	if run.GetHost().IsTractor() {
		return invalid("a tractor's run cannot yield")
	}
	if run.GetEnded() {
		return nil
	}
	if rs.closeRun(f.Run, &pb.RunRow{Host: run.GetHost(), Ended: true, Yielded: true, KeepsPins: true}) {
		rs.put(yieldedRunTable.key().number(f.Run), nil)
		rs.yielded = append(rs.yielded, &pb.Run{Id: f.Run, Host: run.Host})
		rs.listRuns()
	}
	return nil
}

func (rs *runStore) loadYielded() {
	rs.yielded = nil
	rs.scanUnder(yieldedRunTable.key(), func(id, _ []byte) bool {
		rs.yielded = append(rs.yielded, &pb.Run{Id: decodeNumber(id)})
		return true
	})
	for _, run := range rs.yielded {
		run.Host = rs.run(run.Id).GetHost()
	}
}

// endYielded puts in doubt what a run that yielded has not reported on. It does nothing for any other run.
func (rs *runStore) endYielded(id uint64, reason string) {
	i := slices.IndexFunc(rs.yielded, func(run *pb.Run) bool { return run.Id == id })
	if i < 0 {
		return
	}
	rs.yielded = slices.Delete(rs.yielded, i, i+1)
	rs.remove(yieldedRunTable.key().number(id))
	rs.listRuns()
	rs.orphanAll(id, rs.run(id), reason)
}

// reported says whether the subject's inbox has a report on a commitment's release.
func (v *view) reported(h *head, c *tesselv1.Commitment) bool {
	return slices.ContainsFunc([]byte{'u', 's', '?', acceptedTopic}, func(outcome byte) bool { return v.waiting(h, aboutReport(outcome, c.Id, c.Release)) != nil })
}

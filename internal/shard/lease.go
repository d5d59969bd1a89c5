package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func checkLease(ms uint32) *tesselv1.Refusal {
	if most := limits.MaxExtendedLease; int64(ms) > most.Milliseconds() {
		return invalid("a lease can be extended to %v at most", most)
	}
	return nil
}

// grantGrainMs is how coarsely a run's last lease is logged. A finer grain would shorten a barrier, and write more rows.
const grantGrainMs = 10

// grantLease logs that a run has a lease, so that a successor waits only for what is left of it.
// A repeat of a step grants none, since a step's lease counts from before it was first sent.
func (rs *runStore) grantLease(id uint64) {
	if run := rs.live[id]; run != nil && run.GrantedBeforeMs <= rs.clock && !run.Host.IsTractor() && rs.follows(grantsAreLogged) {
		run.GrantedBeforeMs = rs.clock + grantGrainMs
		rs.write(liveRunTable.key().number(id), run)
	}
}

// extendLease logs a lease that is longer than its host's own, so that a successor waits for its end.
func (rs *runStore) extendLease(id uint64, ms uint32) {
	if ms == 0 {
		return
	}
	run, until := rs.live[id], LeaseEnd(&tesselv1.Host{LeaseMs: ms}, rs.clock)
	if run != nil && ms > run.Host.GetLeaseMs() && until > run.ExtendedUntilMs {
		run.ExtendedUntilMs = until
		rs.write(liveRunTable.key().number(id), run)
	}
}

// lastLeaseEnd is when every lease that a run was ever granted has surely lapsed.
func (v *view) lastLeaseEnd(run *pb.RunRow) uint64 {
	return max(LeaseEnd(run.Host, v.leaseStart(run)), run.ExtendedUntilMs)
}

func (v *view) describeRun(id uint64) *pb.Answer {
	return &pb.Answer{Answer: &pb.Answer_Run{Run: &pb.Run{Id: id, Host: v.run(id).GetHost()}}}
}

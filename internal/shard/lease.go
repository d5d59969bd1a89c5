package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
)

// extendLease logs a lease that is longer than its host's own, so that a successor waits for its end.
func (m *Machine) extendLease(c *pb.Confirm) *tesselv1.Refusal {
	run := m.live[c.Run]
	if c.Subject == "" || c.LeaseMs <= run.GetHost().GetLeaseMs() {
		return nil
	}
	if most := limits.MaxExtendedLease; int64(c.LeaseMs) > most.Milliseconds() {
		return invalid("a lease can be extended to %v at most", most)
	}
	if until := LeaseEnd(&tesselv1.Host{LeaseMs: c.LeaseMs}, m.clock); until > run.ExtendedUntilMs {
		run.ExtendedUntilMs = until
		m.write(liveRunTable.key().number(c.Run), run)
	}
	return nil
}

// lastLeaseEnd is when every lease that a run was ever granted has surely lapsed.
func (v *view) lastLeaseEnd(run *pb.RunRow) uint64 {
	return max(LeaseEnd(run.Host, v.leaseStart(run)), run.ExtendedUntilMs)
}

func (v *view) describeRun(id uint64) *pb.Answer {
	return &pb.Answer{Answer: &pb.Answer_Run{Run: &pb.Run{Id: id, Host: v.run(id).GetHost()}}}
}

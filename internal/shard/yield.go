package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A run that yields hands all its subjects over in one command. For them it has ended. But as after any hand-over,
// its releases stay open and it reports on them. So it stays among Runs until a fence says that no more will come.

func (m *Machine) yield(f *pb.Fence) *tesselv1.Refusal {
	run := m.run(f.Run)
	if run.GetHost().IsTractor() {
		return invalid("a tractor's run cannot yield")
	}
	if run.GetEnded() {
		return nil
	}
	if m.closeRun(f.Run, &pb.RunRow{Host: run.GetHost(), Ended: true, Yielded: true, KeepsPins: true}) {
		m.put(yieldedRunTable.key().number(f.Run), nil)
		m.yielded = append(m.yielded, &pb.Run{Id: f.Run, Host: run.Host})
		m.listRuns()
	}
	return nil
}

func (m *Machine) loadYielded() {
	m.yielded = nil
	m.scanUnder(yieldedRunTable.key(), func(id, _ []byte) bool {
		m.yielded = append(m.yielded, &pb.Run{Id: decodeNumber(id)})
		return true
	})
	for _, run := range m.yielded {
		run.Host = m.run(run.Id).GetHost()
	}
}

// endYielded puts in doubt what a run that yielded has not reported on. It does nothing for any other run.
func (m *Machine) endYielded(id uint64, reason string) {
	i := slices.IndexFunc(m.yielded, func(run *pb.Run) bool { return run.Id == id })
	if i < 0 {
		return
	}
	m.yielded = slices.Delete(m.yielded, i, i+1)
	m.remove(yieldedRunTable.key().number(id))
	m.listRuns()
	m.orphanAll(id, m.run(id), reason)
}

// reported says whether the subject's inbox has a report on a commitment's release.
func (v *view) reported(h *head, c *tesselv1.Commitment) bool {
	return slices.ContainsFunc([]byte("us?"), func(outcome byte) bool { return v.waiting(h, aboutReport(outcome, c.Id, c.Release)) != nil })
}

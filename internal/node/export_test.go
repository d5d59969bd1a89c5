package node

import "math"

// SaveFirstTrials has a server do without its local marks, as one does that came back empty.
func (p *Process) SaveFirstTrials() { p.life.Load().forgetfulUntil.Store(math.MaxInt64) }

// Applied is the index of the last entry that a server has applied of a shard's log.
func (p *Process) Applied(shard uint32) uint64 {
	return p.life.Load().groups.Raft(shard).Status().Applied
}

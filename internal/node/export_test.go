package node

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/routing/route"
)

// Applied is the index of the last entry that a server has applied of a shard's log.
func (p *Process) Applied(shard uint32) uint64 {
	return p.life.Load().groups.Raft(shard).Status().Applied
}

// SubjectsInMemory counts those that the host runs, and its standbys.
func (p *Process) SubjectsInMemory() int64 {
	stats := p.life.Load().host.Stats()
	return stats.Awake + stats.Standbys
}

// Router is the way that a host's commands take.
func (p *Process) Router() *route.Router { return p.life.Load().router }

// Voters counts those of a shard, as this server's replica has them.
func (p *Process) Voters(shard uint32) int {
	return len(p.life.Load().groups.Raft(shard).Status().Voters)
}

// BeginDispute puts this server's replica in one, as a comparison would that the other replicas have missed.
func (p *Process) BeginDispute(shard uint32, dispute *pb.Dispute) {
	g := p.life.Load().groups
	g.setDispute(shard, dispute)
	g.jury.Resume(shard, dispute)
}

// InDispute reports whether this server's replica is in one.
func (p *Process) InDispute(shard uint32) bool { return p.life.Load().groups.dispute(shard) != nil }

// SavedVerdict is as in this server's site map.
func (p *Process) SavedVerdict(shard uint32) uint64 { return p.life.Load().groups.savedVerdict(shard) }

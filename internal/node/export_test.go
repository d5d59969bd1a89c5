package node

// Applied is the index of the last entry that a server has applied of a shard's log.
func (p *Process) Applied(shard uint32) uint64 {
	return p.life.Load().groups.Raft(shard).Status().Applied
}

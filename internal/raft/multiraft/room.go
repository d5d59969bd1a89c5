package multiraft

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func (g *Group) full() bool {
	full := g.engine.config.Full
	return full != nil && full(g.log.id)
}

// hasRoomFor lets a full disk spend its reserve only on what reads and repairs
// need: a new leader's empty entry, the uncommitted tail before it, and changes of members.
func (g *Group) hasRoomFor(m *raftpb.Message) bool {
	if !g.full() {
		return true
	}
	last := m.GetEntries()[len(m.GetEntries())-1]
	inherited := last.GetTerm() < m.GetTerm() && last.GetIndex() > m.GetCommit()
	return inherited || len(last.GetData()) == 0 || last.GetType() == raftpb.EntryConfChangeV2
}

// paceByRoom makes a copy wait while the disk is full, before it starts and between its chunks.
func (g *Group) paceByRoom(s *chunkStream) error {
	byBudget := s.pace
	s.pace = func(bytes int) error {
		for g.full() {
			select {
			case <-time.After(tickInterval):
			case <-s.ctx.Done():
				return errors.New("the disk is full")
			}
		}
		return byBudget(bytes)
	}
	return s.pace(0)
}

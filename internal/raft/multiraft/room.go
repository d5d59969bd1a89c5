package multiraft

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func (e *Engine) full(group GroupID) bool { return e.config.Full != nil && e.config.Full(group) }

func (g *Group) full() bool { return g.engine.full(g.log.id) }

func (e *Engine) low() bool { return e.config.Low != nil && e.config.Low() }

func (e *Engine) spend(bytes int64) {
	if e.low() {
		e.config.Spend(bytes)
	}
}

// hasRoomToNote is hasRoomFor for a witness. To the leader, one that takes no note is away.
func (e *Engine) hasRoomToNote(m message, t testimony) bool {
	note := m.report
	vital := note.term > t.term || note.end.term > t.end.term || note.view.index > t.members.index || !e.refreshed[m.group] && e.refreshes(note, t)
	return !e.full(m.group) || vital && len(note.tail.entries) == 0
}

// hasRoomFor lets a full disk spend its reserve only on what reads and repairs
// need: a new leader's empty entry, the uncommitted tail before it, and changes of members.
func (g *Group) hasRoomFor(m *raftpb.Message) bool {
	if g.engine.low() {
		g.handleReady() // so that the entries before these have been charged
	}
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
		g.engine.spend(int64(bytes))
		return byBudget(bytes)
	}
	return s.pace(0)
}

package consensus

import (
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// FlushWait is how long the flush under way has taken, leaving out time when
// the process was frozen. It never waits.
func (e *Engine) FlushWait() time.Duration { return time.Duration(e.flushWait.Load()) }

func (g *Group) full() bool {
	full := g.engine.config.Full
	return full != nil && full(g.log.id)
}

// hasRoomFor lets a full disk spend its reserve only on what reads and repairs
// need: a new leader's empty entry, the uncommitted tail before it, and changes of members.
func (g *Group) hasRoomFor(m *pb.Message) bool {
	if !g.full() {
		return true
	}
	last := m.GetEntries()[len(m.GetEntries())-1]
	inherited := last.GetTerm() < m.GetTerm() && last.GetIndex() > m.GetCommit()
	return inherited || len(last.GetData()) == 0 || last.GetType() == pb.EntryConfChangeV2
}

// noteLoss remembers where a log ended, before it is dropped because its machine
// was lost. Otherwise replicas that lost their machines together would vouch
// for each other's empty logs, and begin the group again.
func (s *store) noteLoss(l *groupLog) {
	if l.lost.before(l.end()) {
		l.lost = l.end()
	}
	s.writeState(l, l.term, l.vote)
}

// writeReach follows each state record, so that trimming never hides how far the log went.
func (s *store) writeReach(l *groupLog) {
	end := l.end()
	if end.index > origin.index {
		s.write(l, recordEnd, nil, end.term, end.index)
	}
	if l.lost != (point{}) && !l.lost.before(end) {
		s.write(l, recordLoss, nil, l.lost.term, l.lost.index)
	}
}

// floor is how far a recovering replica's log may have gone.
func (g *Group) floor() point {
	floor := g.restart.floor()
	if g.restart.recovering && floor.before(g.log.lost) {
		return g.log.lost
	}
	return floor
}

// paceByRoom makes a copy wait while the disk is full, before it starts and between its chunks.
func (g *Group) paceByRoom(s *chunkStream) error {
	byBudget := s.pace
	s.pace = func(bytes int) error {
		for g.full() {
			select {
			case <-time.After(tickInterval):
			case <-s.ended:
				return errors.New("the disk is full")
			}
		}
		return byBudget(bytes)
	}
	return s.pace(0)
}

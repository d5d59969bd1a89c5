package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage is how Raft reads a group's log.
type raftStorage struct{ *Group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}, s.members.confState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.index:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.termAt(index), nil
}

func (s raftStorage) Entries(from, to, maxSize uint64) ([]*raftpb.Entry, error) {
	if from <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	// After a restart those are the whole replay, and every group would wait while they were read.
	if s.election.beginning && !slices.ContainsFunc(s.log.changes, func(m members) bool { return m.index >= from }) {
		return slices.Repeat([]*raftpb.Entry{{}}, int(to-from)), nil
	}
	allowance, limited := s.catchUpAllowance(from)
	var began time.Time
	if limited && allowance <= 0 {
		return nil, nil
	} else if limited {
		maxSize, began = min(maxSize, uint64(allowance)), time.Now()
		defer s.engine.reading.charge(began)
	}
	var entries []*raftpb.Entry
	before := s.log.totalAt(from - 1)
	for index := from; index < to && (index == from || s.log.totalAt(index)-before <= maxSize); index++ {
		e, err := s.engine.store.entry(s.log, index)
		must(err)
		if entries = append(entries, e); limited && s.engine.reading.sliceUsed(time.Since(began)) {
			break
		}
	}
	if limited {
		s.leading.catchUp.bytes -= int64(s.log.totalAt(from-1+uint64(len(entries))) - before)
	}
	return entries, nil
}

// Snapshot only prompts a copy, which carries its own, later mark.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return snapshotAt(s.applied, s.members), nil
}

func snapshotAt(at point, m members) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     m.appendTo(nil),
		Metadata: &raftpb.SnapshotMetadata{Index: new(at.index), Term: new(at.term), ConfState: m.confState()},
	}
}

// halt unwinds the loop, through Raft if need be, which has no way to return a storage error.
type halt struct{ error }

func must(err error) {
	if err != nil {
		panic(halt{err})
	}
}

// raftLogger shows Raft's routine messages only when debugging.
type raftLogger struct{ log *slog.Logger }

func (l raftLogger) Debug(v ...any)                   { l.Debugf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Info(v ...any)                    { l.Debug(v...) }
func (l raftLogger) Infof(format string, v ...any)    { l.Debugf(format, v...) }
func (l raftLogger) Warning(v ...any)                 { l.Debug(v...) }
func (l raftLogger) Warningf(format string, v ...any) { l.Debugf(format, v...) }
func (l raftLogger) Error(v ...any)                   { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l raftLogger) Panic(v ...any)                   { l.Panicf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Panicf(format string, v ...any)   { must(fmt.Errorf("raft: "+format, v...)) }

func (l raftLogger) Debugf(format string, v ...any) {
	if l.log.Enabled(context.Background(), slog.LevelDebug) {
		l.log.Debug(fmt.Sprintf(format, v...))
	}
}

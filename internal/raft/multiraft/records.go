package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// A record is varints: its kind, its group, and then the fields below. A new
// layout takes a new kind, and an unknown kind is refused.
const (
	recordState = 1 // term, vote, founders
	recordEntry = 2 // previous term, commit, term, index, type, data
	recordReset = 3 // term, index: the log is now empty, and follows that entry
	recordDrop  = 4
	recordLoss  = 16 // term, index: where the log ended when its machine was lost
	recordEnd   = 17 // term, index: where the log ends, in case all its entries get trimmed; then its termEnds
	// recordEmptied follows each state record for as long as the log is emptied.
	recordEmptied = 18
	// recordTestimony belongs to the witness, so a replica's recordDrop leaves it.
	recordTestimony = 5 // term, end's term, end's index, members
	// recordTail follows a testimony, with the entries that it adds.
	recordTail = 19 // term, index of the entry before, count, each entry's size and data
)

const (
	logFolder     = "log"
	damagedPrefix = "damaged-"
	// segmentsPerBudget sets how finely the log is trimmed.
	segmentsPerBudget = 32
	maxSegmentSize    = 16 << 20
)

// BusiestFile returns the path of a file in Config.Dir that Open makes anew, and that changes with each flush.
func BusiestFile(fs vfs.FS, dir string) string { return fs.PathJoin(dir, logFolder, wal.ReachName) }

// store keeps every group's log in the shared write-ahead log.
type store struct {
	wal         *wal.Log
	logs        map[GroupID]*groupLog
	testimonies map[GroupID]testimony
	// damaged is a log that was set aside, in this run or an earlier one.
	damaged string
	scratch []byte
	savings savings
}

// openStore recovers the log. It sets a damaged one aside and starts afresh,
// which the restart rule makes safe.
func openStore(config Config, onFlush func(), fatal func(error)) (*store, error) {
	s := &store{logs: map[GroupID]*groupLog{}, testimonies: map[GroupID]testimony{}}
	s.savings.grain = uint64(config.LogBudget / marksPerBudget)
	walConfig := wal.Config{
		FS: config.FS, Dir: config.FS.PathJoin(config.Dir, logFolder), OnFlush: onFlush, Fatal: fatal,
		SegmentSize: min(config.LogBudget/segmentsPerBudget, maxSegmentSize), KeepsFormat6: config.KeepsFormat6,
	}
	var err error
	if s.wal, err = wal.Open(walConfig, s.replay); errors.Is(err, wal.ErrDamaged) || errors.Is(err, env.ErrUnreadable) {
		if err = setAside(config, walConfig.Dir, err); err == nil {
			s.savings.marks = nil
			clear(s.logs)
			clear(s.testimonies)
			s.wal, err = wal.Open(walConfig, s.replay)
		}
	}
	if err != nil {
		return nil, err
	}
	names, err := config.FS.List(config.Dir)
	if err != nil {
		return nil, errors.Join(err, s.wal.Close())
	}
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, damagedPrefix) }); i >= 0 {
		s.damaged = config.FS.PathJoin(config.Dir, names[i])
	}
	return s, nil
}

func setAside(config Config, dir string, damage error) error {
	taken, err := config.FS.List(config.Dir)
	if err != nil {
		return err
	}
	for n := 1; ; n++ {
		if name := fmt.Sprint(damagedPrefix, n); !slices.Contains(taken, name) {
			config.Log.Error("setting a damaged log aside; this server will catch up from the others",
				"folder", config.FS.PathJoin(config.Dir, name), "error", damage)
			return wal.SetAside(config.FS, dir, name)
		}
	}
}

func (s *store) log(id GroupID) *groupLog {
	l := s.logs[id]
	if l == nil {
		l = &groupLog{id: id}
		s.logs[id] = l
	}
	return l
}

func (s *store) replay(ref wal.Ref, record []byte) error {
	d := decoder{rest: record}
	kind, id := d.number(), GroupID(d.number())
	if kind == recordTestimony || kind == recordTail {
		s.replayTestimony(id, kind, ref.At, &d)
		return d.err
	}
	l := s.log(id)
	switch kind {
	case recordState:
		l.term, l.vote, l.founders, l.stateAt = d.number(), d.number(), d.nodes(), ref.At
		l.emptied = false
	case recordEmptied:
		l.emptied = true
	case recordEntry:
		previousTerm, commit, e := d.entry()
		if e.GetIndex() == 0 {
			d.fail(errMalformed)
		}
		if d.err != nil {
			break
		}
		// The entry before is missing if it was trimmed.
		if previous := (point{previousTerm, e.GetIndex() - 1}); !l.holds(previous) {
			l.reset(previous)
		}
		l.commit = max(l.commit, min(commit, e.GetIndex()))
		return s.put(l, e, ref)
	case recordReset:
		l.reset(point{d.number(), d.number()})
		l.commit = l.base.index
	case recordLoss:
		l.lost = point{d.number(), d.number()}
	case recordEnd:
		if end := (point{d.number(), d.number()}); l.lastIndex() == 0 {
			l.reset(end)
		}
		l.termEnds = d.termEnds()
	case recordDrop:
		delete(s.logs, l.id)
	default:
		return fmt.Errorf("%w: record kind %d", wal.ErrVersion, kind)
	}
	return d.err
}

func (d *decoder) entry() (previousTerm, commit uint64, e *raftpb.Entry) {
	previousTerm, commit = d.number(), d.number()
	e = &raftpb.Entry{Term: new(d.number()), Index: new(d.number()), Type: raftpb.EntryType(d.number()).Enum()}
	e.Data = d.rest
	return previousTerm, commit, e
}

func (s *store) write(l *groupLog, kind uint64, data []byte, fields ...uint64) wal.Ref {
	s.scratch = appendNumbers(appendNumbers(s.scratch[:0], kind, uint64(l.id)), fields...)
	ref := s.wal.Append(s.scratch, data)
	l.written = s.wal.End()
	return ref
}

func (s *store) writeState(l *groupLog, term, vote uint64) {
	l.term, l.vote = term, vote
	l.stateAt = s.write(l, recordState, appendNodes(nil, l.founders), term, vote).At
	s.writeReach(l)
}

// writeTestimony stores a testimony, with more entries for its tail.
func (s *store) writeTestimony(id GroupID, t testimony, more tail) testimony {
	s.scratch = t.members.appendTo(appendNumbers(s.scratch[:0], recordTestimony, uint64(id), t.term, t.end.term, t.end.index))
	t.at = s.wal.Append(s.scratch).At
	if len(more.entries) > 0 {
		s.scratch = more.appendTo(appendNumbers(s.scratch[:0], recordTail, uint64(id)))
		s.wal.Append(s.scratch)
	}
	t.keep(more, t.at)
	s.testimonies[id] = t
	return t
}

// rewriteTestimony moves all of a testimony to the end of the log.
func (s *store) rewriteTestimony(id GroupID) testimony {
	t := s.testimonies[id]
	whole := t.tail
	t.tail, t.tailAt = tail{}, nil
	return s.writeTestimony(id, t, whole)
}

func (s *store) replayTestimony(id GroupID, kind uint64, at wal.Position, d *decoder) {
	t, more := s.testimonies[id], tail{}
	if kind == recordTail {
		d.rest = slices.Clone(d.rest)
		more = d.tail()
	} else {
		t.term, t.end, t.members, t.at = d.number(), point{d.number(), d.number()}, d.members(), at
	}
	t.keep(more, t.at)
	s.testimonies[id] = t
}

// flushed reports whether the record at a position is flushed. Zero is no record.
func (s *store) flushed(at wal.Position) bool { return at == 0 || at < s.wal.Flushed() }

// writeEntry also saves the commit index, which never needs a flush of its
// own. Raft relies on it to be at most one membership change behind.
func (s *store) writeEntry(l *groupLog, e *raftpb.Entry) wal.Ref {
	return s.write(l, recordEntry, e.GetData(),
		l.termAt(e.GetIndex()-1), l.commit, e.GetTerm(), e.GetIndex(), uint64(e.GetType()))
}

func (s *store) put(l *groupLog, e *raftpb.Entry, ref wal.Ref) error {
	s.savings.add(e, ref.At)
	return l.put(e, ref)
}

func (s *store) append(l *groupLog, entries []*raftpb.Entry) error {
	for _, e := range entries {
		if err := s.put(l, e, s.writeEntry(l, e)); err != nil {
			return err
		}
		l.cached = append(l.cached, e)
	}
	return nil
}

func (s *store) reset(l *groupLog, base point) {
	l.reset(base)
	l.commit = base.index
	s.write(l, recordReset, nil, base.term, base.index)
}

func (s *store) drop(id GroupID) {
	s.write(s.log(id), recordDrop, nil)
	delete(s.logs, id)
}

func (s *store) entry(l *groupLog, index uint64) (*raftpb.Entry, error) {
	if first := l.firstCached(); index >= first {
		return l.cached[index-first], nil
	}
	record, err := s.wal.Read(l.slot(index).ref)
	if err != nil {
		return nil, err
	}
	return entryIn(record, l.id, index)
}

func entryIn(record []byte, group GroupID, index uint64) (*raftpb.Entry, error) {
	d := decoder{rest: record}
	kind, id := d.number(), GroupID(d.number())
	_, _, e := d.entry()
	if d.err != nil || kind != recordEntry || id != group || e.GetIndex() != index {
		return nil, fmt.Errorf("%w: entry %d of group %d is not where it was written", wal.ErrDamaged, index, group)
	}
	return e, nil
}

// rewrite moves a group's entries to the end of the log. They go in one
// batch, so a crash cannot leave only some of them moved.
func (s *store) rewrite(l *groupLog) error {
	for index := l.base.index + 1; index <= l.lastIndex(); index++ {
		e, err := s.entry(l, index)
		if err != nil {
			return err
		}
		l.slot(index).ref = s.writeEntry(l, e)
	}
	return nil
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
	if l.emptied {
		s.write(l, recordEmptied, nil)
	}
	end := l.end()
	if end.index > origin.index {
		s.write(l, recordEnd, l.termEnds.appendTo(nil), end.term, end.index)
	}
	if l.lost != (point{}) && !l.lost.before(end) {
		s.write(l, recordLoss, nil, l.lost.term, l.lost.index)
	}
}

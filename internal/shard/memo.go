package shard

import (
	"errors"
	"strings"

	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/pb"
)

// keptEndedRuns is far more than a failover involves.
const keptEndedRuns = 256

// memo is what a machine keeps in memory so that a subject can change hands with no read of the disk. A query's view has none.
type memo struct {
	// ended has some of the runs that have ended, as their rows are.
	ended map[uint64]*pb.RunRow
	// trials counts each subject's rows in trialTable.
	trials   map[string]int
	restored *pb.Restoration
}

func (m *Machine) loadMemo() {
	kept := &memo{ended: map[uint64]*pb.RunRow{}, trials: map[string]int{}, restored: m.restoration()}
	m.scanUnder(trialTable.key(), func(rest, _ []byte) bool {
		subject, _ := cutText(rest)
		kept.countTrial(subject, 1)
		return true
	})
	m.memo = kept
}

func (k *memo) countTrial(subject string, change int) {
	if count := k.trials[subject] + change; count > 0 {
		k.trials[strings.Clone(subject)] = count
	} else {
		delete(k.trials, subject)
	}
}

// mayBeOnTrial is false only if the subject surely has no trial.
func (v *view) mayBeOnTrial(subject string) bool { return v.memo == nil || v.memo.trials[subject] > 0 }

// endedRun returns nil unless the run has ended.
func (v *view) endedRun(id uint64) *pb.RunRow {
	if v.memo != nil && v.memo.ended[id] != nil {
		return v.memo.ended[id]
	}
	run := read[pb.RunRow](v, endedRunTable.key().number(id))
	if v.memo != nil && run != nil {
		v.memo.keepEnded(id, run)
	}
	return run
}

func (k *memo) keepEnded(id uint64, run *pb.RunRow) {
	if len(k.ended) >= keptEndedRuns {
		clear(k.ended)
	}
	k.ended[id] = run
}

func (m *Machine) writeEnded(id uint64, run *pb.RunRow) {
	m.write(endedRunTable.key().number(id), run)
	m.memo.keepEnded(id, run)
}

// CachedQuery is Query, if all that it needs is in memory. Otherwise it returns nil.
func (m *Machine) CachedQuery(q *pb.Query) (answer *pb.Answer) {
	m.fromMemory(func() { answer = m.answer(q) })
	return answer
}

// CachedAuthority is Authority for a subject that is in memory, and otherwise nil.
func (m *Machine) CachedAuthority(subject string) (authority *pb.Authority) {
	m.fromMemory(func() { authority = m.authority(m.head(subject).SubjectRow) })
	return authority
}

// fromMemory ends work at its first read of the tables.
func (m *Machine) fromMemory(work func()) {
	m.tables = unreadable{}
	_ = guard(work)
	m.tables = nil
	m.heads.endCommand()
}

type unreadable struct{}

var errUncached = errors.New("it is not in memory")

func (unreadable) Get([]byte) ([]byte, bool, error)                 { return nil, false, errUncached }
func (unreadable) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return errUncached }
func (unreadable) Head(string) (uint64, chain.Hash, error)          { return 0, chain.Hash{}, errUncached }
func (unreadable) Links(string, uint64, func(Link) bool) error      { return errUncached }

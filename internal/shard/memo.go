package shard

import (
	"errors"
	"maps"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// keptEndedRuns is far more than a failover involves.
const keptEndedRuns = 64

// Memo is what a machine keeps in memory so that a subject can change hands with few reads of the disk, or none.
// A copy holds for the tables as they were when it was made, and is safe for concurrent use.
type Memo struct {
	// ended has some of the runs that have ended. Neither it nor its rows are ever changed.
	ended map[uint64]*pb.RunRow
	// trials counts the rows of trialTable, by a hash of their subjects. Copies share it, so they may miss a trial that has ended since.
	trials   *[4096]atomic.Int32
	restored *pb.Restoration
	outage   uint64
	// These are never changed, only replaced.
	abandoned *pb.AbandonedRow
	loss      *pb.LossRow
}

// Memo returns a copy.
func (m *Machine) Memo() Memo { return *m.memo }

// Query is the package's, but reads less.
func (k Memo) Query(tables Reader, q *pb.Query) (*pb.Answer, error) { return query(tables, &k, q) }

func (rs *runStore) loadMemo() {
	kept := &Memo{trials: new([4096]atomic.Int32), restored: rs.restoration(), outage: rs.outage(), abandoned: rs.abandonment(), loss: rs.readLoss()}
	rs.scanUnder(trialTable.key(), func(rest, _ []byte) bool {
		subject, _ := cutText(rest)
		kept.trialsOf(subject).Add(1)
		return true
	})
	rs.memo = kept
}

func (k *Memo) trialsOf(subject string) *atomic.Int32 {
	return &k.trials[xxhash.Sum64String(subject)>>32%uint64(len(k.trials))]
}

// mayBeOnTrial is false only if the subject surely has no trial.
func (v *view) mayBeOnTrial(subject string) bool {
	return v.memo == nil || v.memo.trialsOf(subject).Load() > 0
}

// keptRun returns a run that has ended, if it is in memory. k may be nil.
func (k *Memo) keptRun(id uint64) *pb.RunRow {
	if k == nil {
		return nil
	}
	return k.ended[id]
}

// readEnded returns nil unless the run has ended.
func (v *view) readEnded(id uint64) *pb.RunRow {
	run := read[pb.RunRow](v, endedRunTable.key().number(id))
	if run != nil && v.live != nil {
		v.memo.keepEnded(id, run)
	}
	return run
}

func (k *Memo) keepEnded(id uint64, run *pb.RunRow) {
	ended := map[uint64]*pb.RunRow{}
	if len(k.ended) < keptEndedRuns {
		maps.Copy(ended, k.ended)
	}
	ended[id], k.ended = run, ended
}

// writeEnded keeps the row, which must not be changed afterwards.
func (rs *runStore) writeEnded(id uint64, run *pb.RunRow) {
	rs.write(endedRunTable.key().number(id), run)
	rs.memo.keepEnded(id, run)
}

// CachedQuery is Query, if all that it needs is in memory. Otherwise it returns nil.
func (m *Machine) CachedQuery(q *pb.Query) (answer *pb.Answer) {
	m.fromMemory(unreadable{}, func() { answer = m.answer(q) })
	return answer
}

// Warm brings into memory what CachedQuery needs to load a subject. It takes what ApplyDeferring does, and may evict other rows.
func (m *Machine) Warm(tables Tables, subject string, cacheBytes int) error {
	m.tables, m.target = tables, tables
	defer func() { m.tables, m.target = nil, nil }()
	return guard(func() {
		defer m.heads.endCommand()
		m.cacheTimers(m.head(subject))
		m.trim(cacheBytes)
	})
}

// WarmHeads brings the heads of the subjects that each visits into memory, for as long as they have room there.
func (m *Machine) WarmHeads(tables Reader, each func(visit func(subject string) bool) error, cacheBytes int) error {
	m.tables = tables
	defer func() { m.tables = nil }()
	return guard(func() {
		must(each(func(subject string) bool {
			defer m.heads.endCommand()
			if m.HeadBytes() >= cacheBytes-laneRoom(cacheBytes) {
				return false
			}
			m.head(subject)
			return true
		}))
	})
}

func laneRoom(cacheBytes int) int { return min(cacheBytes/4, mostLaneBytes) }

// QuickQuery is CachedQuery, but may also look rows up with get, which must show the tables as the last Apply left them.
func (m *Machine) QuickQuery(get func(key []byte) ([]byte, bool, error), q *pb.Query) (answer *pb.Answer) {
	m.fromMemory(lookups{get: get}, func() { answer = m.answer(q) })
	return answer
}

type lookups struct {
	unreadable
	get func(key []byte) ([]byte, bool, error)
}

func (l lookups) Get(key []byte) ([]byte, bool, error) { return l.get(key) }

// CachedAuthority is Authority for a subject that is in memory, and otherwise nil.
func (m *Machine) CachedAuthority(subject string) (authority *pb.Authority) {
	if m.heads.cached.Get(hashmap.OfString(subject)) == nil {
		return nil // Every new subject comes this way, and a read that fails costs a panic.
	}
	m.fromMemory(unreadable{}, func() { authority = m.authority(m.head(subject)) })
	return authority
}

// KnowsAbsent reports whether the machine has it in memory that a subject does not exist.
func (m *Machine) KnowsAbsent(subject string) bool {
	cached := m.heads.cached.Get(hashmap.OfString(subject))
	return cached != nil && cached.row.size == 0
}

// fromMemory ends work at its first read of the tables that fails.
func (m *Machine) fromMemory(tables Reader, work func()) {
	m.tables = tables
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

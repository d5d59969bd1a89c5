package store

import (
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/store/recent"
)

// pin returns the shard as it stands. The caller must unpin it.
func (s *Shard) pin() (*state, *disk, error) {
	s.switching.RLock()
	defer s.switching.RUnlock()
	if s.dropped {
		return nil, nil, ErrClosed
	}
	if err := s.store.enter(); err != nil {
		return nil, nil, err
	}
	now := s.state.Load()
	d := s.store.diskOf(now)
	if err := d.hold(); err != nil {
		s.store.leave()
		return nil, nil, err
	}
	now.eachTable((*recent.Table).Retain)
	return now, d, nil
}

func (s *Shard) unpin(now *state, d *disk) error {
	defer s.store.leave()
	now.eachTable((*recent.Table).Release)
	return d.release()
}

func (s *state) eachTable(do func(*recent.Table)) {
	do(s.active.Table)
	if s.frozen.Table != nil {
		do(s.frozen.Table)
	}
}

// read runs ask on the shard as it stands. If that shows damage, the store fails.
func read[T any](s *Shard, ask func(shard.Reader) (T, error)) (none T, _ error) {
	now, d, err := s.pin()
	if err != nil {
		return none, err
	}
	answer, err := ask(now.active.Over(now.frozen.Over(d)))
	if err = errors.Join(err, s.unpin(now, d)); err != nil {
		return none, s.fail(err)
	}
	return answer, nil
}

// Query answers from what has been applied, whatever relaxed and wait_ms say.
// A store that has failed or closed refuses as unavailable, since another replica may answer.
func (s *Shard) Query(q *pb.Query) *pb.Answer {
	if q.GetLoad().GetAfter() != 0 || q.GetOutcome().GetSequence() != 0 {
		if cached := recall(s, func(m *shard.Machine) *pb.Answer { return m.CachedQuery(q) }); cached != nil {
			return cached
		}
	}
	answer, err := read(s, func(r shard.Reader) (*pb.Answer, error) { return shard.Query(r, q) })
	if err != nil {
		return shard.Refused(refusal.New(refusal.Unavailable, "%v", err))
	}
	if description := answer.GetDescription(); description != nil {
		description.Shard = s.id
	}
	return answer
}

// Authority says who may write a subject's journal.
func (s *Shard) Authority(subject string) (*pb.Authority, error) {
	if cached := recall(s, func(m *shard.Machine) *pb.Authority { return m.CachedAuthority(subject) }); cached != nil {
		return cached, nil
	}
	return read(s, func(r shard.Reader) (*pb.Authority, error) { return shard.Authority(r, subject) })
}

// CachedAuthority is Authority for a subject that is in memory, and otherwise nil. It never waits.
func (s *Shard) CachedAuthority(subject string) *pb.Authority {
	if !s.writing.TryLock() {
		return nil
	}
	defer s.writing.Unlock()
	if !s.usable() {
		return nil
	}
	return s.machine.CachedAuthority(subject)
}

func (s *Shard) usable() bool {
	return !s.dropped && !s.store.failed.Load() && s.store.ended.Err() == nil
}

// recall asks the machine between two calls of Apply. It returns nil if the answer is not in memory.
func recall[T any](s *Shard, ask func(*shard.Machine) *T) *T {
	s.recalling.Lock()
	defer s.recalling.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	if !s.usable() {
		return nil
	}
	return ask(s.machine)
}

// Pending lists up to limit subjects that have inbox items or unsettled
// commitments, in order, after the given one.
func (s *Shard) Pending(after string, limit int) ([]string, error) {
	return read(s, func(r shard.Reader) ([]string, error) { return shard.Pending(r, after, limit) })
}

// Sweep is shard.Sweep.
func (s *Shard) Sweep(after string, limit int, inboxes bool) ([]shard.PendingSubject, error) {
	return read(s, func(r shard.Reader) ([]shard.PendingSubject, error) { return shard.Sweep(r, after, limit, inboxes) })
}

// DueByPresence is shard.DueByPresence.
func (s *Shard) DueByPresence(wallUnixMS int64, holds func(*tesselv1.TractorPresence) bool) ([]*pb.Command, error) {
	return read(s, func(r shard.Reader) ([]*pb.Command, error) { return shard.DueByPresence(r, wallUnixMS, holds) })
}

// Outgoing returns the front of each queue that is not empty, for at most limit
// queues after the given one, or from the first if that is nil. Only an empty
// list means that there are no more.
func (s *Shard) Outgoing(after *pb.Parcels, limit int) ([]*pb.Parcels, error) {
	return read(s, func(r shard.Reader) ([]*pb.Parcels, error) { return shard.Outgoing(r, after, limit) })
}

// Queues lists all the outgoing queues that are not empty.
func (s *Shard) Queues() ([]shard.Queue, error) { return read(s, shard.Queues) }

// Front returns the first parcels of a queue, or nil if it is empty.
func (s *Shard) Front(q shard.Queue) (*pb.Parcels, error) {
	return read(s, func(r shard.Reader) (*pb.Parcels, error) { return shard.Front(r, q) })
}

// Stalled counts what is parked or set aside.
func (s *Shard) Stalled() (*tesselv1.Stalled, error) { return read(s, shard.Stalled) }

package store

import (
	"errors"
	"sync"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// pinned is a shard at one moment, whose rows within a scope are up to date.
type pinned struct {
	*state
	disk  *disk
	scope shard.Scope
}

func (p pinned) tables() shard.Reader {
	tables := p.scope.Confine(p.over(p.disk))
	if p.disk.ctx == nil {
		return tables
	}
	return &farTables{tables, p.disk.store.sealed.Keys(p.disk.ctx, p.keys), p.disk}
}

// farTables also read what is sealed, wherever it is.
type farTables struct {
	shard.Reader
	segment.KeysReader
	disk *disk
}

func (t *farTables) Nearby(work func()) {
	ctx := t.disk.ctx
	defer func() { t.disk.ctx = ctx }()
	t.disk.ctx = Near
	work()
}

func (s *state) over(d *disk) shard.Reader { return s.active.Over(s.frozen.Over(d)) }

// overWhole is over for a scan of a whole generation of keys.
func (s *state) overWhole(d *disk) shard.Reader { return s.active.OverWhole(s.frozen.OverWhole(d)) }

// wish is a reader's, for rows that the machine may not have written back.
type wish struct {
	pinned
	err     error
	granted bool
}

// wishes lets all who wait be served in one gap between two calls of Apply.
type wishes struct {
	mu      sync.Mutex
	waiting []*wish
}

func (ws *wishes) add(w *wish) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.waiting = append(ws.waiting, w)
}

func (ws *wishes) take() (waiting []*wish) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	waiting, ws.waiting = ws.waiting, nil
	return waiting
}

// pinWritten is pin for a reader of rows. It may wait for one call of Apply.
func (s *Shard) pinWritten(scope shard.Scope) (pinned, error) {
	if scope.Within(s.state.Load().written) {
		now, d, err := s.pin()
		if err != nil {
			return pinned{}, err
		}
		if scope.Within(now.written) {
			return pinned{now, d, now.written}, nil
		}
		if err := s.unpin(now, d, nil); err != nil {
			return pinned{}, err
		}
	}
	w := &wish{pinned: pinned{scope: scope}}
	s.wishes.add(w)
	s.recalling.Lock()
	defer s.recalling.Unlock()
	if !w.granted {
		s.grantWishes()
	}
	return w.pinned, w.err
}

func (s *Shard) grantWishes() {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, w := range s.wishes.take() {
		if w.granted, w.err = true, s.writeBack(w.scope); w.err == nil {
			w.state, w.disk, w.err = s.pin()
		}
	}
}

// writeBack has the machine write some rows to the active table, under writing.
func (s *Shard) writeBack(scope shard.Scope) error {
	return s.unlessGone(func() error {
		now := s.state.Load()
		if now.written.All {
			return nil
		}
		err := s.machine.WriteBack(tables{Table: now.active.Table}, scope)
		if err == nil {
			s.showWritten(now)
		}
		return err
	})
}

// showWritten publishes what the machine has written back since the present state.
func (s *Shard) showWritten(now *state) {
	if view, written := now.active.Table.View(), s.machine.Written(); view != now.active || written != now.written {
		next := *now
		next.active, next.written = view, written
		s.publish(&next)
	}
}

// readWritten runs look with a scope written back. If it goes beyond that, it runs again with more.
func (s *Shard) readWritten(scope shard.Scope, look func(pinned) error, unpin func(*state, *disk, error) error) error {
	p, err := s.pinWritten(scope)
	if err != nil {
		return err
	}
	if err = look(p); !errors.Is(err, shard.ErrUnwritten) {
		return unpin(p.state, p.disk, err)
	}
	if err := unpin(p.state, p.disk, nil); err != nil {
		return err
	}
	return s.readWritten(scope.Widened(err), look, unpin)
}

// Package store keeps the state of all of a server's shards in one Pebble
// database. Pebble's own log is off: the Raft log already holds every change, so
// after a crash a shard is as it was at some earlier Mark, and is replayed from there.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrClosed is the error of a store that was closed, or of a shard that was dropped.
var ErrClosed = errors.New("store: closed")

// rowCacheBytes bounds the decoded heads and lanes of all shards together.
const rowCacheBytes = 160 << 20

// stuckWait is how long Close waits for a write that a failed disk may hold for ever.
const stuckWait = 5 * time.Second

// Config says where a store lives and whom it tells of trouble.
type Config struct {
	FS vfs.FS
	// Site is recorded in a new store. One of another site is refused.
	Dir, Site string
	Log       *slog.Logger
	// Fatal is called once if the disk fails or is damaged, after which every
	// call fails. It must not block or call the store.
	Fatal func(error)
}

// Store holds all of a server's shards. It is safe for concurrent use.
type Store struct {
	config Config
	db     *pebble.DB

	// ended is cancelled, with the reason, once the store fails or closes.
	ended  context.Context
	end    context.CancelCauseFunc
	failed atomic.Bool

	// gate orders the start of a call against Close, which waits for users.
	gate   sync.RWMutex
	closed bool
	users  sync.WaitGroup

	mu     sync.Mutex
	shards map[uint32]*Shard
	count  atomic.Int64
}

// Open opens the store in a folder, or makes one there.
func Open(config Config) (*Store, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	s := &Store{config: config, shards: make(map[uint32]*Shard)}
	s.ended, s.end = context.WithCancelCause(context.Background())
	var err error
	if s.db, err = pebble.Open(config.Dir, s.options()); err != nil {
		return nil, fmt.Errorf("store: open %s: %w", config.Dir, err)
	}
	if err := s.checkIdentity(); err != nil {
		return nil, errors.Join(fmt.Errorf("store: open %s: %w", config.Dir, err), s.db.Close())
	}
	return s, nil
}

// Shard returns a shard, which is empty if the store has none of that id.
// Until Drop, each call returns the same one.
func (s *Store) Shard(id uint32) (*Shard, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	s.mu.Lock()
	defer s.mu.Unlock()
	if opened := s.shards[id]; opened != nil {
		return opened, nil
	}
	opened, err := openShard(s, id)
	if err != nil {
		return nil, fmt.Errorf("store: open shard %d: %w", id, err)
	}
	s.shards[id] = opened
	s.count.Add(1)
	return opened, nil
}

// Drop deletes a shard for good. Its *Shard fails from then on.
func (s *Store) Drop(id uint32) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if err := s.erase(id); err != nil {
		return s.fail(err)
	}
	return s.flush()
}

func (s *Store) erase(id uint32) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if opened := s.shards[id]; opened != nil {
		opened.retire()
		delete(s.shards, id)
		s.count.Add(-1)
	}
	return s.db.DeleteRange(markKey(id), slot{id, secondSlot}.end(), pebble.NoSync)
}

// Close ends all exports, waits for the calls under way, and flushes.
func (s *Store) Close() error {
	s.gate.Lock()
	again := s.closed
	s.closed = true
	s.gate.Unlock()
	if again {
		return nil
	}
	var err error
	if !s.failed.Load() {
		err = s.flush()
	}
	s.end(ErrClosed)
	if !s.awaitUsers() {
		return fmt.Errorf("store: left open, since a write is stuck: %w", context.Cause(s.ended))
	}
	return errors.Join(err, s.db.Close())
}

func (s *Store) awaitUsers() bool {
	idle := make(chan struct{})
	go func() {
		s.users.Wait()
		close(idle)
	}()
	for {
		select {
		case <-idle:
			return true
		case <-time.After(stuckWait):
			if s.failed.Load() {
				return false
			}
		}
	}
}

// enter admits a call, which must leave. Pebble panics if it is used once closed.
func (s *Store) enter() error {
	s.gate.RLock()
	defer s.gate.RUnlock()
	if s.closed {
		return ErrClosed
	}
	if s.failed.Load() {
		<-s.ended.Done()
		return context.Cause(s.ended)
	}
	s.users.Add(1)
	return nil
}

func (s *Store) leave() { s.users.Done() }

// fail stops the store for good, since what it holds can no longer be trusted.
func (s *Store) fail(cause error) error {
	err := fmt.Errorf("store %s failed: %w", s.config.Dir, cause)
	if s.failed.CompareAndSwap(false, true) {
		s.config.Log.Error("store failed", "dir", s.config.Dir, "error", cause)
		if s.config.Fatal != nil {
			s.config.Fatal(err)
		}
		s.end(err)
	}
	return err
}

// flush makes all earlier writes durable. Pebble would retry a failed flush for ever.
func (s *Store) flush() error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return s.fail(err)
	}
	select {
	case <-flushed:
	case <-s.ended.Done():
	}
	return context.Cause(s.ended)
}

// Package store keeps the state of all of a server's shards. Apply writes only to
// memory. Now and then a shard writes a checkpoint: its unsealed entries go to the end of
// its entry log, their index onto a slip, and its rows into a Pebble database that all
// shards share. Slips are filed in that database once they have gathered. The Raft
// log is the only log: after a crash a shard is as it was at its last checkpoint,
// and is replayed from that Mark.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// ErrClosed is the error of a store that was closed, or of a shard that was dropped.
var ErrClosed = errors.New("store: closed")

// ErrStuck says that Close gave up. Only the end of the process frees the store.
var ErrStuck = errors.New("store: left open, since a write is stuck")

const (
	recentBytes = 112 << 20
	cacheBytes  = 120 << 20
	slipBytes   = 48 << 20
	// leastFilterBytes holds the filters of 25 million keys.
	leastFilterBytes = 64 << 20
)

// openers is how many shards are opened at a time.
const openers = 8

// stuckWait is how long Close waits for a write that a failed disk may hold for ever.
const stuckWait = 5 * time.Second

// Config says where a store lives and whom it tells of trouble.
type Config struct {
	FS vfs.FS
	// Site is recorded in a new store. One of another site is refused.
	Dir, Site string
	// CacheBytes bounds the heads, lanes and slips that are kept in memory. Zero means 120 MiB.
	// The filters of sorted runs may take half as much again, or 64 MiB if that is more. So may the block cache, or 80 MiB.
	CacheBytes int64
	// SegmentDir holds the sealed history. It is in Dir unless this is set.
	SegmentDir string
	// SegmentBytes is how many bytes of entries make a segment. Zero means 8 to 32 MiB, the more the fewer shards the store has.
	SegmentBytes int64
	Log          *slog.Logger
	// Fatal is called once if the disk fails or is damaged, after which every
	// call fails. It must not block or call the store.
	Fatal func(error)
}

// Store holds all of a server's shards. It is safe for concurrent use.
type Store struct {
	compactions compactions

	config Config
	bounds bounds

	db               *pebble.DB
	tableOptions     sstable.WriterOptions
	blocks           *blockCache
	entryLogs, slips entrylog.Folder
	sealed           segment.Reader
	fed              fedHashes
	// serial numbers drafts and the editions of entry logs.
	serial atomic.Uint64

	pool   memtable.Pool
	memory memory
	// mergeDue rings when a shard's runs have changed.
	mergeDue syncx.Bell

	// ended is cancelled, with the reason, once the store fails or closes.
	ended  context.Context
	end    context.CancelCauseFunc
	failed atomic.Bool

	// gate orders the start of a call against Close, which waits for users.
	gate                    sync.RWMutex
	closing, skipsLastFlush atomic.Bool
	users                   sync.WaitGroup

	// opening is held to open or drop a shard, and guards found, which has the
	// checkpoints of shards that are not yet open.
	opening chan struct{}
	found   map[uint32]checkpoint

	mu     sync.Mutex
	shards map[uint32]*Shard
	count  atomic.Int64
}

// Open opens the store in a folder, or makes one there.
func Open(config Config) (*Store, error) {
	cache := cmp.Or(config.CacheBytes, cacheBytes)
	return openWithin(config, bounds{
		recent: recentBytes, cache: cache, slips: min(slipBytes, cache*slipParts/(headParts+slipParts)), filters: max(leastFilterBytes, cache/2),
		blocks: cache / 2, entryLogFile: entrylog.FileBytes, slipFile: entrylog.LargeFileBytes, smallTable: smallTableBytes,
	})
}

func openWithin(config Config, b bounds) (*Store, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	s := &Store{
		config: config, bounds: b, shards: make(map[uint32]*Shard), opening: make(chan struct{}, 1),
		entryLogs: entrylog.Folder{FS: config.FS, Dir: config.FS.PathJoin(config.Dir, entryLogsDir), FileBytes: b.entryLogFile, Spares: new(entrylog.Spares)},
		slips:     entrylog.Folder{FS: config.FS, Dir: config.FS.PathJoin(config.Dir, slipsDir), FileBytes: b.slipFile},
		memory:    memory{bound: b.recent, crowded: syncx.NewBell(), sealDue: syncx.NewBell()},

		mergeDue: syncx.NewBell(),
	}
	s.ended, s.end = context.WithCancelCause(context.Background())
	s.blocks = newBlockCache(b.blocks)
	defer s.blocks.Unref() // The database keeps it.
	options := s.options()
	options.Cache = s.blocks.Cache
	var err error
	if s.db, err = s.openDatabase(options); err != nil {
		return nil, fmt.Errorf("store: open %s: %w", config.Dir, err)
	}
	s.tableOptions = options.MakeWriterOptions(0, s.db.TableFormat())
	if err := s.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("store: open %s: %w", config.Dir, err), s.db.Close())
	}
	for range checkpointers {
		s.users.Go(s.checkpointWhenCrowded)
	}
	for range mergers {
		s.users.Go(s.mergeWhenDue)
	}
	return s, nil
}

// Shard returns a shard, which is empty if the store has none of that id.
// Until Drop, each call returns the same one.
func (s *Store) Shard(id uint32) (opened *Shard, err error) {
	err = s.withShard(id, func(found *Shard) error {
		opened = found
		return nil
	})
	return opened, err
}

// OpenShards opens distinct shards side by side, and preloads the heads of those that are as their disk has them.
func (s *Store) OpenShards(ids iter.Seq[uint32]) error {
	return s.whileOpening(func() error {
		var all errgroup.Group
		all.SetLimit(openers)
		for id := range ids {
			all.Go(func() error {
				_, err := s.open(id)
				return err
			})
		}
		// Each one's share of the cache depends on how many are open.
		if err := all.Wait(); err != nil {
			return err
		}
		for id := range ids {
			all.Go(func() error {
				s.shards[id].preload()
				return nil
			})
		}
		return all.Wait()
	})
}

// withShard opens a shard if need be, and runs use while no other is opened or dropped.
func (s *Store) withShard(id uint32, use func(*Shard) error) error {
	return s.whileOpening(func() error {
		opened, err := s.open(id)
		if err != nil {
			return err
		}
		return use(opened)
	})
}

func (s *Store) whileOpening(work func() error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.opening <- struct{}{}
	defer func() { <-s.opening }()
	return work()
}

// open runs under opening. Calls for different shards may overlap.
func (s *Store) open(id uint32) (*Shard, error) {
	s.mu.Lock()
	opened := s.shards[id]
	saved, found := s.found[id]
	s.mu.Unlock()
	if opened != nil {
		return opened, nil
	}
	if !found {
		saved = s.newEdition()
	}
	opened, err := openShard(s, id, saved)
	if err != nil {
		return nil, s.fail(fmt.Errorf("open shard %d: %w", id, err))
	}
	s.list(func() {
		s.shards[id] = opened
		delete(s.found, id)
	})
	s.mergeDue.Ring()
	return opened, nil
}

func (s *Store) list(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.count.Store(int64(len(s.shards)))
}

// Drop deletes a shard for good, but for its segments. Its *Shard fails from then on.
func (s *Store) Drop(id uint32) error {
	return s.withShard(id, func(doomed *Shard) error {
		return doomed.inTurn(func() error {
			doomed.change(func(last *state) {
				doomed.dropped, doomed.machine = true, nil
				doomed.forget(last)
			})
			s.list(func() { delete(s.shards, id) })
			s.blocks.resize(id, 0)
			if err := errors.Join(s.db.Excise(context.Background(), shardSpan(id)), s.failure()); err != nil {
				return err
			}
			return errors.Join(doomed.state.Load().entryLog.Delete(), doomed.slipEntryLog(doomed.saved).Delete())
		})
	})
}

// SkipLastFlush makes Close leave each shard at its last checkpoint, as a crash does.
func (s *Store) SkipLastFlush() { s.skipsLastFlush.Store(true) }

// Close flushes, ends all exports, and waits for the calls under way.
func (s *Store) Close() error {
	s.gate.Lock()
	again := s.closing.Swap(true)
	s.gate.Unlock()
	if again {
		return nil
	}
	var err error
	if !s.failed.Load() && !s.skipsLastFlush.Load() {
		err = s.flushAll()
	}
	s.end(ErrClosed)
	if !s.awaitUsers() {
		return fmt.Errorf("%w: %w", ErrStuck, context.Cause(s.ended))
	}
	for _, opened := range s.shards {
		err = errors.Join(err, opened.state.Load().entryLog.Release())
	}
	return errors.Join(err, s.db.Close())
}

func (s *Store) flushAll() error {
	s.mu.Lock()
	shards := slices.Collect(maps.Values(s.shards))
	s.mu.Unlock()
	var flushes errgroup.Group
	flushes.SetLimit(checkpointers)
	for _, opened := range shards {
		flushes.Go(func() error {
			if err := opened.awaitTurn(opened.flush); !errors.Is(err, ErrClosed) {
				return err
			}
			return nil
		})
	}
	return flushes.Wait()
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
	if s.closing.Load() {
		return ErrClosed
	}
	if err := s.failure(); err != nil {
		return err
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

// failure is why the store has failed, or nil.
func (s *Store) failure() error {
	if !s.failed.Load() {
		return nil
	}
	<-s.ended.Done()
	return context.Cause(s.ended)
}

// Written counts the rows and the journal entries that the replicas have written since the store was opened.
func (s *Store) Written() (rows, entries uint64) { return s.pool.Written() }

package store

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// No write goes through a memtable, but Pebble keeps one.
	memtableBytes = 64 << 10
	// syncBytes is how much of a table is sent to the disk at a time.
	syncBytes = 256 << 10
)

func (s *Store) options() *pebble.Options {
	options := &pebble.Options{
		FS:                 pebbleFS{s.config.FS, s},
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		MemTableSize:       memtableBytes,
		BytesPerSync:       syncBytes,
		// A shard's checkpoints are merged once about half this many have gathered.
		L0CompactionThreshold: 8,
		// A stalled write stalls every shard, so reads pay for a backlog instead.
		L0StopWritesThreshold: 1000,
		// Most checkpoints are small, and must not be merged with all of a shard's old rows.
		LBaseMaxBytes:              32 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		// Pebble retries a damaged table's statistics with no pause. They only steer the merging of deletions.
		DisableTableStats: true,
		Logger:            pebbleLog{s},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = s.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = s.fail(info.Details) },
		},
	}
	s.compactions.store, options.Experimental.CompactionScheduler = s, &s.compactions
	options.Experimental.FileCacheShards = 4
	// Each checkpoint deletes the rows of what was open at the last one. That must not start a merge, and scans skip dead rows by themselves.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.SpanPolicyFunc = tableEnd
	options.TargetFileSizes[0] = 2 << 20
	for i := range options.Levels {
		options.Levels[i].BlockSize = 4 << 10
		options.Levels[i].IndexBlockSize = 16 << 10
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Checkpoints are mostly hashes, and are soon rewritten.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.EnsureDefaults()
	return options
}

// openDatabase fails if one of Pebble's writes did, of which Pebble knows nothing.
func (s *Store) openDatabase(options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(s.config.Dir, options)
	failure := s.failure()
	if err == nil && failure != nil {
		_ = db.Close() // The failure says more.
	}
	return db, cmp.Or(failure, err)
}

// pebbleLog keeps Pebble from printing, and from ending the process.
type pebbleLog struct{ store *Store }

func (l pebbleLog) Infof(format string, args ...any) {
	l.store.config.Log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.store.config.Log.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf keeps the cause, which tells a full disk from a damaged store.
func (l pebbleLog) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = fmt.Errorf("pebble: %w", cause)
		}
	}
	_ = l.store.fail(err)
}

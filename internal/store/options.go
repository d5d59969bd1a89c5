package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// Pebble takes its memory as it needs it, and counts memtables against the cache.
const (
	blockCacheBytes = 256 << 20
	memtableBytes   = 64 << 20
	memtables       = 3
)

func (s *Store) options() *pebble.Options {
	options := &pebble.Options{
		FS:                          s.config.FS,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		CacheSize:                   blockCacheBytes,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: memtables,
		// A stalled write stalls every shard, so reads pay for a backlog first.
		L0CompactionThreshold:      4,
		L0StopWritesThreshold:      64,
		LBaseMaxBytes:              512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     pebbleLog{s},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = s.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = s.fail(info.Details) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.config.Log.Warn("store is stalling writes", "reason", info.Reason)
			},
		},
	}
	options.Experimental.FileCacheShards = 4
	options.TargetFileSizes[0] = 16 << 20
	for i := range options.Levels {
		options.Levels[i].BlockSize = 16 << 10
		options.Levels[i].IndexBlockSize = 64 << 10
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return options
}

// pebbleLog keeps Pebble from printing, and from ending the process.
type pebbleLog struct{ store *Store }

func (l pebbleLog) Infof(format string, args ...any) {
	l.store.config.Log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.store.config.Log.Error("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Fatalf(format string, args ...any) { _ = l.store.fail(fmt.Errorf(format, args...)) }

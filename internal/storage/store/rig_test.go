package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const (
	shardID = 7
	job     = "site/job/1"
	dir     = "data/store"
)

// rig is one shard of a store, and the log that it has applied.
type rig struct {
	testing.TB
	*Shard
	log    []*pb.Batch
	fatals chan error
}

// With roomy bounds a test's shard writes only when it is told to, and with tight ones all the time.
var (
	roomy = bounds{recent: recentBytes, cache: cacheBytes, slips: slipBytes, filters: leastFilterBytes, entryLogFile: 1 << 20, slipFile: 1 << 20, smallTable: smallTableBytes}
	tight = bounds{recent: 300 << 10, cache: 1000, slips: 400, filters: 1000, entryLogFile: 10_000, slipFile: 10_000, smallTable: 150}
)

func open(t testing.TB, fs vfs.FS) *rig { return openRig(t, fs, roomy) }

func openRig(t testing.TB, fs vfs.FS, b bounds) *rig {
	r := &rig{TB: t, fatals: make(chan error, 10)}
	if memory, bare := fs.(*vfs.MemFS); bare {
		fs = fault.Clonable{MemFS: memory}
	}
	store, err := openWithin(Config{FS: fs, Dir: dir, Site: "site", Fatal: func(err error) { r.fatals <- err }}, b)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := store.Close(); !store.failed.Load() {
			require.NoError(t, err)
		}
		require.Empty(t, r.fatals)
	})
	r.Shard, err = store.Shard(shardID)
	require.NoError(t, err)
	return r
}

func markAt(index int) Mark { return Mark{Index: uint64(index), Term: 3, Members: []byte("members")} }

func (r *rig) Do(batch *pb.Batch, _ bool) *pb.Result {
	r.log = append(r.log, batch)
	applied, err := r.Apply([]*pb.Batch{batch}, markAt(len(r.log)))
	require.NoError(r, err)
	return applied.Results[0][0]
}

// replay applies the rest of a log in one call.
func (r *rig) replay(log []*pb.Batch) {
	_, err := r.Apply(log[r.Mark().Index:], markAt(len(log)))
	require.NoError(r, err)
}

func (r *rig) export() (Mark, []byte) {
	mark, stream, err := r.Export()
	require.NoError(r, err)
	defer stream.Close()
	content, err := io.ReadAll(stream)
	require.NoError(r, err)
	return mark, content
}

// content lists the rows and entries that a reader sees, wherever they are kept.
func (r *rig) content() []string {
	keys := r.rowKeys()
	content, err := read(r.Shard, func(tables shard.Reader) (content []string, err error) {
		for _, key := range keys {
			value, found, failed := tables.Get([]byte(key))
			if err = errors.Join(err, failed); found {
				content = append(content, fmt.Sprintf("%q %x", key, value))
			}
			if subject, ok := strings.CutPrefix(key, "s"); ok {
				err = errors.Join(err, tables.Links(subject, 0, func(link shard.Link) bool {
					content = append(content, fmt.Sprintf("%d %x %x", link.Position, link.Hash, link.Entry))
					return true
				}))
			}
		}
		return content, err
	})
	require.NoError(r, err)
	return content
}

// rowKeys flushes, so that the database and the slips have them all.
func (r *rig) rowKeys() (keys []string) {
	require.NoError(r, r.Flush())
	for subject := range r.state.Load().slips.All() {
		keys = append(keys, "s"+string(subject))
	}
	now, d, err := r.pin()
	require.NoError(r, err)
	require.NoError(r, errors.Join(d.Scan(nil, []byte{0xff}, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	}), r.unpin(now, d, nil)))
	r.scanKeys(headArea.of(nil, r.id), (headArea+1).of(nil, r.id), func(key []byte) { keys = append(keys, "s"+string(key[areaPrefixBytes:])) })
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (r *rig) scanKeys(from, to []byte, visit func(key []byte)) {
	d := &disk{store: r.store}
	require.NoError(r, d.scan(from, to, func(key, _ []byte) bool {
		visit(key)
		return true
	}))
	require.NoError(r, d.close())
}

func (r *rig) requireSame(want *rig) {
	r.Helper()
	require.Equal(r, want.content(), r.content())
	require.Equal(r, want.Mark(), r.Mark())
	require.Equal(r, want.Clock(), r.Clock())
	require.Equal(r, want.state.Load().nextDue, r.state.Load().nextDue)
	require.Len(r, r.Runs(), len(want.Runs()))
}

func (r *rig) position() uint64 { return r.Query(st.Load(job)).GetImage().GetPosition() }

// keys counts the keys on disk of every shard.
func (r *rig) keys() (count int) {
	r.scanKeys([]byte{shardSpace}, []byte{shardSpace + 1}, func([]byte) { count++ })
	return count
}

// files gives the size of each file of an entry log or of slips, and of each draft.
func (r *rig) files() map[string]int64 {
	// A merge has a draft of its own, and so may one that an import has made pointless.
	require.Eventually(r, func() bool {
		return r.store.ended.Err() != nil || r.state.Load().runs.NextMerge(r.store.filterRoom()) == nil && !r.merging.Load()
	}, time.Minute, time.Millisecond)
	fs, sizes := r.store.config.FS, make(map[string]int64)
	for _, folder := range []string{entryLogsDir, slipsDir, draftsDir} {
		names, err := fs.List(fs.PathJoin(dir, folder))
		require.NoError(r, err)
		for _, name := range names {
			info, err := fs.Stat(fs.PathJoin(dir, folder, name))
			require.NoError(r, err)
			sizes[fs.PathJoin(folder, name)] = info.Size()
		}
	}
	return sizes
}

// writer makes one subject's steps.
type writer struct {
	subject  string
	position uint64
	hash     chain.Hash
}

func newWriter(subject string) *writer { return &writer{subject: subject, hash: chain.Origin(subject)} }

func (w *writer) step(data []byte, request *tesselv1.Handled) *pb.Command {
	return w.write(&tesselv1.Entry{Request: request, Events: []*tesselv1.Event{{Type: "moved", Data: data}}})
}

func (w *writer) write(entry *tesselv1.Entry) *pb.Command {
	w.position++
	entry.Position, entry.Epoch, entry.Run = w.position, 1, 1
	if w.position == 1 {
		entry.Begin = &tesselv1.Begin{Host: &tesselv1.Host{Name: "s1"}}
	}
	step := st.Step(w.subject, bytes.Clone(w.hash[:]), entry)
	w.hash = chain.Next(w.hash, step.GetStep().Entry)
	return step
}

func (r *rig) record(w *writer, entries, size int) {
	for range entries {
		require.Same(r, pb.Accepted, r.Do(st.Batch(0, 0, w.step(bytes.Repeat([]byte("x"), size), nil)), false))
	}
}

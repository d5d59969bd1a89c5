package store

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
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

func open(t testing.TB, fs vfs.FS) *rig {
	r := &rig{TB: t, fatals: make(chan error, 10)}
	store, err := Open(Config{FS: fs, Dir: dir, Site: "site", Fatal: func(err error) { r.fatals <- err }})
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

func (r *rig) requireSame(want *rig) {
	r.Helper()
	_, wanted := want.export()
	_, got := r.export()
	require.True(r, bytes.Equal(wanted, got), "the shards' content differs")
	require.Equal(r, want.Mark(), r.Mark())
	require.Equal(r, want.Clock(), r.Clock())
	require.Equal(r, want.summary.Load().nextDue, r.summary.Load().nextDue)
	require.Len(r, r.Runs(), len(want.Runs()))
}

func (r *rig) position() uint64 { return r.Query(st.Load(job)).GetImage().GetPosition() }

// keys counts the keys of every shard.
func (r *rig) keys() (count int) {
	require.NoError(r, scan(r.store.db, nil, func(key, _ []byte) bool {
		count += int(key[0])
		return true
	}))
	return count
}

// writer makes one subject's steps.
type writer struct {
	subject  string
	position uint64
	hash     chain.Hash
}

func newWriter(subject string) *writer { return &writer{subject: subject, hash: chain.Origin(subject)} }

func (w *writer) step(data []byte, request *tesselv1.Handled) *pb.Command {
	w.position++
	entry := &tesselv1.Entry{Position: w.position, Epoch: 1, Run: 1, Request: request, Events: []*tesselv1.Event{{Type: "moved", Data: data}}}
	if w.position == 1 {
		entry.Begin = &tesselv1.Begin{Host: &tesselv1.Host{Name: "s1"}}
	}
	step := st.Step(w.subject, bytes.Clone(w.hash[:]), entry)
	w.hash = chain.Next(w.hash, step.GetStep().Entry)
	return step
}

func (r *rig) record(w *writer, entries, size int) {
	for range entries {
		require.Nil(r, r.Do(st.Batch(0, 0, w.step(bytes.Repeat([]byte("x"), size), nil)), false))
	}
}

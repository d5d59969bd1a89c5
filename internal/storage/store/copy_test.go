package store

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAnImportedShardGoesOnLikeItsSource(t *testing.T) {
	fs := vfs.NewCrashableMem()
	source, target := open(t, vfs.NewMem()), open(t, fs)
	st.NewWorld(t, target, 2).Run(50)
	world := st.NewWorld(t, source, 1)
	for round := range 3 {
		world.Run(80)
		// The first copy has its heads only on slips, and the others in the database too.
		if round == 1 {
			source.fileSlips(func() { world.Run(2) })
			world.Run(20)
		}
		mark, stream, err := source.Export()
		require.NoError(t, err)
		world.Run(30)
		require.NoError(t, target.Import(mark, stream))
		require.NoError(t, stream.Close())
		require.Equal(t, mark.Index, target.Durable())
		for _, r := range []*rig{open(t, crash(fs, 0)), target} {
			require.Equal(t, mark, r.Mark())
			r.replay(source.log)
			r.requireSame(source)
			require.Len(t, r.files(), 1+min(1, r.slips()))
		}
	}
}

func TestTheLargestSnapshotCanBeCopied(t *testing.T) {
	source, target, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	source.record(w, 1, 1)
	data := make([]byte, limits.SnapshotBytes)
	snapshot := &tesselv1.Snapshot{Position: 1, Hash: w.hash[:], Data: data, Checksum: chain.Checksum(data)}
	require.Same(t, pb.Accepted, source.Do(st.Batch(0, 0, st.Snapshot(job, snapshot)), false))
	mark, content := source.export()
	require.NoError(t, target.Import(mark, bytes.NewReader(content)))
	require.Len(t, target.Query(st.Load(job)).GetImage().Snapshot.Data, len(data))
}

// longAndShort returns a copy of several frames, and a shard that is behind it.
func longAndShort(t *testing.T, fs vfs.FS) (Mark, []byte, *rig) {
	source, target := open(t, vfs.NewMem()), open(t, fs)
	source.record(newWriter(job), 40, frameBytes/10)
	target.replay(source.log[:2])
	require.NoError(t, target.Flush())
	mark, content := source.export()
	return mark, content, target
}

func TestABadCopyChangesNothing(t *testing.T) {
	mark, content, target := longAndShort(t, vfs.NewMem())
	keys, files := target.keys(), target.files()
	flipped := func(i int) []byte {
		bad := bytes.Clone(content)
		bad[i] ^= 0x40
		return bad
	}
	end, title := len(content)-frameHeaderBytes, frameHeaderBytes+len(copyTitle(format, shardID, mark))
	for _, bad := range [][]byte{
		nil, content[:3], content[:end/2], content[:end], slices.Concat(content[:title], content[end:]),
		flipped(0), flipped(10), flipped(end / 2), flipped(end + 5),
	} {
		require.Error(t, target.Import(mark, bytes.NewReader(bad)))
		require.EqualValues(t, 2, target.position())
		require.Equal(t, keys, target.keys())
		require.Equal(t, files, target.files())
	}
	require.ErrorContains(t, target.Import(markAt(41), bytes.NewReader(content)), "index 40")
	require.NoError(t, target.Import(mark, bytes.NewReader(content)))
	require.EqualValues(t, 40, target.position())
}

// watched calls a function before each read.
type watched struct {
	io.Reader
	before func()
}

func (w watched) Read(p []byte) (int, error) {
	w.before()
	return w.Reader.Read(p)
}

func TestHalfAnImportIsNeverServed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	mark, content, target := longAndShort(t, fs)
	keys, files, written := target.keys(), target.files(), int64(0)
	require.NoError(t, target.Import(mark, watched{bytes.NewReader(content), func() {
		for _, size := range target.files() {
			written = max(written, size)
		}
		require.ErrorContains(t, target.Import(mark, nil), "already")
		survivor := open(t, crash(fs, 100))
		for _, r := range []*rig{target, survivor} {
			require.Equal(t, markAt(2), r.Mark())
			require.EqualValues(t, 2, r.position())
		}
		require.Equal(t, keys, survivor.keys())
		require.Equal(t, files, survivor.files())
	}}))
	require.Greater(t, written, int64(len(content)/2), "the copy was not written as it came")
	require.EqualValues(t, 40, open(t, crash(fs, 0)).position())
}

package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const dir = "/"

func reopen(fs vfs.FS, first, flushed uint64) (s *Spool, frames []Frame, err error) {
	s, err = Open(fs, dir, first, flushed, func(f Frame) error {
		frames = append(frames, f)
		return nil
	})
	return s, frames, err
}

func filled(t *testing.T, count, size int) (*vfs.MemFS, *Spool, []Frame) {
	fs := vfs.NewCrashableMem()
	s, frames, err := reopen(fs, 0, 0)
	require.NoError(t, err)
	for i := range count {
		frame, err := s.Append(bytes.Repeat([]byte{byte(i)}, size+i))
		require.NoError(t, err)
		frames = append(frames, frame)
	}
	return fs, s, frames
}

// altered returns a copy of a disk on which one segment's content is changed.
func altered(t *testing.T, fs *vfs.MemFS, path string, change func([]byte) []byte) *vfs.MemFS {
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(content))
	require.NoError(t, err)
	return fs
}

func TestFramesAreReadBackAcrossSegmentsAndPowerCuts(t *testing.T) {
	fs, s, want := filled(t, 40, 100_000)
	random := rand.New(rand.NewPCG(1, 1))
	var read []Frame
	for offset := uint64(0); len(read) < len(want); offset = read[len(read)-1].End {
		frames, err := s.Read(offset, random.IntN(400_000))
		require.NoError(t, err)
		read = append(read, frames...)
	}
	require.Equal(t, want, read)

	require.NoError(t, s.Trim(want[25].Offset))
	_, err := s.Read(0, 1)
	require.ErrorIs(t, err, ErrTrimmed)
	_, kept, err := reopen(fs.CrashClone(vfs.CrashCloneCfg{}), want[25].Offset, want[39].End)
	require.NoError(t, err)
	require.Equal(t, want[22:], kept)
}

func TestATornFrameIsDroppedAndStaysDropped(t *testing.T) {
	fs, s, want := filled(t, 3, 20)
	for cut := segmentHeaderBytes + int(want[2].Offset); cut < segmentHeaderBytes+int(want[2].End); cut++ {
		for _, tear := range []func([]byte) []byte{
			func(b []byte) []byte { return b[:cut] },
			func(b []byte) []byte { return append(b[:cut], make([]byte, len(b)-cut)...) },
		} {
			torn := altered(t, fs, s.path(0), tear)
			next, frames, err := reopen(torn, 0, 0)
			require.NoError(t, err)
			require.Equal(t, want[:2], frames)
			added, err := next.Append([]byte("next"))
			require.NoError(t, err)
			_, frames, err = reopen(torn, 0, 0)
			require.NoError(t, err)
			require.Equal(t, slices.Concat(want[:2], []Frame{added}), frames)
		}
	}
}

func TestDamageBeforeTheLastFrameIsRefused(t *testing.T) {
	fs, s, want := filled(t, 3, 20)
	for at := range segmentHeaderBytes + int(want[2].Offset) {
		_, _, err := reopen(altered(t, fs, s.path(0), func(b []byte) []byte { b[at] ^= 4; return b }), 0, 0)
		if at >= len(magic) && at < segmentHeaderBytes {
			require.ErrorContains(t, err, "this version reads format 1")
		} else {
			require.ErrorIs(t, err, ErrDamaged, "byte %d", at)
		}
	}
}

func TestAMissingSegmentIsRefused(t *testing.T) {
	fs, s, want := filled(t, 30, 100_000)
	require.Len(t, s.starts, 3)
	for _, start := range s.starts {
		short := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, short.Remove(s.path(start)))
		_, _, err := reopen(short, 0, want[29].End)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestAFrameWhoseFlushFailedIsWrittenAgainBeforeItCounts(t *testing.T) {
	disk := fault.NewPageCache()
	s, _, err := reopen(disk, 0, 0)
	require.NoError(t, err)
	disk.Failing.Store(true)
	_, err = s.Append([]byte("only in the cache"))
	require.Error(t, err)
	disk.Failing.Store(false)

	s, want, err := reopen(disk, 0, 0)
	require.NoError(t, err)
	later, err := s.Append([]byte("later"))
	require.NoError(t, err)
	cut, err := disk.PowerCut()
	require.NoError(t, err)
	_, found, err := reopen(cut, 0, 0)
	require.NoError(t, err)
	require.Equal(t, append(want, later), found)
}

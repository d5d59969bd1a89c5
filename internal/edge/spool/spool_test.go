package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const dir = "/"

func reopen(fs vfs.FS, first, flushed uint64) (s *Spool, frames []Frame, err error) {
	s, err = Open(fs, dir, Bounds{First: first, Flushed: flushed}, func(f Frame) error {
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
	for at := segmentHeaderBytes; at < place(0, want[2].Offset); at++ {
		_, _, err := reopen(altered(t, fs, s.path(0), flip(at)), 0, 0)
		require.ErrorIs(t, err, ErrDamaged, "byte %d", at)
	}
	_, _, err := reopen(altered(t, fs, s.path(0), func(b []byte) []byte { clear(b[segmentHeaderBytes:blockBytes]); return b }), 0, 0)
	require.ErrorIs(t, err, ErrDamaged, "the spare shows that the frames in a blank block were flushed")
}

func flip(at int) func([]byte) []byte { return func(b []byte) []byte { b[at] ^= 4; return b } }

func TestDamageToTheHeaderOrTheLastFrameLosesNothing(t *testing.T) {
	fs, s, want := filled(t, 3, 20)
	for at := range blockBytes + spareHeaderBytes + int(Size(len(want[2].Data))) {
		if at >= segmentHeaderBytes && at < place(0, want[2].Offset) {
			continue
		}
		disk := altered(t, fs, s.path(0), flip(at))
		for range 2 {
			next, frames, err := reopen(disk, 0, 0)
			require.NoError(t, err, "byte %d", at)
			require.Equal(t, want, frames)
			frames, err = next.Read(0, blockBytes)
			require.NoError(t, err)
			require.Equal(t, want, frames)
		}
	}
}

func TestAFrameThatIsKeptSafeOutlastsDamageThoughOthersFollow(t *testing.T) {
	fs, s, _ := filled(t, 0, 0)
	safe, err := s.AppendSafe(make([]byte, 20))
	require.NoError(t, err)
	want := []Frame{safe}
	for _, size := range []int{5, 2 * blockBytes, 7} {
		frame, err := s.Append(make([]byte, size))
		require.NoError(t, err)
		want = append(want, frame)
	}
	for at := segmentHeaderBytes; at < place(0, want[0].End); at++ {
		next, frames, err := reopen(altered(t, fs, s.path(0), flip(at)), 0, 0)
		require.NoError(t, err, "byte %d", at)
		require.Equal(t, want, frames)
		frames, err = next.Read(0, segmentBytes)
		require.NoError(t, err)
		require.Equal(t, want, frames)
	}
	content, err := s.readSegment(0)
	require.NoError(t, err)
	clear(content[:blockBytes])
	require.Equal(t, []Frame{want[0], want[3]}, wholeFrames(0, content), "a salvage has it too")
}

func TestAnotherFormatIsNotTakenForDamage(t *testing.T) {
	fs, s, _ := filled(t, 1, 20)
	_, _, err := reopen(altered(t, fs, s.path(0), func([]byte) []byte { return []byte(magic + "\x02\x00\x00\x00frames of another kind") }), 0, 0)
	require.ErrorContains(t, err, "this version reads format 1")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestASalvagedSpoolGivesEveryFrameThatMissesTheBadBlocks(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, s, all := filled(t, 400, 100+random.IntN(8000))
		hit := all[random.IntN(len(all))]
		start := s.starts[s.segmentOf(hit.Offset)]
		bad := int64(place(start, hit.Offset) / blockBytes)
		disk := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == s.path(start) && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && op.Offset/blockBytes == bad) {
				return syscall.EIO
			}
			return nil
		}))
		want := slices.DeleteFunc(slices.Clone(all), func(f Frame) bool {
			lastOfSegment := slices.Contains(s.starts, f.End) || f.End == s.end
			return s.starts[s.segmentOf(f.Offset)] == start && !lastOfSegment &&
				int64(place(start, f.Offset)/blockBytes) <= bad && bad <= int64((place(start, f.End)-1)/blockBytes)
		})

		_, _, err := reopen(disk, 0, 0)
		require.ErrorIs(t, err, ErrDamaged)
		damage, err := Survey(disk, dir)
		require.NoError(t, err)
		require.Equal(t, []string{fs.PathBase(s.path(start))}, damage.Files)
		salvaged, err := Open(disk, dir, Bounds{First: damage.Start, Flushed: damage.End, Salvaged: damage.End}, nil)
		require.NoError(t, err)
		var got []Frame
		for offset := damage.Start; offset < damage.End; offset = got[len(got)-1].End {
			frames, err := salvaged.Read(offset, random.IntN(40_000))
			require.NoError(t, err)
			got = append(got, frames...)
		}
		require.Equal(t, want, slices.DeleteFunc(got, func(f Frame) bool { return f.Data == nil }))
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

// lookalike returns data that passes, at an offset, for the header of a frame.
func lookalike(offset uint64, length uint32) []byte {
	header := order.AppendUint32(order.AppendUint32(nil, length), 1)
	return order.AppendUint32(header, headerChecksum(offset, header))
}

func TestDataThatLooksLikeAHeaderInASpareIsNoDamage(t *testing.T) {
	for _, length := range []uint32{0, 5, 0x64646464} {
		fs, s, _ := filled(t, 0, 0)
		inSpare := uint64(blockBytes + spareHeaderBytes + frameHeaderBytes - segmentHeaderBytes)
		want, err := s.Append(lookalike(inSpare, length))
		require.NoError(t, err)
		_, frames, err := reopen(fs, 0, 0)
		require.NoError(t, err)
		require.Equal(t, []Frame{want}, frames)
	}
}

func TestATornFrameStillShowsDamageToTheOneBefore(t *testing.T) {
	fs, s, want := filled(t, 3, 20)
	for at := place(0, want[1].Offset); at < place(0, want[1].End); at++ {
		_, _, err := reopen(altered(t, fs, s.path(0), func(b []byte) []byte { return flip(at)(b)[:place(0, want[2].End)-1] }), 0, 0)
		require.ErrorIs(t, err, ErrDamaged, "byte %d", at)
	}
}

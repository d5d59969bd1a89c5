package dedup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func open(t *testing.T, disk vfs.FS, listed []*pb.MarkFile, now time.Duration) *Set {
	s, err := Open(disk, "/", listed, now)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func TestASetHasExactlyWhatWasAddedThroughPowerCuts(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	s, newest := open(t, disk, nil, 0), map[uint64]uint64{}
	// Even fingerprints, few enough to repeat. The sizes end blocks exactly, and fill a file.
	for _, size := range []int{1, blockMarks - 1, 0, 1, fileMarks + fileMarks/2, 1000, 1000} {
		marks := make([]Mark, size)
		for i := range marks {
			m := Mark{2 + 2*random.Uint64N(4*fileMarks), random.Uint64N(5)}
			marks[i], newest[m.Fingerprint] = m, max(newest[m.Fingerprint], m.Sequence)
		}
		require.NoError(t, s.Add(marks, 0))
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		s = open(t, disk, s.List(0), 0)
	}
	require.Len(t, s.files, 2)
	require.False(t, s.Has(Mark{}))
	for fingerprint, sequence := range newest {
		if !s.Has(Mark{fingerprint, sequence}) || !s.Has(Mark{fingerprint, 0}) || s.Has(Mark{fingerprint, sequence + 1}) || s.Has(Mark{fingerprint + 1, 0}) {
			t.Fatalf("the set is wrong about %d, which has the sequence %d", fingerprint, sequence)
		}
	}
	names, err := disk.List("/")
	require.NoError(t, err)
	require.Len(t, names, 2)
}

func TestAnAdditionThatWasNotListedIsUndone(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk, nil, 0)
	require.NoError(t, s.Add([]Mark{{1, 0}}, 0))
	listed := s.List(0)
	require.NoError(t, s.Add([]Mark{{2, 0}}, 0))
	s = open(t, disk.CrashClone(vfs.CrashCloneCfg{}), listed, 0)
	require.True(t, s.Has(Mark{1, 0}))
	require.False(t, s.Has(Mark{2, 0}))
}

func TestAMarkLastsOneToTwoDaysOfRunningTime(t *testing.T) {
	const day = 24
	disk := vfs.NewMem()
	s, now := open(t, disk, nil, 0), time.Duration(0)
	for hour := range uint64(5 * day) {
		_, err := s.Expire(now)
		require.NoError(t, err)
		require.NoError(t, s.Add([]Mark{{hour, 0}}, now))
		for added := range hour {
			if age := hour - added; age <= day || age > 2*day {
				require.Equal(t, age <= day, s.Has(Mark{added, 0}), "at %d hours", age)
			}
		}
		// After a reboot the uptime is another.
		rebooted := time.Duration(hour%7) * 100 * time.Hour
		s, now = open(t, disk, s.List(now+time.Hour), rebooted), rebooted
	}
}

func TestDamageIsNeverTakenForAbsence(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk, nil, 0)
	require.NoError(t, s.Add([]Mark{{1, 0}, {3, 0}}, 0))
	path := "/" + s.files[0].name()
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{2}, headerBytes+markBytes)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	require.True(t, s.Has(Mark{3, 0}))
	require.ErrorIs(t, s.Add([]Mark{{4, 0}}, 0), datadir.ErrDamaged)
	_, err = Open(disk, "/", s.List(0), 0)
	require.ErrorIs(t, err, datadir.ErrDamaged)
	require.NoError(t, disk.Remove(path))
	_, err = Open(disk, "/", s.List(0), 0)
	require.ErrorIs(t, err, datadir.ErrDamaged)
}

func TestASetIsFullAtItsLimitUntilItsOldestAreADayOld(t *testing.T) {
	s := &Set{files: []*file{{marks: 1}, {marks: limits.TractorRequestMarks - 2, written: time.Hour}}}
	require.False(t, s.Full(time.Hour))
	s.files[1].marks++
	require.True(t, s.Full(time.Hour))
	require.True(t, s.Full(limits.RequestMemory))
	require.False(t, s.Full(limits.RequestMemory+time.Second), "though nobody has called Expire")
}

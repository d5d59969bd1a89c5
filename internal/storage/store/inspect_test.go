package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// altered changes one entry as it is read, which no checksum below would notice.
type altered struct {
	shard.Reader
	subject  string
	position uint64
}

func (a altered) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	return a.Reader.Links(subject, after, func(link shard.Link) bool {
		if subject == a.subject && link.Position == a.position {
			link.Entry = []byte("other")
		}
		return visit(link)
	})
}

func TestALapOfSlicesReadsEveryEntryAndIgnoresCheckpoints(t *testing.T) {
	const subjects, entries = 7, 40
	flushed, unflushed := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	for i := range subjects {
		flushed.record(newWriter(fmt.Sprint("site/job/", i)), entries, 20<<10)
	}
	unflushed.replay(flushed.log)
	require.NoError(t, flushed.Flush())

	var at *pb.Bookmark
	read, slices, broken := map[string]uint64{}, 0, map[string]bool{}
	for ; at.GetLap() == 0; slices++ {
		require.NoError(t, flushed.Inspect(func(tables shard.Reader) error {
			slice, err := shard.NextSlice(tables, at)
			require.NoError(t, err)
			for _, stretch := range slice.Stretches {
				require.Equal(t, read[stretch.Subject], stretch.After)
				read[stretch.Subject] = stretch.Through
			}
			at = slice.To
			ours, err := shard.Digest(tables, slice)
			require.NoError(t, err)
			require.Empty(t, ours.Broken)
			return unflushed.Inspect(func(tables shard.Reader) error {
				theirs, err := shard.Digest(tables, slice)
				require.NoError(t, err)
				require.Equal(t, ours.Sum, theirs.Sum)
				theirs, err = shard.Digest(altered{tables, "site/job/5", 33}, slice)
				broken[theirs.GetBroken()] = true
				return err
			})
		}))
	}
	require.Len(t, read, subjects)
	for _, through := range read {
		require.EqualValues(t, entries, through)
	}
	require.Greater(t, slices, 10, "each slice is bounded")
	require.Equal(t, map[string]bool{"": true, `entry 33 of "site/job/5" is missing, or does not extend its chain`: true}, broken)
}

func TestALapReachesTheLastRowOfAShardAtRest(t *testing.T) {
	sound, wrong := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	for key := 1000; key < 4000; key++ {
		sound.Do(claimAlone(key, "c"), false)
	}
	wrong.replay(sound.log)
	wrong.change(func(next *state) {
		next.active.Table.Delete([]byte("kkey-3999"))
		next.active = next.active.Table.View()
	})
	require.NoError(t, sound.Flush())
	differs := false
	for at := new(pb.Bookmark); at.Lap == 0; {
		slice, err := read(sound.Shard, func(tables shard.Reader) (*pb.Slice, error) { return shard.NextSlice(tables, at) })
		require.NoError(t, err)
		at, differs = slice.To, differs || sound.digest(slice) != wrong.digest(slice)
	}
	require.True(t, differs)
}

func (r *rig) digest(slice *pb.Slice) uint64 {
	digest, err := read(r.Shard, func(tables shard.Reader) (*pb.Digest, error) { return shard.Digest(tables, slice) })
	require.NoError(r, err)
	return digest.Sum
}

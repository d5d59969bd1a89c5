package segment

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
)

func readerOn(t *testing.T, disk vfs.FS) *Reader {
	require.NoError(t, disk.MkdirAll("sums", 0o755))
	folder, err := OpenFolder(disk, "segments", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, folder.KeepSumsIn("sums"))
	return &Reader{Folder: folder}
}

func overwrite(t *testing.T, disk vfs.FS, path string, data []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(slices.Clone(data), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// photo is a segment that is laid out as every other photo is.
func photo(seed byte) (File, []byte) {
	entry := make([]byte, 10_000)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(entry)
	w := NewWriter(3, 0, 1, nil)
	w.Add([]byte("gate"), Entry{shard.Link{Position: 1, Hash: Hash(entry[100:]), Entry: entry[200:]}, 1})
	file, _ := w.Finish()
	return file, entry[200:]
}

func TestAnotherSegmentsBlockIsNeverRead(t *testing.T) {
	own, entry := photo(1)
	other, _ := photo(2)
	require.Equal(t, own.Bytes, other.Bytes)
	for _, restart := range []bool{false, true} {
		disk := vfs.NewMem()
		r := readerOn(t, disk)
		require.NoError(t, r.Folder.Keep(own))
		_, err := readAll(r, own, "gate", 0, 1)
		require.NoError(t, err)
		overwrite(t, disk, r.Folder.path(own.Info), other.Data)
		if restart {
			overwrite(t, disk, r.Folder.sumsPath(own.Info), appendSums(nil, other.Info, other.Data))
			r = readerOn(t, disk)
		}
		r.SetSources(func(Info) []Source { return []Source{inMemory(own.Data)} })
		links, err := readAll(r, own, "gate", 0, 1)
		require.NoError(t, err)
		require.True(t, slices.Equal(entry, links[0].Entry))
		require.False(t, r.Folder.Has(own.Info), "the copy still counts")
	}
}

func TestWrongSumsAreMadeAgainAndGoWithTheirSegment(t *testing.T) {
	own, _ := photo(1)
	disk := vfs.NewMem()
	r := readerOn(t, disk)
	require.NoError(t, r.Folder.Keep(own))
	overwrite(t, disk, r.Folder.sumsPath(own.Info), []byte("torn"))
	_, err := readAll(r, own, "gate", 0, 1)
	require.NoError(t, err)
	require.Equal(t, appendSums(nil, own.Info, own.Data), r.Folder.loadSums(own.Info, r.Folder.sumsPath(own.Info)))
	require.NoError(t, r.Folder.Remove(own.Info))
	left, err := disk.List("sums")
	require.NoError(t, err)
	require.Empty(t, left)
}

// archived is an archive of one object.
type archived struct{ inMemory }

func (archived) Suspect(Info, error) {}

func TestAnotherHistorysFilesFreeNoKey(t *testing.T) {
	files := func(prefix string) []File {
		w := NewKeysWriter(3, 1, 0, nil)
		for i := range 10 {
			w.Add(fmt.Append(nil, prefix, i), []byte("held"))
		}
		rows, digests := w.Finish()
		return []File{rows, digests}
	}
	own, foreign := files("kours"), files("kelse")
	for wrong := range own {
		for _, inArchive := range []bool{false, true} {
			require.Equal(t, own[wrong].Bytes, foreign[wrong].Bytes)
			disk := vfs.NewMem()
			r, keys := readerOn(t, disk), Keys{}.In(List{}.With(own[0].Info).With(own[1].Info))
			require.NoError(t, r.Folder.Keep(own[1-wrong]))
			if inArchive {
				r.SetSources(func(Info) []Source { return []Source{archived{foreign[wrong].Data}} })
			} else {
				require.NoError(t, r.Folder.Keep(own[wrong]))
				overwrite(t, disk, r.Folder.path(own[wrong].Info), foreign[wrong].Data)
			}
			keys.LoadFilters(t.Context(), r.Folder, math.MaxInt64)
			_, err := r.Keys(t.Context(), keys).SealedRow([]byte("kours3"))
			require.ErrorIs(t, err, ErrUnavailable, "%v, in the archive: %v", own[wrong].Info, inArchive)

			require.NoError(t, r.Folder.Keep(own[wrong]))
			value, err := r.Keys(t.Context(), keys).SealedRow([]byte("kours3"))
			require.NoError(t, err)
			require.Equal(t, "held", string(value))
		}
	}
}

func TestAnArchivedObjectThatWasSwappedForItsLikeIsNotRead(t *testing.T) {
	own, _ := photo(1)
	other, _ := photo(2)
	r := readerOf(t)
	r.SetSources(func(Info) []Source { return []Source{archived{other.Data}} })
	_, err := readAll(r, own, "gate", 0, 1)
	require.ErrorIs(t, err, ErrUnavailable, "it gave another segment's entry")
}

// slowArchive takes a minute for a whole object.
type slowArchive struct{ archived }

func (a slowArchive) ReadAt(ctx context.Context, segment Info, p []byte, at int64) error {
	if int64(len(p)) == segment.Bytes {
		time.Sleep(time.Minute)
	}
	return a.archived.ReadAt(ctx, segment, p, at)
}

func TestAnArchivedObjectIsReadWholeAtMostOnce(t *testing.T) {
	_, entry := photo(1)
	w := NewWriter(3, 0, 20, nil)
	for n := range uint64(20) {
		_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(entry)
		w.Add(fmt.Append(nil, "gate", 10+n), Entry{shard.Link{Position: 1, Entry: entry}, n + 1})
	}
	file, _ := w.Finish()
	for _, past := range []string{"never had it", "evicted", "restarted"} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMem()
			r, object := readerOn(t, disk), slices.Clone(file.Data)
			if past != "never had it" {
				require.NoError(t, r.Folder.Keep(file))
				require.NoError(t, r.Folder.Evict(file.Info))
			}
			if past == "restarted" {
				r = readerOn(t, disk)
			}
			r.SetSources(func(Info) []Source { return []Source{slowArchive{archived{object}}} })
			if past == "never had it" {
				_, err := readAll(r, file, "gate10", 0, 1)
				require.ErrorIs(t, err, ErrUnavailable)
				time.Sleep(time.Minute)
			}
			_, err := readAll(r, file, "gate10", 0, 1)
			require.NoError(t, err)

			object[100]++
			require.ErrorIs(t, vouched{r, archived{object}}.ReadAt(t.Context(), file.Info, make([]byte, 1), 100), ErrDamaged)
		})
	}
}

package segment

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// keyShelf is a shard's sealed keys, with no file that is replaced.
type keyShelf struct {
	*testing.T
	reader *Reader
	list   List
	// rows has each key's newest value.
	rows map[string]string
}

func unpaused(int) error { return nil }

func newKeyShelf(t *testing.T, generations, each int) *keyShelf {
	folder, err := OpenFolder(vfs.NewMem(), "segments", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	s := &keyShelf{T: t, reader: &Reader{Folder: folder}, rows: map[string]string{}}
	for generation := 1; generation <= generations; generation++ {
		w, keys := NewKeysWriter(3, uint64(generation), 0, nil), []string{fmt.Sprint("Kbusy\x00", generation), "kbusy"}
		for i := range each {
			keys = append(keys, fmt.Sprint("k", generation*each/2+i)) // Half of them replace earlier rows.
		}
		slices.Sort(keys)
		for _, key := range keys {
			s.rows[key] = fmt.Sprint(generation)
			w.Add([]byte(key), []byte(s.rows[key]))
		}
		s.keep(w.Finish())
		for next, from := s.list.Unmerged(); from != nil; next, from = s.list.Unmerged() {
			merged, err := s.reader.MergeDigests(t.Context(), next, from, unpaused)
			require.NoError(t, err)
			s.keep(merged)
			s.requireRow(Keys{}.In(s.list), keys[1]) // A run may be half made.
		}
	}
	return s
}

func (s *keyShelf) keep(files ...File) {
	for _, file := range files {
		require.NoError(s, s.reader.Folder.Keep(file))
		s.list = s.list.With(file.Info)
	}
	for _, info := range s.reader.Folder.Matching(s.list.Replaced) {
		require.NoError(s, s.reader.Folder.Remove(info))
	}
}

func (s *keyShelf) requireRow(keys Keys, key string) {
	value, err := s.reader.Keys(s.Context(), keys).SealedRow([]byte(key))
	require.NoError(s, err)
	require.Equal(s, s.rows[key], string(value), key)
}

func (s *keyShelf) absent(keys Keys, reading Reading, key string) bool {
	one := sieve{KeysReader: s.reader.Keys(s.Context(), keys), reading: reading}
	one.Expect([]byte(key))
	return one.Absent(0)
}

func TestEveryRowIsFoundThroughMergesWithAnyRoomForFilters(t *testing.T) {
	const generations = 256 + 64 + 2*4 + 3
	s := newKeyShelf(t, generations, 16)
	require.Len(t, s.reader.Folder.Matching(Info.IsDigests), 4+1+2+3)
	keys := Keys{}.In(s.list)
	for _, room := range []int64{math.MaxInt64, 4000, 0} {
		keys.LoadFilters(t.Context(), s.reader.Folder, room)
		cleared := 0
		for key := range s.rows {
			s.requireRow(keys, key)
			require.False(t, s.absent(keys, FiltersOnly, key))
			require.True(t, s.absent(keys, ProveAbsent, "d"+key))
			if s.absent(keys, FiltersOnly, "d"+key) {
				cleared++
			}
		}
		require.Equal(t, room == math.MaxInt64, cleared > len(s.rows)*99/100)
	}
	listed := 0
	require.NoError(t, s.reader.Keys(t.Context(), keys).ScanSealed([]byte("Kbusy\x00"), []byte("Kbusy\x01"), func(_, _ []byte) bool {
		listed++
		return true
	}))
	require.Equal(t, generations, listed)
}

func TestLostDigestsAreMadeAgainFromTheRows(t *testing.T) {
	s := newKeyShelf(t, 256+5, 2)
	for _, lost := range s.reader.Folder.Matching(Info.IsDigests) {
		file, err := s.reader.RemakeDigests(t.Context(), s.list, lost, unpaused)
		require.NoError(t, err)
		require.Equal(t, lost, file.Info)
	}
}

func TestNoDamageHidesASealedRow(t *testing.T) {
	s := newKeyShelf(t, 1, 1000)
	for _, info := range s.list.All() {
		sound, err := s.reader.File(t.Context(), info)
		require.NoError(t, err)
		moved := slices.Clone(sound.Data)
		copy(moved, moved[digestPageBytes:min(2*digestPageBytes, len(moved))])
		spoiled := [][]byte{moved, sound.Data[:len(sound.Data)/2], make([]byte, len(sound.Data))}
		for at := len(sound.Data) - 6; at >= 0; at -= 1500 {
			spoiled = append(spoiled, slices.Clone(sound.Data))
			spoiled[len(spoiled)-1][at] ^= 0xff
		}
		for _, data := range spoiled {
			require.NoError(t, s.reader.Folder.Keep(File{Info: info, Data: data}))
			keys, fresh := Keys{}.In(s.list), &Reader{Folder: s.reader.Folder}
			keys.LoadFilters(t.Context(), fresh.Folder, math.MaxInt64)
			for key, want := range s.rows {
				if value, err := fresh.Keys(t.Context(), keys).SealedRow([]byte(key)); string(value) != want {
					require.ErrorIs(t, err, ErrUnavailable)
				}
			}
			require.False(t, fresh.Folder.Has(info), "the copy still counts")
		}
		require.NoError(t, s.reader.Folder.Keep(sound))
	}
}

func TestAPageOfKeysThatChangedInMemoryIsReadAgain(t *testing.T) {
	s := newKeyShelf(t, 1, 2)
	keys := Keys{}.In(s.list)
	s.requireRow(keys, "kbusy")
	for _, kept := range s.reader.pages.kept {
		rows := kept.open().rest
		rows[len(rows)-1] ^= 2
	}
	s.requireRow(keys, "kbusy")
}

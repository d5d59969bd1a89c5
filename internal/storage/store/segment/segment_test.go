package segment

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/shard"
)

// sample has so many entries for each subject, of which each is so long.
func sample(size int, counts ...int) (File, Sum, map[string][]shard.Link) {
	total := 0
	for _, count := range counts {
		total += count
	}
	w, journals, number := NewWriter(3, 0, uint64(total), nil), map[string][]shard.Link{}, uint64(0)
	for i, count := range counts {
		subject := fmt.Sprintf("site/job/%05d", i)
		hash := chain.Origin(subject)
		for position := range count {
			entry := bytes.Repeat([]byte{byte(i), byte(position)}, size/2)
			hash, number = chain.Next(hash, entry), number+1
			journals[subject] = append(journals[subject], shard.Link{Position: uint64(position + 1), Hash: hash, Entry: entry})
			w.Add([]byte(subject), Entry{journals[subject][position], number})
		}
	}
	file, sum := w.Finish()
	return file, sum, journals
}

func readerOf(t testing.TB) *Reader {
	folder, err := OpenFolder(vfs.NewMem(), "segments", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return &Reader{Folder: folder}
}

// inMemory is a source that checks nothing.
type inMemory []byte

func (m inMemory) ReadAt(_ context.Context, _ Info, p []byte, at int64) error {
	copy(p, m[at:])
	return nil
}

func readAll(r *Reader, file File, subject string, after, through int) (links []shard.Link, _ error) {
	_, err := r.Links(context.Background(), List{}.With(file.Info), subject, uint64(after), uint64(through), func(link shard.Link) bool {
		link.Entry = slices.Clone(link.Entry)
		links = append(links, link)
		return true
	})
	return links, err
}

func TestEveryStretchOfEveryJournalReadsBack(t *testing.T) {
	// Journals that share a block, that span several, and enough for a footer that takes a second read.
	counts := slices.Concat([]int{1, 2, 900, 1, 437, 438}, slices.Repeat([]int{1}, 80_000))
	file, sum, journals := sample(300, counts...)
	require.Greater(t, footerSize(file.Data), int64(usualFooter))
	found, err := file.Sum(func(int) error { return nil })
	require.NoError(t, err)
	require.Equal(t, sum, found)

	r := readerOf(t)
	require.NoError(t, r.Folder.Install(file.Info, file.Data))
	for i := 0; i < len(counts); i += 1 + i/6*97 {
		subject := fmt.Sprintf("site/job/%05d", i)
		for after := 0; after < counts[i]; after += 1 + after {
			links, err := readAll(r, file, subject, after, counts[i])
			require.NoError(t, err)
			require.Equal(t, journals[subject][after:], links)
		}
	}
	_, err = readAll(r, file, "site/job/other", 0, 1)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestABrokenChainDoesNotReadBack(t *testing.T) {
	w := NewWriter(0, 0, 2, nil)
	w.Add([]byte("a"), Entry{shard.Link{Position: 1, Entry: []byte("one")}, 1})
	w.Add([]byte("a"), Entry{shard.Link{Position: 2, Hash: chain.Next(chain.Hash{}, []byte("two")), Entry: []byte("twO")}, 2})
	file, sum := w.Finish()
	found, err := file.Sum(func(int) error { return nil })
	require.NoError(t, err)
	require.NotEqual(t, sum, found)
}

func TestNoDamagedByteGivesAWrongEntry(t *testing.T) {
	file, _, journals := sample(40, 3, 2, 4)
	for at := range file.Data {
		damaged := slices.Clone(file.Data)
		damaged[at] ^= 1 << (at % 8)
		require.ErrorIs(t, readerOf(t).Folder.Install(file.Info, damaged), ErrDamaged)
		for _, sources := range [][]Source{{inMemory(damaged)}, {inMemory(damaged), inMemory(file.Data)}} {
			r := readerOf(t)
			r.SetSources(func(Info) []Source { return sources })
			for subject, want := range journals {
				links, err := readAll(r, file, subject, 0, len(want))
				if err != nil && len(sources) == 1 {
					require.ErrorIs(t, err, ErrUnavailable)
					require.NotErrorIs(t, err, shard.ErrDamaged)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, want, links, "byte %d", at)
			}
		}
	}
}

func TestANameSaysAllOfASegment(t *testing.T) {
	file, _, _ := sample(10, 1)
	parsed, ok := ParseName(file.Name())
	require.True(t, ok)
	require.Equal(t, file.Info, parsed)
	for _, other := range []string{"", "notes.txt", file.Name() + ".old", "0" + file.Name(), "1-0-0-1-5-abcd.segment"} {
		_, ok := ParseName(other)
		require.False(t, ok, other)
	}
}

func TestALongHistoryHasFewRoots(t *testing.T) {
	var list List
	for n := range uint64(5000) {
		list = list.With(Info{After: n, Through: n + 1, Bytes: 1})
		for due := list.Unindexed(); due != nil; due = list.Unindexed() {
			list = list.With(Info{Level: due[0].Level + 1, After: due[0].After, Through: due[len(due)-1].Through, Bytes: 1})
		}
		roots, after := list.roots(), uint64(0)
		require.LessOrEqual(t, len(roots), 4*(fanOut-1)+1)
		for _, root := range roots {
			require.Equal(t, after, root.After)
			after = root.Through
		}
		require.Equal(t, n+1, after)
	}
}

func FuzzFile(f *testing.F) {
	sound, _, _ := sample(40, 3, 2)
	f.Add(sound.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		file := File{Info: sound.Info, Data: data}
		file.Bytes = int64(len(data))
		if _, err := file.Sum(func(int) error { return nil }); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
		r := readerOf(t)
		r.SetSources(func(Info) []Source { return []Source{inMemory(data)} })
		if _, err := readAll(r, file, "site/job/00001", 0, 2); err != nil {
			require.ErrorIs(t, err, ErrUnavailable)
		}
	})
}

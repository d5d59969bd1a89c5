package memtable_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
)

// nothing is an empty disk.
type nothing struct{ memtable.Reader }

func (nothing) Get([]byte) ([]byte, bool, error)                 { return nil, false, nil }
func (nothing) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }
func (nothing) Passed() int                                      { return 0 }

func (nothing) Links(string, uint64, func(shard.Link) bool) error { return nil }

// moment is a reader and what it must see, however much is written later.
type moment struct {
	memtable.Reader
	rows map[string]string
}

const keys = 400

func key(n int) string { return fmt.Sprintf("q%03d", n) }

func (m moment) check(t *testing.T, random *rand.Rand) {
	from, to, limit := key(random.IntN(keys)), key(random.IntN(2*keys)), 1+random.IntN(keys/4)
	var want, got []string
	for _, k := range slices.Sorted(maps.Keys(m.rows)) {
		if from <= k && k < to && len(want) < limit {
			want = append(want, k+m.rows[k])
		}
	}
	require.NoError(t, m.Scan([]byte(from), []byte(to), func(k, value []byte) bool {
		got = append(got, string(k)+string(value))
		return len(got) < limit
	}))
	require.Equal(t, want, got)
	value, found, err := m.Get([]byte(from))
	require.NoError(t, err)
	require.Equal(t, m.rows[from], string(value))
	require.Equal(t, m.rows[from] != "", found)
}

func TestViewsOfStackedTablesMatchAMap(t *testing.T) {
	for seed := range uint64(10) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
		var below memtable.Reader = nothing{}
		var moments, wholes []moment
		saved := map[string]string{}
		for range 3 {
			table := memtable.New(new(memtable.Pool))
			for round := range 30 {
				// Long runs, so that there are gaps to note and to fill again.
				first, put := random.IntN(keys), random.IntN(2) == 0
				for n := first; n < first+1<<random.IntN(8); n++ {
					if put {
						write := table.Put
						if rows[key(n)] == "" && round%2 == 0 {
							write = table.Insert
						}
						rows[key(n)] = fmt.Sprint("=", round)
						write([]byte(key(n)), []byte(rows[key(n)]))
					} else {
						delete(rows, key(n))
						table.Delete([]byte(key(n)))
					}
				}
				moment{table.Live().Over(below), rows}.check(t, random)
				moments = append(moments, moment{table.View().Over(below), maps.Clone(rows)})
				wholes = append(wholes, moment{table.View().OverWhole(below), maps.Clone(rows)})
				for range 5 {
					moments[max(0, len(moments)-1-random.IntN(10))].check(t, random)
				}
			}
			below = table.View().Over(below)
			moment{table.View().Over(below), rows}.check(t, random)
			for row := range table.Rows('q') {
				if saved[string(row.Key)] = string(row.Value); row.Deleted {
					delete(saved, string(row.Key))
				}
			}
			require.Equal(t, rows, saved, "a checkpoint would write other rows")
		}
		for _, m := range wholes {
			m.check(t, random)
		}
	}
}

func TestAnEntryIsSeenOnceWhetherOrNotItsCheckpointIsWritten(t *testing.T) {
	const perTable, total = 300, 900
	var views []memtable.View
	for position := uint64(1); position <= total; {
		table := memtable.New(new(memtable.Pool))
		for range perTable {
			table.Append("job", shard.Link{Position: position})
			position++
		}
		views = append(views, table.View())
	}
	unwritten := views[0].Over(nothing{})
	for _, disk := range []memtable.Reader{unwritten, views[1].Over(unwritten)} {
		for after := range uint64(total + 1) {
			last := after
			require.NoError(t, views[2].Over(views[1].Over(disk)).Links("job", after, func(link shard.Link) bool {
				if last++; link.Position != last {
					t.Fatalf("entry %d came in place of %d", link.Position, last)
				}
				return true
			}))
			require.EqualValues(t, total, last)
		}
	}
}

func TestRowsAndJournalsComeInTheOrderOfTheirKeys(t *testing.T) {
	for seed := range uint64(30) {
		random, table, positions := rand.New(rand.NewPCG(seed, 0)), memtable.New(new(memtable.Pool)), map[string]uint64{}
		// Keys that share long stretches, end within each other, and hold zeros.
		parts := []string{"site/container/", "\x00", "\x00\x00\x00\x00\x00\x00\x00\x00\x00", "a", "b", "\xff"}
		for range 1 << (seed % 12) {
			k := "q"
			for range random.IntN(7) {
				k += parts[random.IntN(len(parts))]
			}
			positions[k]++
			table.Put([]byte(k), nil)
			table.Append(k, shard.Link{Position: positions[k]})
		}
		view := table.View()
		var rows, subjects []string
		for row := range table.Rows('q') {
			rows = append(rows, string(row.Key))
		}
		for subject, journal := range view.Journals(0, view.Count()) {
			subjects = append(subjects, string(subject))
			require.Len(t, journal.Links, int(positions[string(subject)]))
			require.True(t, slices.IsSorted(journal.Ranks))
			for i, link := range journal.Links {
				require.EqualValues(t, i+1, link.Position)
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(positions)), rows)
		require.Equal(t, rows, subjects)
	}
}

func TestAScanOfOneTableDoesNotSortTheNext(t *testing.T) {
	table := memtable.New(new(memtable.Pool))
	for n := range keys {
		table.Put([]byte(key(n)), []byte("row"))
	}
	// Sorted rows take memory.
	bytesAfterScan := func(to string) int {
		require.NoError(t, table.View().Over(nothing{}).Scan([]byte("p"), []byte(to), func(_, _ []byte) bool { return true }))
		return table.Bytes()
	}
	unsorted := bytesAfterScan("pz")
	require.Equal(t, unsorted, bytesAfterScan("q"))
	require.Greater(t, bytesAfterScan("q0"), unsorted)
}

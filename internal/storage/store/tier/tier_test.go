package tier

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
)

var group = string(shard.GroupOf([]byte("k")))

// rig is a set of runs, and the rows that it must show.
type rig struct {
	*testing.T
	db   *pebble.DB
	iter *pebble.Iterator
	set  Set
	rows map[string]string
	// reads counts the times that the database was asked for.
	reads int
}

func newRig(t *testing.T) *rig {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	r := &rig{T: t, db: db, rows: map[string]string{}}
	t.Cleanup(func() {
		r.refresh()
		require.NoError(t, db.Close())
	})
	r.load()
	return r
}

func (r *rig) Points() (_ *pebble.Iterator, err error) {
	if r.reads++; r.iter == nil {
		r.iter, err = r.db.NewIter(nil)
	}
	return r.iter, err
}

func (r *rig) refresh() {
	if r.iter != nil {
		require.NoError(r, r.iter.Close())
		r.iter = nil
	}
}

func (r *rig) load() {
	var err error
	r.set, err = Load(r, []byte("a"), []byte("r"))
	require.NoError(r, err)
}

func (r *rig) Set(key, value []byte) { require.NoError(r, r.db.Set(key, value, pebble.NoSync)) }
func (r *rig) Delete(key []byte)     { require.NoError(r, r.db.Delete(key, pebble.NoSync)) }
func (r *rig) Err() error            { return nil }

// checkpoint writes rows as a run. An empty value deletes its row.
func (r *rig) checkpoint(rows map[string]string) {
	w := r.set.NewWriter(group, len(rows), r.Set)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		w.Add(Row{[]byte(key), []byte(rows[key]), rows[key] == ""})
		if r.rows[key] = rows[key]; rows[key] == "" {
			delete(r.rows, key)
		}
	}
	r.set = r.set.With(group, w.Finish())
	r.refresh()
}

// merge does all that is due, and returns how many rows it read.
func (r *rig) merge(filterRoom int64) (rows int64) {
	for m := r.set.NextMerge(filterRoom); m != nil; m = r.set.NextMerge(filterRoom) {
		_, err := r.Points()
		require.NoError(r, err)
		require.NoError(r, r.db.DeleteRange(m.Span().Start, m.Span().End, pebble.NoSync))
		require.NoError(r, m.Write(r.set, r, r))
		r.refresh()
		for _, run := range m.runs {
			rows += run.keys
		}
		var current bool
		r.set, current = r.set.After(m)
		require.True(r, current)
	}
	return rows
}

func (r *rig) get(key string) string {
	g := r.set.Group(group)
	row, err := new(Finder).Find(r, g, []byte(key))
	require.NoError(r, err)
	if row != nil {
		return string(row.Value)
	}
	if g.Plain {
		if value, closer, err := r.db.Get([]byte("r" + key)); err == nil {
			defer closer.Close()
			return string(value)
		}
	}
	return ""
}

func TestRunsAndPlainRowsReadAsOneMap(t *testing.T) {
	for seed := range uint64(4) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		tables := []string{"c", "k"}
		key := func(table string) string { return fmt.Sprint(table, "site/", random.IntN(600)) }
		// As an earlier release left them.
		for range 50 * (seed % 2) {
			k := key("k")
			r.rows[k] = "plain"
			r.Set([]byte("r"+k), []byte("plain"))
		}
		r.refresh()
		r.load()
		for round := range 80 {
			rows := map[string]string{}
			for range 1 + random.IntN(60) {
				rows[key(tables[random.IntN(2)])] = strings.Repeat(fmt.Sprint(round), random.IntN(4)<<(random.IntN(20)/19*12+random.IntN(2)*6)%20_000)
			}
			r.checkpoint(rows)
			if r.merge(1500 << (seed / 2 * 10)); round%7 == 0 {
				r.load()
			}
			for range 30 {
				k := key(tables[random.IntN(2)])
				require.Equal(t, r.rows[k], r.get(k), k)
			}
			from, to := key(tables[random.IntN(2)]), key("k")
			var want, got []string
			for _, k := range slices.Sorted(maps.Keys(r.rows)) {
				if from <= k && k < to {
					want = append(want, k+r.rows[k])
				}
			}
			require.NoError(t, r.set.Scan(r, []byte(from), []byte(max(from, to)), func(key, value []byte) bool {
				got = append(got, string(key)+string(value))
				return true
			}))
			require.Equal(t, want, got)
		}
		require.Equal(t, seed != 2, r.set.Group(group).Plain, "only old rows, or filters that outgrow their room, make a group plain")
	}
}

func TestANewKeyCostsNoReadAndARowIsSeldomRewritten(t *testing.T) {
	const checkpoints, each = 100, 1000
	r, next, rewritten := newRig(t), 0, int64(0)
	for range checkpoints {
		rows := map[string]string{}
		for range each {
			next++
			rows[fmt.Sprint("k", next*7919%1_000_003)] = strings.Repeat("x", leastBytes/each)
		}
		r.checkpoint(rows)
		rewritten += r.merge(1 << 30)
		require.Less(t, len(r.set.Group(group).runs), 2*fanout)
	}
	require.LessOrEqual(t, rewritten, int64(2*checkpoints*each))
	r.reads = 0
	for i := range 10_000 {
		require.Empty(t, r.get(fmt.Sprint("knew", i)))
	}
	require.Less(t, r.reads, 200)
}

func TestLargeRunsAreLeftAloneUntilThereAreMany(t *testing.T) {
	s := Set{area: []byte("a")}
	for id := range uint64(mostLarge + 1) {
		require.Nil(t, s.NextMerge(1))
		s = s.With(group, &Run{prefix: binary.BigEndian.AppendUint64(nil, id), bytes: largeBytes})
	}
	m := s.NextMerge(1)
	require.True(t, m.toPlain)
	require.Equal(t, s.Group(group).runs[:1], m.runs)
}

func TestARunWithoutItsWholeFilterIsRefused(t *testing.T) {
	for _, part := range []byte{filterPart, headerPart} {
		r := newRig(t)
		r.checkpoint(map[string]string{"key": "value"})
		run := r.set.Group(group).runs[0]
		require.NoError(t, r.db.DeleteRange(run.key(part, nil), run.key(part+1, nil), pebble.NoSync))
		_, err := Load(r, []byte("a"), []byte("r"))
		require.ErrorIs(t, err, errDamaged)
	}
}

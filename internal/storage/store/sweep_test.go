package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
)

// The tables ^, _, c, r and w are not put in order by a scan across tables.
var stems = []string{"R", "^\x00\x00\x00\x00\x00\x00\x00\x01k", "_", "c", "i", "o", "r\x00\x00\x00\x00\x00\x00\x00\x01", "u", "w", "x"}

// sweeper writes and deletes long runs of rows, so that scans note gaps, in a shard's tables and in a map.
type sweeper struct {
	*rig
	random *rand.Rand
	rows   map[string]string
}

func (m *sweeper) span() (stem string, from, to int) {
	from = m.random.IntN(150)
	return stems[m.random.IntN(len(stems))], from, from + 1 + m.random.IntN([]int{3, 100}[m.random.IntN(2)])
}

func keyAt(stem string, n int) []byte { return fmt.Appendf(nil, "%ss\x00%03d", stem, n) }

func (m *sweeper) check(tables shard.Reader, rows map[string]string) error {
	sorted := slices.Sorted(maps.Keys(rows))
	for range 6 {
		stem, a, b := m.span()
		from, to, limit, wide := keyAt(stem, a), keyAt(stem, b), 1+m.random.IntN(600), m.random.IntN(4) == 0
		if wide {
			to = []byte("{")
		}
		var got, want []string
		if err := tables.Scan(from, to, func(key, value []byte) bool {
			if !wide || shard.Scanned(key) {
				got = append(got, string(key)+string(value))
			}
			return len(got) < limit
		}); err != nil {
			return err
		}
		for _, key := range sorted {
			if string(from) <= key && key < string(to) && len(want) < limit && (!wide || shard.Scanned([]byte(key))) {
				want = append(want, key+rows[key])
			}
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("a scan from %q to %q gave %d rows, and should give %d", from, to, len(got), len(want))
		}
		if value, found, err := tables.Get(from); err != nil || string(value) != rows[string(from)] || found != (rows[string(from)] != "") {
			return errors.Join(err, fmt.Errorf("a lookup of %q is wrong", from))
		}
	}
	return nil
}

func (m *sweeper) step() error {
	old, held, err := m.pin()
	require.NoError(m, err)
	then := maps.Clone(m.rows)
	m.writing.Lock()
	next := *m.state.Load()
	d, active := m.store.diskOf(&next), next.active.Table
	for range 1 + m.random.IntN(4) {
		stem, a, b := m.span()
		for deletes := m.random.IntN(5) < 3; a < b; a++ {
			key, value := keyAt(stem, a), fmt.Sprint(m.random.Uint32())
			_, found := m.rows[string(key)]
			switch m.rows[string(key)] = value; {
			case deletes:
				active.Delete(key)
				delete(m.rows, string(key))
			case found || a%2 == 0:
				active.Put(key, []byte(value))
			default:
				active.Insert(key, []byte(value))
			}
		}
	}
	err = errors.Join(m.check(active.Live().Over(next.frozen.Over(d)), m.rows), d.close())
	next.active, m.unsaved = active.View(), true
	m.state.Store(&next)
	m.writing.Unlock()
	return errors.Join(err, m.check(old.active.Over(old.frozen.Over(held)), then), m.unpin(old, held, nil))
}

// slowFlush is flush with steps before and after the disk has the frozen table.
func (m *sweeper) slowFlush() (wrong error) {
	require.NoError(m, m.inTurn(func() error {
		last, size, err := m.freeze()
		if last == nil {
			return err
		}
		wrong = errors.Join(m.step(), m.step())
		saved, slips, err := m.save(last)
		wrong, m.saved = errors.Join(wrong, m.step()), saved
		m.change(func(next *state) { next.frozen, next.slips = memtable.View{}, slips })
		last.active.Table.Release()
		m.store.memory.free(size)
		return err
	}))
	return wrong
}

func TestScansAcrossTablesHideNoRowsThroughSlowCheckpointsCopiesAndPowerCuts(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, bounds := vfs.NewCrashableMem(), tight
			bounds.filters, bounds.smallTable = []int64{300, leastFilterBytes}[seed%2], []int{150, 1000, smallTableBytes}[seed%3]
			m := &sweeper{rig: openRig(t, fs, bounds), random: rand.New(rand.NewPCG(seed, 0)), rows: map[string]string{}}
			for range 400 {
				require.NoError(t, m.step())
				switch n := m.random.IntN(200); {
				case n < 25:
					require.NoError(t, m.slowFlush())
				case n == 25:
					require.NoError(t, m.Flush())
					fs = crash(fs, m.random.IntN(3)*50)
					m.rig = openRig(t, fs, bounds)
				case n == 26:
					mark, stream := m.export()
					require.NoError(t, m.Import(mark, bytes.NewReader(stream)))
				}
			}
		})
	}
}

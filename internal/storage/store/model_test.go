package store

import (
	"bytes"
	"encoding/binary"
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

// model writes rows straight to a shard's tables, and to a map.
type model struct {
	*rig
	random     *rand.Rand
	rows       map[string]string
	generation uint64
}

func generationKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'r'}, n) }

// key picks among few enough keys that each is set and deleted many times, in every place that a row can be kept.
func (m *model) key() []byte {
	const tables = "KccdkorrruupRq"
	table, subject, id := tables[m.random.IntN(len(tables))], fmt.Sprint("s", m.random.IntN(4)), m.random.IntN(30)
	if table != 'r' {
		return fmt.Appendf(nil, "%c%s\x00%d", table, subject, id)
	}
	if subject == "s0" {
		subject = "" // A lane.
	}
	return fmt.Appendf(generationKey(m.generation-m.random.Uint64N(2)), "%s\x00%d", subject, id)
}

func (m *model) write(table *memtable.Table) {
	key := m.key()
	_, found := m.rows[string(key)]
	value := bytes.Repeat([]byte{byte(m.random.Uint32())}, m.random.IntN(3)*m.random.IntN(400))
	switch n := m.random.IntN(1000); {
	case n == 0:
		m.generation++
		from, to := "r", string(generationKey(m.generation-1))
		table.Discard([]byte(from), []byte(to))
		maps.DeleteFunc(m.rows, func(key, _ string) bool { return from <= key && key < to })
		return
	case n < 450:
		table.Delete(key)
		delete(m.rows, string(key))
		return
	case n < 700 && !found:
		table.Insert(key, value)
	default:
		table.Put(key, value)
	}
	m.rows[string(key)] = string(value)
}

// apply is Apply with some random writes in place of the machine's.
func (m *model) apply() {
	m.writing.Lock()
	defer m.writing.Unlock()
	next := *m.state.Load()
	d, active := m.store.diskOf(&next), next.active.Table
	for range m.random.IntN(40) {
		m.write(active)
	}
	require.NoError(m, errors.Join(m.compare(active.Live().Over(next.frozen.Over(d))), d.close()))
	next.active, m.unsaved = active.View(), true
	m.state.Store(&next)
}

// compare returns its failure, since a store that is left pinned never closes.
func (m *model) compare(tables shard.Reader) error {
	for range 30 {
		key := m.key()
		value, found, err := tables.Get(key)
		want, exists := m.rows[string(key)]
		if err != nil || found != exists || string(value) != want {
			return errors.Join(err, fmt.Errorf("%q is %q, %v, and should be %q, %v", key, value, found, want, exists))
		}
	}
	from, to := m.key(), m.key()
	if from[0] != to[0] || bytes.Compare(from, to) > 0 {
		if to = []byte{from[0] + 1}; !shard.Scanned(from) {
			to = []byte{from[0], 0xff}
		}
	}
	var got, want []string
	err := tables.Scan(from, to, func(key, value []byte) bool {
		got = append(got, string(key)+"\x00"+string(value))
		return true
	})
	for key, value := range m.rows {
		if string(from) <= key && key < string(to) {
			want = append(want, key+"\x00"+value)
		}
	}
	slices.Sort(want)
	if !slices.Equal(got, want) {
		return errors.Join(err, fmt.Errorf("a scan from %q to %q gave %q, and should give %q", from, to, got, want))
	}
	return err
}

func TestRowsAreThoseOfAMapThroughCheckpointsMergesCopiesAndPowerCuts(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, bounds := vfs.NewCrashableMem(), tight
			bounds.filters, bounds.smallTable = []int64{300, 1000, leastFilterBytes}[seed%3], []int{150, 8000, smallTableBytes}[seed%3]
			// The generations pass 255, where the end of a prefix is a byte shorter.
			m := &model{openRig(t, fs, bounds), rand.New(rand.NewPCG(seed, 0)), map[string]string{}, 254}
			for range 250 {
				m.apply()
				switch n := m.random.IntN(100); {
				case n < 10:
					go func(s *Shard) { _ = s.Flush() }(m.Shard)
				case n < 30:
					require.NoError(t, m.Flush())
				case n == 30:
					require.NoError(t, m.Flush())
					fs = crash(fs, m.random.IntN(3)*50)
					m.rig = openRig(t, fs, bounds)
				case n == 31:
					mark, stream := m.export()
					require.NoError(t, m.Import(mark, bytes.NewReader(stream)))
				}
				require.NoError(t, m.readLive(func(tables shard.Reader, _ *disk) error { return m.compare(tables) }))
			}
		})
	}
}

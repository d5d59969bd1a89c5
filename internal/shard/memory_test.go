package shard_test

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/shard"
)

// memory is the simplest tables. It counts what it is asked to do.
type memory struct {
	keys     []string
	rows     map[string][]byte
	journals map[string][]shard.Link
	// digest changes whenever the content does. It leaves out the shard's clock and running checksum.
	digest        uint64
	reads, writes int
}

const clockKey, runningSumKey = "T", "J"

var digestSeed = maphash.MakeSeed()

func newMemory() *memory {
	return &memory{rows: map[string][]byte{}, journals: map[string][]shard.Link{}}
}

func (m *memory) toggle(key string) {
	if value, found := m.rows[key]; found && key != clockKey && key != runningSumKey {
		m.digest ^= maphash.String(digestSeed, key+"="+string(shard.StoredValue(key, value)))
	}
}

func (m *memory) between(from, to []byte) []string {
	i, _ := slices.BinarySearch(m.keys, string(from))
	j, _ := slices.BinarySearch(m.keys, string(to))
	return m.keys[i:max(i, j)]
}

func (m *memory) Get(key []byte) ([]byte, bool, error) {
	m.reads++
	value, found := m.rows[string(key)]
	return bytes.Clone(value), found, nil
}

func (m *memory) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	m.reads++
	for _, key := range m.between(from, to) {
		if m.reads++; !shard.Scanned([]byte(key)) && (key[0] != 'r' || !bytes.HasPrefix(from, to[:1])) {
			return fmt.Errorf("a scan came upon %q", key)
		}
		// A visitor that keeps its arguments finds them wiped.
		k, v := []byte(key), bytes.Clone(m.rows[key])
		more := visit(k, v)
		clear(k)
		clear(v)
		if !more {
			break
		}
	}
	return nil
}

func (m *memory) Put(key, value []byte) {
	if string(key) != runningSumKey { // It is written once for many commands.
		m.writes++
	}
	if i, found := slices.BinarySearch(m.keys, string(key)); !found {
		m.keys = slices.Insert(m.keys, i, string(key))
	}
	m.toggle(string(key))
	m.rows[string(key)] = bytes.Clone(value)
	m.toggle(string(key))
}

func (m *memory) Insert(key, value []byte) {
	if _, found := m.rows[string(key)]; found {
		panic(fmt.Sprintf("%q was inserted, but has a row", key))
	}
	m.Put(key, value)
}

func (m *memory) Delete(key []byte) {
	m.writes++
	if i, found := slices.BinarySearch(m.keys, string(key)); found {
		m.keys = slices.Delete(m.keys, i, i+1)
	}
	m.toggle(string(key))
	delete(m.rows, string(key))
}

func (*memory) Expect([]byte) {}

func (m *memory) Discard(from, to []byte) {
	for _, key := range slices.Clone(m.between(from, to)) {
		m.Delete([]byte(key))
	}
}

func (m *memory) Head(subject string) (uint64, chain.Hash, error) {
	m.reads++
	links := m.journals[subject]
	if len(links) == 0 {
		return 0, chain.Hash{}, nil
	}
	return links[len(links)-1].Position, links[len(links)-1].Hash, nil
}

func (m *memory) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	for _, link := range m.journals[subject][after:] {
		if m.reads++; !visit(link) {
			break
		}
	}
	return nil
}

func (m *memory) Append(subject string, link shard.Link) {
	m.writes++
	link.Entry = bytes.Clone(link.Entry)
	m.journals[subject] = append(m.journals[subject], link)
	m.digest ^= maphash.Bytes(digestSeed, link.Hash[:])
}

package shard

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/chain"
)

// mirrorTables is a sorted list of rows. It drops what only a real shard acts on.
type mirrorTables struct{ rows []mirrorRow }

type mirrorRow struct{ key, value string }

func (t *mirrorTables) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(t.rows, string(key), func(row mirrorRow, key string) int { return strings.Compare(row.key, key) })
}

func (t *mirrorTables) Get(key []byte) ([]byte, bool, error) {
	if i, found := t.find(key); found {
		return []byte(t.rows[i].value), true, nil
	}
	return nil, false, nil
}

func (t *mirrorTables) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for i, _ := t.find(from); i < len(t.rows) && t.rows[i].key < string(to); i++ {
		if !visit([]byte(t.rows[i].key), []byte(t.rows[i].value)) {
			break
		}
	}
	return nil
}

func (t *mirrorTables) Put(key, value []byte) {
	switch table(key[0]) {
	case requestTable, callerTable, parkedTable, parkedCountTable, retryTable, retryDueTable, queueTable, outboxItemTable, keyedTable, presenceTable, echoTable, byLabelTable, byDueTable, untoldTable:
		return
	}
	if i, found := t.find(key); found {
		t.rows[i].value = string(value)
	} else {
		t.rows = slices.Insert(t.rows, i, mirrorRow{string(key), string(value)})
	}
}

func (t *mirrorTables) Insert(key, value []byte) { t.Put(key, value) }

func (t *mirrorTables) Delete(key []byte) {
	if i, found := t.find(key); found {
		t.rows = slices.Delete(t.rows, i, i+1)
	}
}

func (*mirrorTables) Discard(_, _ []byte) {}
func (*mirrorTables) Expect([]byte)       {}

// The mirror never ends its one command, so its head stays in memory and the journal is never read.

func (*mirrorTables) Head(string) (uint64, chain.Hash, error)     { return 0, chain.Hash{}, nil }
func (*mirrorTables) Links(string, uint64, func(Link) bool) error { return nil }
func (*mirrorTables) Append(string, Link)                         {}

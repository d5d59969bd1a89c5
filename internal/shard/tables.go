package shard

import "github.com/tessel-freight/tessel/internal/core/chain"

// RowReader reads a sorted map of bytes.
type RowReader interface {
	// Get returns a value that the caller may keep. One from the [Tables] of a machine is good
	// only until Apply returns, and must not be changed.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan visits the rows from one key up to another, which is left out, until
	// visit returns false. visit may read but not write, and keeps neither argument.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// RowWriter changes a sorted map of bytes. It copies its arguments.
type RowWriter interface {
	Put(key, value []byte)
	// Insert is Put for a key that has no row. If that row is soon deleted, it need leave no trace.
	Insert(key, value []byte)
	Delete(key []byte)
	// Discard gives up rows that will never be read or written again. They may linger.
	Discard(from, to []byte)
}

// Link is a journal entry as it was saved.
type Link struct {
	Position uint64
	Hash     chain.Hash
	Entry    []byte
}

// JournalReader reads subjects' journals.
type JournalReader interface {
	// Head returns the position and hash of the last entry, or position 0.
	Head(subject string) (uint64, chain.Hash, error)
	// Links visits the entries after a position, in order, until visit returns
	// false. visit does not keep the entry's bytes.
	Links(subject string, after uint64, visit func(Link) bool) error
}

// JournalWriter extends subjects' journals. It copies its arguments.
type JournalWriter interface {
	Append(subject string, link Link)
}

// Reader is a shard's state at one moment.
type Reader interface {
	RowReader
	JournalReader
}

// Tables is a shard's state while it changes. Reads see earlier writes.
type Tables interface {
	Reader
	RowWriter
	JournalWriter
	// Expect is a hint that a key will be looked up shortly.
	Expect(key []byte)
}

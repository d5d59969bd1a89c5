// Package verify works out a journal's hash chain afresh, trusting neither a server
// nor a file, and writes and reads the JSON Lines of an exported journal.
package verify

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
)

// Head is the end of a journal, which vouches for all before it.
type Head struct {
	Subject  string `json:"subject"`
	Position uint64 `json:"position,string"`
	Hash     []byte `json:"hash"`
	// After is nil unless the first entries have expired.
	After *Start `json:"expired_through,omitempty"`
}

// Break is the first place at which a journal is not as it was saved.
type Break struct {
	Subject  string `json:"subject"`
	Position uint64 `json:"bad_position,string"`
	// Line counts from 1. It is 0 unless the entry is in a file.
	Line   int    `json:"line,omitempty"`
	Reason string `json:"reason"`
}

func (b *Break) Error() string {
	where := fmt.Sprint("position ", b.Position)
	if b.Line > 0 {
		where += fmt.Sprintf(" (line %d)", b.Line)
	}
	return fmt.Sprintf("the hash chain of %s breaks at %s: %s", b.Subject, where, b.Reason)
}

// Chain takes a journal's entries from the first on. Its errors are of type *Break.
type Chain struct {
	subject  string
	position uint64
	hash     chain.Hash
}

// NewChain returns the chain of a subject that has no entry yet.
func NewChain(subject string) *Chain { return &Chain{subject: subject, hash: chain.Origin(subject)} }

// Start is the last entry that has expired. A chain that follows it vouches only for the later ones.
type Start struct {
	Position uint64 `json:"position,string"`
	Hash     []byte `json:"hash"`
}

// StartOf returns nil for a journal that is whole.
func StartOf(begins *tesselv1.HistoryStart) *Start {
	if begins == nil {
		return nil
	}
	return &Start{begins.After, begins.AfterHash}
}

// Chain returns that of a journal, before the first entry that it has.
func (h Head) Chain() *Chain {
	c := NewChain(h.Subject)
	if h.After != nil {
		c.position = h.After.Position
		copy(c.hash[:], h.After.Hash)
	}
	return c
}

// Read asks for the entries of that chain.
func (h Head) Read() *tesselv1.ReadJournalRequest {
	read := &tesselv1.ReadJournalRequest{Subject: h.Subject, Raw: true}
	if h.After != nil {
		read.After, read.AfterHash = h.After.Position, h.After.Hash
	}
	return read
}

// Add takes the next entry, which must have its raw bytes.
func (c *Chain) Add(link *tesselv1.JournalEntry) error {
	if broken := c.add(link.Raw, link.Hash, func(hashed *tesselv1.Entry) bool { return proto.Equal(hashed, link.Entry) }); broken != nil {
		return broken
	}
	return nil
}

// add checks the raw bytes, and asks whether the readable form that came with them shows the same.
func (c *Chain) add(raw, hash []byte, shows func(hashed *tesselv1.Entry) bool) *Break {
	hashed, next := new(tesselv1.Entry), chain.Next(c.hash, raw)
	switch {
	case len(raw) == 0 || hashed.UnmarshalVT(raw) != nil:
		return c.breaks("its raw bytes are missing, or are not an entry")
	case hashed.Position != c.position+1:
		return c.breaks("entry %d is in its place", hashed.Position)
	case !bytes.Equal(next[:], hash):
		return c.breaks("its hash does not follow from its raw bytes and all before them")
	case !shows(hashed):
		return c.breaks("its readable form differs from the bytes that were hashed")
	}
	c.position, c.hash = c.position+1, next
	return nil
}

// breaks blames the entry that should come next.
func (c *Chain) breaks(format string, args ...any) *Break {
	return &Break{Subject: c.subject, Position: c.position + 1, Reason: fmt.Sprintf(format, args...)}
}

// End checks that the chain has come to a head, since a journal that is cut short is whole up to there.
func (c *Chain) End(head Head) error {
	switch {
	case c.position < head.Position:
		return c.breaks("it is missing, and the journal should go on to %d", head.Position)
	case !bytes.Equal(c.hash[:], head.Hash):
		return &Break{Subject: c.subject, Position: c.position, Reason: "the journal should end with another hash"}
	}
	return nil
}

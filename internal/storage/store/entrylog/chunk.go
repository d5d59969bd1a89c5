package entrylog

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// headerBytes holds the checksum of the rest of a chunk, and the chunk's size.
	headerBytes = 8
	// A chunk ends with the entry that takes it past chunkBytes. It is read whole.
	chunkBytes = 32 << 10
	// MaxChunkBytes bounds a chunk.
	MaxChunkBytes = 2*chunkBytes + limits.EntryBytes

	hashBytes = len(chain.Hash{})
)

// Chunk is a header, a subject after its length, the position of the first entry,
// and for each entry its hash, length and bytes. Lengths and the position are varints.
type Chunk []byte

// AppendChunk encodes as many links as fit in one chunk, and says how many.
func AppendChunk(dst, subject []byte, links []shard.Link) (_ []byte, count int) {
	start := len(dst)
	dst = append(dst, make([]byte, headerBytes)...)
	dst = appendName(dst, subject, links[0].Position)
	for ; count < len(links) && len(dst)-start < chunkBytes; count++ {
		link := &links[count]
		dst = append(binary.AppendUvarint(append(dst, link.Hash[:]...), uint64(len(link.Entry))), link.Entry...)
	}
	Chunk(dst[start:]).seal()
	return dst, count
}

// seal fills in the header.
func (c Chunk) seal() {
	binary.BigEndian.PutUint32(c[4:], uint32(len(c)))
	binary.BigEndian.PutUint32(c, chain.Checksum(c[4:]))
}

func appendName[S string | []byte](dst []byte, subject S, first uint64) []byte {
	return binary.AppendUvarint(append(binary.AppendUvarint(dst, uint64(len(subject))), subject...), first)
}

func (c Chunk) size() int { return int(binary.BigEndian.Uint32(c[4:])) }

// Sound reports whether a chunk is whole and matches its checksum.
func (c Chunk) Sound() bool {
	return len(c) >= headerBytes && c.size() == len(c) && binary.BigEndian.Uint32(c) == chain.Checksum(c[4:])
}

// Entries reads a chunk's entries, forwards only.
type Entries struct {
	Subject []byte
	// next is the position of the entry that rest starts with. It is 0 if the chunk's name cannot be read.
	first, next uint64
	rest        []byte
}

// Entries starts at the first entry of a sound chunk.
func (c Chunk) Entries() Entries {
	rest := c[headerBytes:]
	size, n := binary.Uvarint(rest)
	if n <= 0 || size > uint64(len(rest)-n) {
		return Entries{}
	}
	subject, rest := rest[n:][:size], rest[n+int(size):]
	first, n := binary.Uvarint(rest)
	if n <= 0 {
		return Entries{}
	}
	return Entries{Subject: subject, first: first, next: first, rest: rest[n:]}
}

// First is the position of the chunk's first entry.
func (e *Entries) First() uint64 { return e.first }

// More reports whether an entry is left.
func (e *Entries) More() bool { return len(e.rest) > 0 }

// Next returns the next entry.
func (e *Entries) Next() (shard.Link, error) {
	size, n := binary.Uvarint(e.rest[min(hashBytes, len(e.rest)):])
	if n <= 0 || size > uint64(len(e.rest)-hashBytes-n) {
		return shard.Link{}, fmt.Errorf("%w: entry %d of %q is cut short", shard.ErrDamaged, e.next, e.Subject)
	}
	link := shard.Link{Position: e.next, Hash: chain.Hash(e.rest), Entry: e.rest[hashBytes+n:][:size]}
	e.next, e.rest = e.next+1, e.rest[hashBytes+n+int(size):]
	return link, nil
}

// Seek returns the entry that has index others before it in the chunk, and is not yet passed.
func (e *Entries) Seek(index int) (shard.Link, error) {
	for {
		if link, err := e.Next(); err != nil || link.Position == e.first+uint64(index) {
			return link, err
		}
	}
}

// Links visits the entries of a sound chunk, which must be a subject's from
// position first on, and reports whether visit wants more.
func (c Chunk) Links(subject string, first uint64, visit func(shard.Link) bool) (bool, error) {
	entries := c.Entries()
	if string(entries.Subject) != subject || entries.first != first {
		return false, fmt.Errorf("%w: another chunk is where entry %d of %q should be", shard.ErrDamaged, first, subject)
	}
	for entries.More() {
		if link, err := entries.Next(); err != nil || !visit(link) {
			return false, err
		}
	}
	return true, nil
}

// Place says where a chunk is on its entry log.
type Place struct {
	At   int64
	Size int
}

// Read returns the sound chunk at a place, using buffer's memory if it can.
func (t *EntryLog) Read(place Place, buffer Chunk) (Chunk, error) {
	if place.Size > MaxChunkBytes {
		return nil, t.damaged(place.At)
	}
	c := slices.Grow(buffer[:0], place.Size)[:place.Size]
	if _, err := t.ReadAt(c, place.At); err != nil {
		return nil, err
	}
	if !c.Sound() {
		return nil, t.damaged(place.At)
	}
	return c, nil
}

func (t *EntryLog) damaged(at int64) error {
	number, offset, _ := t.locate(at)
	return fmt.Errorf("%w: the checksum at byte %d of %s is wrong", shard.ErrDamaged, offset, t.folder.path(t.ID, number))
}

// piecesAhead is how far a walk has the disk read ahead.
const piecesAhead = 4

// Walk visits each chunk from one offset up to another, checked, until visit returns false.
func (t *EntryLog) Walk(start, end int64, visit func(Chunk) bool) error {
	from := bufio.NewReaderSize(io.NewSectionReader(t, start, end-start), int(min(end-start, pieceBytes)))
	var c Chunk
	for at, expected := start, start; at < end; at += int64(len(c)) {
		for ; expected < min(end, at+piecesAhead*pieceBytes); expected += pieceBytes {
			t.Expect(Place{expected, pieceBytes})
		}
		header, err := from.Peek(headerBytes)
		if err != nil {
			return err
		}
		size := Chunk(header).size()
		if size > MaxChunkBytes || int64(size) > end-at {
			return t.damaged(at)
		}
		c = slices.Grow(c[:0], size)[:size]
		if _, err := io.ReadFull(from, c); err != nil {
			return err
		}
		if !c.Sound() {
			return t.damaged(at)
		}
		if !visit(c) {
			break
		}
	}
	return nil
}

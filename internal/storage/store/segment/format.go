package segment

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/minio/minlz"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A file is blocks of entries, pages that index them by subject, and a footer that
// indexes the pages. docs/internals/storage-format.md has the layout.
const (
	format = 1

	// A block ends with the subject that takes it past shortBlock, so that a few entries are cheap
	// to read. One subject's entries go on to longBlock, which compresses better.
	shortBlock = 8 << 10
	longBlock  = 128 << 10
	mostBlock  = 2*longBlock + limits.EntryBytes
	pageBytes  = 2 << 10

	hashBytes     = len(chain.Hash{})
	checksumBytes = 4
	// lengthBytes ends a file, and gives the footer's size.
	lengthBytes = 4
)

var errMalformed = fmt.Errorf("%w: a checksum or a length is wrong", ErrDamaged)

// codecs lends out the memory for blocks.
var codecs = sync.Pool{New: func() any { return new(codec) }}

// codec compresses with MinLZ. Zstandard keeps a third less, for four to eight times the work on every replica; see journal/sealed-history.md.
type codec struct{ packed, block []byte }

func (c *codec) pack(dst, block []byte) []byte {
	// Only a block of over 8 MiB fails.
	c.packed, _ = minlz.Encode(c.packed[:cap(c.packed)], block, minlz.LevelFastest)
	return appendChecked(dst, c.packed)
}

func (c *codec) unpack(stored []byte) error {
	packed, err := checked(stored)
	if err != nil {
		return err
	}
	if size, err := minlz.DecodedLen(packed.rest); err != nil || size > mostBlock {
		return errMalformed
	}
	if c.block, err = minlz.Decode(c.block[:cap(c.block)], packed.rest); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

// fields reads varints and strings. Once one is cut short, all are zero.
type fields struct {
	rest []byte
	bad  bool
}

func (f *fields) number() uint64 {
	number, n := binary.Uvarint(f.rest)
	if n <= 0 {
		f.rest, f.bad = nil, true
		return 0
	}
	f.rest = f.rest[n:]
	return number
}

func (f *fields) take(size uint64) (taken []byte) {
	if size > uint64(len(f.rest)) {
		f.rest, f.bad = nil, true
		return nil
	}
	taken, f.rest = f.rest[:size], f.rest[size:]
	return taken
}

func (f *fields) bytes() []byte { return f.take(f.number()) }

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.AppendUvarint(dst, number)
	}
	return dst
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func appendChecked(dst, b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(dst, b...), chain.Checksum(b))
}

func checked(b []byte) (fields, error) {
	end := len(b) - checksumBytes
	if end < 0 || binary.BigEndian.Uint32(b[end:]) != chain.Checksum(b[:end]) {
		return fields{}, errMalformed
	}
	return fields{rest: b[:end]}, nil
}

// record says where a segment has one subject's entries, which follow a position.
type record struct {
	after uint64
	parts []part
}

// part is some consecutive entries. In an index, at counts the segments of the level below that come
// before theirs. Otherwise they are in the block of a size at that offset, after skip bytes of others.
type part struct{ entries, at, size, skip uint64 }

func (r *record) last() uint64 {
	last := r.after
	for _, p := range r.parts {
		last += p.entries
	}
	return last
}

func (r *record) encode(dst []byte, level uint32) []byte {
	dst = appendNumbers(dst, r.after)
	for _, p := range r.parts {
		if dst = appendNumbers(dst, p.entries, p.at); level == 0 {
			dst = appendNumbers(dst, p.size, p.skip)
		}
	}
	return dst
}

func (r *record) decode(value []byte, level uint32) error {
	f := fields{rest: value}
	for r.after, r.parts = f.number(), r.parts[:0]; len(f.rest) > 0; {
		p := part{entries: f.number(), at: f.number()}
		if level == 0 {
			p.size, p.skip = f.number(), f.number()
		}
		r.parts = append(r.parts, p)
	}
	if f.bad {
		return errMalformed
	}
	return nil
}

// page reads records in order. Each subject is given as how much it shares with the one before, and the rest.
type page struct {
	fields
	subject, value []byte
}

func (p *page) next() bool {
	if len(p.rest) == 0 {
		return false
	}
	shared := min(p.number(), uint64(len(p.subject)))
	p.subject = append(p.subject[:shared], p.bytes()...)
	p.value = p.bytes()
	return !p.bad
}

// fence locates a page, by its first subject.
type fence struct {
	subject  string
	at, size int64
}

// decodeFooter takes the footer without the length that follows it.
func decodeFooter(of Info, footer []byte) (fences []fence, _ error) {
	f, err := checked(footer)
	if err != nil {
		return nil, err
	}
	for _, want := range of.heading() {
		if f.number() != want {
			return nil, fmt.Errorf("%w: it is another segment, or of a later format", ErrDamaged)
		}
	}
	for at := f.number(); len(f.rest) > 0; {
		subject, size := f.bytes(), f.number()
		if at > uint64(of.Bytes) || size > uint64(of.Bytes)-at {
			return nil, errMalformed
		}
		fences, at = append(fences, fence{string(subject), int64(at), int64(size)}), at+size
	}
	return fences, nil
}

func (i Info) heading() []uint64 {
	return []uint64{format, uint64(i.Shard), uint64(i.Level), i.After, i.Through}
}

// Entry is a journal entry with its number in its shard.
type Entry struct {
	shard.Link
	Number uint64
}

// run reads one part of a block: the first entry's hash, and for each entry how far its number is past
// the last, and its bytes. The other hashes follow from those, and would not compress.
type run struct {
	fields
	Entry
	left   uint64
	hashed bool
}

func (p part) open(block []byte, after, numberAfter uint64) run {
	r := run{fields: fields{rest: block}, left: p.entries}
	r.take(p.skip)
	copy(r.Hash[:], r.take(uint64(hashBytes)))
	r.Position, r.Number = after, numberAfter
	return r
}

func (r *run) next() bool {
	if r.left == 0 || r.bad {
		return false
	}
	r.left, r.Position, r.Number = r.left-1, r.Position+1, r.Number+r.number()
	if r.Link.Entry = r.bytes(); r.hashed {
		r.Hash = chain.Next(r.Hash, r.Link.Entry)
	}
	r.hashed = true
	return !r.bad
}

func (f *fields) err() error {
	if f.bad {
		return errMalformed
	}
	return nil
}

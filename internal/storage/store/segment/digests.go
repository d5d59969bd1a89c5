package segment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/storage/store/bloom"
)

// A file of digests says which generations have a row, without the rows. It is pages of sorted digests, a filter of those
// that claims look up, and the count of pages. Digests are even, so a page is found by interpolation, with no index.
const (
	digestBytes     = 16
	digestsPerPage  = 255
	pageLabelBytes  = 12
	digestPageBytes = pageLabelBytes + digestsPerPage*digestBytes + checksumBytes
	pageCountBytes  = pageLabelBytes + checksumBytes
	// digestsPerLine is few, since a claim that any of a dozen filters passes has to go again by itself.
	digestsPerLine = 16
)

// digest is 95 bits of the SHA-256 of a row's stem, a bit that is set if claims look it up, and 32 bits of its generation.
// Two stems with the same bits cost a needless read of that generation, and no wrong answer.
type digest struct{ high, low uint64 }

const claimedBit = 1 << 32

func digestOf(stem []byte, claimed bool) digest {
	sum := sha256.Sum256(stem)
	d := digestAt(sum[:], 0).stem()
	if d.low &^= claimedBit; claimed {
		d.low |= claimedBit
	}
	return d
}

func digestAt(page []byte, i int) digest {
	return digest{binary.BigEndian.Uint64(page[i*digestBytes:]), binary.BigEndian.Uint64(page[i*digestBytes+8:])}
}

func (d digest) stem() digest       { return digest{d.high, d.low &^ math.MaxUint32} }
func (d digest) generation() uint64 { return d.low & math.MaxUint32 }
func (d digest) claimed() bool      { return d.low&claimedBit != 0 }

// hash leaves out the first bits, which a file's digests may share.
func (d digest) hash() uint64 { return d.high<<32 | d.low>>32 }

func (d digest) compare(other digest) int {
	if d.high != other.high {
		return cmp.Compare(d.high, other.high)
	}
	return cmp.Compare(d.low, other.low)
}

// part says which of a run's files has a digest, and how far through that it lies, in 2^-64ths.
func (d digest) part(level uint32) (part, fraction uint64) { return bits.Mul64(d.high, partsAt(level)) }

// place is where a digest would be among so many in its file, if all were evenly spaced.
func (d digest) place(level uint32, among int) int64 {
	_, fraction := d.part(level)
	at, _ := bits.Mul64(fraction, uint64(among))
	return int64(at)
}

// padding fills the last page.
var padding = digest{math.MaxUint64, math.MaxUint64}

// label begins each page, with its number, since a checksum alone would pass one that belongs elsewhere.
func (i Info) label() uint64 { return xxhash.Sum64(appendNumbers(nil, i.heading()...)) }

func appendLabel(dst []byte, label uint64, page int64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, label), uint32(page))
}

// inOrder counts a file's digests into small buckets, since they are even, and sorts only within those.
func inOrder(digests []digest, level uint32) []digest {
	sorted, ends := make([]digest, len(digests)), make([]int, len(digests)/4+1)
	bucket := func(d digest) *int { return &ends[d.place(level, len(ends))] }
	for _, d := range digests {
		*bucket(d)++
	}
	start := 0
	for i, size := range ends {
		ends[i], start = start, start+size
	}
	for _, d := range digests {
		end := bucket(d)
		sorted[*end], *end = d, *end+1
	}
	start = 0
	for _, end := range ends {
		slices.SortFunc(sorted[start:end], digest.compare)
		start = end
	}
	return sorted
}

func writeDigests(info Info, digests []digest) File {
	digests = inOrder(digests, info.Level)
	var claimed, pages int64
	for _, d := range digests {
		if d.claimed() {
			claimed++
		}
	}
	filter, label := bloom.New(claimed, digestsPerLine), info.label()
	data, page := make([]byte, 0, (len(digests)/digestsPerPage+2)*digestPageBytes+len(filter)), make([]byte, 0, digestPageBytes)
	for some := range slices.Chunk(digests, digestsPerPage) {
		page = appendLabel(page[:0], label, pages)
		for _, d := range some {
			if page = d.append(page); d.claimed() {
				filter.Add(d.hash())
			}
		}
		for range digestsPerPage - len(some) {
			page = padding.append(page)
		}
		data, pages = appendChecked(data, page), pages+1
	}
	data = appendChecked(data, append(appendLabel(nil, label, pages), filter...))
	data = appendChecked(data, appendLabel(nil, label, pages))
	info.Bytes, info.Hash = int64(len(data)), sha256.Sum256(data)
	return File{Info: info, Data: data}
}

func (d digest) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, d.high), d.low)
}

// digestFile is what is kept in memory of one.
type digestFile struct {
	Info
	label uint64
	// pages is 0 until it has been read.
	pages  atomic.Int64
	filter atomic.Pointer[bloom.Guarded]
}

func openDigests(info Info) *digestFile { return &digestFile{Info: info, label: info.label()} }

func (f *digestFile) countPages(ctx context.Context, from Source) (int64, error) {
	if pages := f.pages.Load(); pages > 0 {
		return pages, nil
	}
	stored := make([]byte, pageCountBytes)
	if err := from.ReadAt(ctx, f.Info, stored, f.Bytes-pageCountBytes); err != nil {
		return 0, err
	}
	count, err := checked(stored)
	if err != nil {
		return 0, err
	}
	pages := int64(binary.BigEndian.Uint32(count.rest[pageLabelBytes-4:]))
	if _, err := f.open(stored, pages); err != nil || f.filterBytes(pages) <= 0 {
		return 0, errMalformed
	}
	f.pages.Store(pages)
	return pages, nil
}

func (f *digestFile) filterBytes(pages int64) int64 {
	return f.Bytes - pages*digestPageBytes - pageCountBytes
}

// open returns what a page holds. The filter is stored as one more, of another size.
func (f *digestFile) open(stored []byte, page int64) ([]byte, error) {
	var room [pageLabelBytes]byte
	whole, err := checked(stored)
	body, labelled := bytes.CutPrefix(whole.rest, appendLabel(room[:0], f.label, page))
	if err != nil || !labelled {
		return nil, errMalformed
	}
	return body, nil
}

func (f *digestFile) read(ctx context.Context, from Source, room []byte, page int64) ([]byte, error) {
	if err := from.ReadAt(ctx, f.Info, room, page*digestPageBytes); err != nil {
		return nil, err
	}
	return f.open(room, page)
}

var digestPages = sync.Pool{New: func() any { return new([digestPageBytes]byte) }}

// find lists the generations that have a stem's digest, in order.
func (f *digestFile) find(ctx context.Context, from Source, stem digest) (generations []uint64, _ error) {
	pages, err := f.countPages(ctx, from)
	if err != nil {
		return nil, err
	}
	room := digestPages.Get().(*[digestPageBytes]byte)
	defer digestPages.Put(room)
	place := func(d digest) int64 { return d.place(f.Level, int(pages*digestsPerPage)) }
	// The first digest that is not below the stem is on a page from low through high.
	var body []byte
	low, high, held := int64(0), pages, int64(-1)
	for guess := place(stem); low < high; {
		held = min(max(guess/digestsPerPage, low), high-1)
		if body, err = f.read(ctx, from, room[:], held); err != nil {
			return nil, err
		}
		first := digestAt(body, 0)
		switch guess = held*digestsPerPage + place(stem) - place(first); {
		case digestAt(body, digestsPerPage-1).compare(stem) < 0:
			low = held + 1
		case first.compare(stem) < 0:
			low, high = held, held
		default:
			high = held
		}
	}
	for page := low; page < pages; page++ {
		if page != held {
			if body, err = f.read(ctx, from, room[:], page); err != nil {
				return nil, err
			}
			held = page
		}
		for i := sort.Search(digestsPerPage, func(i int) bool { return digestAt(body, i).compare(stem) >= 0 }); i < digestsPerPage; i++ {
			d := digestAt(body, i)
			if d.stem() != stem || d == padding {
				return generations, nil
			}
			generations = append(generations, d.generation())
		}
	}
	return generations, nil
}

// eachDigest visits those of a file that matches its hash.
func (f File) eachDigest(visit func(digest)) {
	pages := int(binary.BigEndian.Uint32(f.Data[len(f.Data)-checksumBytes-4:]))
	for page := range slices.Chunk(f.Data[:pages*digestPageBytes], digestPageBytes) {
		for i := range digestsPerPage {
			if d := digestAt(page[pageLabelBytes:], i); d != padding {
				visit(d)
			}
		}
	}
}

package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// File is a segment in memory.
type File struct {
	Info
	Data []byte
	// cut is how many bytes Data lacks at its start.
	cut int64
	// emptied says that it has expired, and counts as having no entries.
	emptied bool
}

// index writes the pages and the footer.
type index struct {
	Info
	pages, fences []byte
	page, subject []byte
	value         []byte
}

func (x *index) add(subject []byte, r *record) {
	x.value = r.encode(x.value[:0], x.Level)
	x.put(subject, x.value)
}

func (x *index) put(subject, value []byte) {
	shared := 0
	if len(x.page) == 0 {
		x.fences = appendBytes(x.fences, subject)
	} else {
		for shared < min(len(subject), len(x.subject)) && subject[shared] == x.subject[shared] {
			shared++
		}
	}
	x.subject = append(x.subject[:0], subject...)
	x.page = appendBytes(appendBytes(appendNumbers(x.page, uint64(shared)), subject[shared:]), value)
	if len(x.page) >= pageBytes {
		x.endPage()
	}
}

func (x *index) endPage() {
	if len(x.page) > 0 {
		x.pages, x.fences = appendChecked(x.pages, x.page), appendNumbers(x.fences, uint64(len(x.page)+checksumBytes))
		x.page = x.page[:0]
	}
}

func (x *index) finish(blocks []byte) File {
	x.endPage()
	footer := append(appendNumbers(appendNumbers(nil, x.heading()...), uint64(len(blocks))), x.fences...)
	if len(blocks) == 0 {
		blocks = x.pages
	} else {
		blocks = append(blocks, x.pages...)
	}
	data := binary.BigEndian.AppendUint32(appendChecked(blocks, footer), uint32(len(footer)+checksumBytes))
	x.Bytes, x.Hash = int64(len(data)), sha256.Sum256(data)
	return File{Info: x.Info, Data: data}
}

// Writer makes a segment of entries. With one version of the compressor, the same entries give the same file.
type Writer struct {
	// Unsummed is for a file that will not be read back.
	Unsummed bool

	index index
	codec *codec
	// blocks are compressed, and block is not yet.
	blocks, block []byte
	// waiting has the subjects with entries in block, and their records. The last may go on in the next.
	waiting []waiting
	number  uint64
	sum     Sum
}

type waiting struct {
	subject []byte
	record
}

// NewWriter starts the segment of a shard's entries after one number, through another. The file uses buffer's memory if it can.
func NewWriter(shard uint32, after, through uint64, buffer []byte) *Writer {
	return &Writer{index: index{Info: Info{Shard: shard, After: after, Through: through}}, codec: codecs.Get().(*codec), blocks: buffer[:0]}
}

// Add takes entries in order of subject, and then of position.
func (w *Writer) Add(subject []byte, entry Entry) {
	if !w.Unsummed {
		w.sum.add(subject, entry)
	}
	switch n := len(w.waiting); {
	case n == 0 || !bytes.Equal(w.waiting[n-1].subject, subject):
		if len(w.block) >= shortBlock {
			w.endBlock(n)
		}
		w.beginSubject(subject, entry.Position-1)
		w.beginRun(entry)
	case len(w.block) >= longBlock:
		w.endBlock(n - 1)
		w.beginRun(entry)
	}
	parts := w.waiting[len(w.waiting)-1].parts
	parts[len(parts)-1].entries++
	w.block, w.number = appendBytes(binary.AppendUvarint(w.block, entry.Number-w.number), entry.Entry), entry.Number
}

// beginSubject uses an earlier subject's memory, if there is one.
func (w *Writer) beginSubject(subject []byte, after uint64) {
	if len(w.waiting) == cap(w.waiting) {
		w.waiting = append(w.waiting, waiting{})
	} else {
		w.waiting = w.waiting[:len(w.waiting)+1]
	}
	next := &w.waiting[len(w.waiting)-1]
	next.subject, next.after, next.parts = append(next.subject[:0], subject...), after, next.parts[:0]
}

func (w *Writer) beginRun(first Entry) {
	last := &w.waiting[len(w.waiting)-1]
	last.parts = append(last.parts, part{at: uint64(len(w.blocks)), skip: uint64(len(w.block))})
	w.block, w.number = append(w.block, first.Hash[:]...), w.index.After
}

// endBlock compresses the block, and indexes so many of its subjects. One may be left.
func (w *Writer) endBlock(complete int) {
	at := len(w.blocks)
	w.blocks, w.block = w.codec.pack(w.blocks, w.block), w.block[:0]
	for i := range w.waiting {
		each := &w.waiting[i]
		if each.parts[len(each.parts)-1].size = uint64(len(w.blocks) - at); i < complete {
			w.index.add(each.subject, &each.record)
		}
	}
	if complete < len(w.waiting) {
		w.waiting[0], w.waiting[complete] = w.waiting[complete], w.waiting[0]
	}
	w.waiting = w.waiting[:len(w.waiting)-complete]
}

// Finish returns the file, and the sum of the entries that were added.
func (w *Writer) Finish() (File, Sum) {
	if len(w.waiting) > 0 {
		w.endBlock(len(w.waiting))
	}
	codecs.Put(w.codec)
	return w.index.finish(w.blocks), w.sum
}

// Sum is a fingerprint of entries, with their places and hashes, however they are compressed.
type Sum uint64

func (s *Sum) add(subject []byte, e Entry) {
	order := binary.LittleEndian
	hash := order.Uint64(e.Hash[:]) ^ order.Uint64(e.Hash[8:]) ^ order.Uint64(e.Hash[16:]) ^ order.Uint64(e.Hash[24:])
	for _, word := range [...]uint64{xxhash.Sum64(subject), e.Position, e.Number, hash, xxhash.Sum64(e.Entry)} {
		*s = (*s ^ Sum(word)) * 0x9e3779b97f4a7c15
		*s ^= *s >> 32
	}
}

// Merge makes the index of consecutive segments of one level.
func Merge(below []File) (File, error) {
	first := below[0].Info
	x := index{Info: Info{Shard: first.Shard, Level: first.Level + 1, After: first.After, Through: below[len(below)-1].Through}}
	scans := make([]*scan, len(below))
	for i, file := range below {
		scans[i] = file.scan()
		scans[i].next()
	}
	var subject []byte
	var merged record
	for {
		subject, merged.parts = subject[:0], merged.parts[:0]
		for _, s := range scans {
			if s.err != nil {
				return File{}, s.err
			}
			if !s.ended && (len(subject) == 0 || bytes.Compare(s.subject, subject) < 0) {
				subject = append(subject[:0], s.subject...)
			}
		}
		if len(subject) == 0 {
			return x.finish(nil), nil
		}
		for i, s := range scans {
			if s.ended || !bytes.Equal(s.subject, subject) {
				continue
			}
			if len(merged.parts) == 0 {
				merged.after = s.after
			}
			merged.parts = append(merged.parts, part{entries: s.last() - s.after, at: uint64(i)})
			s.next()
		}
		x.add(subject, &merged)
	}
}

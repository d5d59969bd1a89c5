package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// scan reads all of a file's records, in order of subject.
type scan struct {
	file   File
	fences []fence
	page
	record
	ended bool
	err   error
}

func (f File) scan() *scan {
	s := &scan{file: f}
	if f.emptied {
		return s
	}
	var footer []byte
	if footer, s.err = cutFooter(f.Data); s.err == nil {
		s.fences, s.err = decodeFooter(f.Info, footer)
	}
	return s
}

// footerSize takes the end of a file, and counts the length too.
func footerSize(end []byte) int64 {
	if len(end) < lengthBytes {
		return math.MaxInt64
	}
	return int64(binary.BigEndian.Uint32(end[len(end)-lengthBytes:])) + lengthBytes
}

func cutFooter(end []byte) ([]byte, error) {
	size := footerSize(end)
	if size > int64(len(end)) {
		return nil, errMalformed
	}
	return end[int64(len(end))-size : len(end)-lengthBytes], nil
}

func (s *scan) next() bool {
	for s.err == nil && !s.ended {
		switch {
		case s.page.next():
			if !s.file.OfKeys() {
				s.err = s.decode(s.value, s.file.Level)
			}
			return s.err == nil
		case s.bad:
			s.err = errMalformed
		case len(s.fences) == 0:
			s.ended = true
		default:
			s.fields, s.err = checked(s.file.Data[s.fences[0].at-s.file.cut:][:s.fences[0].size])
			s.fences = s.fences[1:]
		}
	}
	return false
}

// Entries visits a file's entries, in order of subject and position. What visit is given is good only until it
// returns. It returns false to hear no more of that subject. If wanted is set, it chooses subjects by their last position here.
func (f File) Entries(wanted func(subject []byte, last uint64) bool, visit func(subject []byte, entry Entry) bool) error {
	c := codecs.Get().(*codec)
	defer codecs.Put(c)
	s, unpacked := f.scan(), uint64(math.MaxUint64)
	for s.next() {
		more := wanted == nil || wanted(s.subject, s.last())
		for i, after := 0, s.after; more && i < len(s.parts); i++ {
			p := s.parts[i]
			if p.at != unpacked {
				if !f.holds(p) {
					return fmt.Errorf("%v: %w", f.Info, errMalformed)
				}
				if err := c.unpack(f.Data[p.at:][:p.size]); err != nil {
					return fmt.Errorf("%v: %w", f.Info, err)
				}
			}
			r := p.open(c.block, after, f.After)
			for more && r.next() {
				more = visit(s.subject, r.Entry)
			}
			s.err, unpacked, after = r.err(), p.at, after+p.entries
			more = more && s.err == nil
		}
	}
	if s.err != nil {
		return fmt.Errorf("%v: %w", f.Info, s.err)
	}
	return nil
}

func (i Info) holds(p part) bool { return p.at <= uint64(i.Bytes) && p.size <= uint64(i.Bytes)-p.at }

// PauseBytes is about half a millisecond of work on entries.
const PauseBytes = 128 << 10

// Sum reads the entries back. It matches their Writer's only if each run of them was a sound chain.
// After each PauseBytes it calls pause, whose error ends it.
func (f File) Sum(pause func(bytes int) error) (sum Sum, stopped error) {
	size := 0
	err := f.Entries(func([]byte, uint64) bool { return stopped == nil }, func(subject []byte, entry Entry) bool {
		sum.add(subject, entry)
		if size += len(entry.Hash) + len(entry.Entry); size >= PauseBytes {
			size, stopped = 0, pause(size)
		}
		return stopped == nil
	})
	return sum, cmp.Or(err, stopped)
}

// WithoutEntries returns the small part of a file that Merge reads, so that the rest can be freed.
func (f File) WithoutEntries() File {
	if fences := f.scan().fences; len(fences) > 0 {
		f.Data, f.cut = slices.Clone(f.Data[fences[0].at:]), fences[0].at
	}
	return f
}

package shard

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// DigestFormat must rise whenever one log may give other rows, or other digests of them.
const DigestFormat = 8

// wholeKeys is added to the format of a digest that covers whole generations of keys.
const wholeKeys = 1 << 16

// What a slice takes in, of rows and again of entries. The last one may take it over the bytes.
const (
	sliceRows     = 512
	sliceJournals = 256
	sliceEntries  = 4096
	sliceBytes    = 512 << 10
	// sliceGrowth bounds what a replica reads when rows have come in since the slice was chosen.
	sliceGrowth = 4
)

func endOfRows() rowKey { return rowKey{'z' + 1} }

// NextSlice chooses what to compare after a bookmark, which is nil at first.
// A scan may miss rows that are only ever looked up, so the slice names those that it met.
func NextSlice(tables Reader, from *pb.Bookmark) (*pb.Slice, error) {
	from = cmp.Or(from, new(pb.Bookmark))
	slice := &pb.Slice{From: from, To: from.CloneVT()}
	err := guard(func() {
		v := newView(tables)
		v.sliceRows(slice)
		v.sliceEntries(slice)
	})
	if to := slice.To; to.RowsLapped && to.JournalsLapped {
		to.Lap, to.RowsLapped, to.JournalsLapped = to.Lap+1, false, false
	}
	return slice, err
}

func (v *view) sliceRows(slice *pb.Slice) {
	rows, size := 0, 0
	slice.To.Row = nil
	v.scan(slice.From.Row, endOfRows(), func(key, value []byte) bool {
		if rows == sliceRows || size >= sliceBytes {
			slice.To.Row = bytes.Clone(key)
			return false
		}
		rows, size = rows+1, size+len(value)
		if !Scanned(key) {
			slice.Keys = append(slice.Keys, bytes.Clone(key))
		} else if table(key[0]) == heldTable {
			_, subject := cutNumber(key[1:])
			slice.Keys = append(slice.Keys, subjectTable.key().last(string(subject)))
		}
		return true
	})
	slice.To.RowsLapped = slice.To.RowsLapped || slice.To.Row == nil
}

// sliceEntries reads a journal only as far as it went at first, or a busy one would never end.
func (v *view) sliceEntries(slice *pb.Slice) {
	left := cmp.Or(slice.To.Journal, new(pb.Stretch))
	for entries, size, journals := 0, 0, 0; entries < sliceEntries && size < sliceBytes && journals < sliceJournals; journals++ {
		if left.After >= left.Through {
			if left = v.journalAfter(left.Subject); left == nil {
				slice.To.JournalsLapped = true
				break
			}
			slice.Keys = append(slice.Keys, subjectTable.key().last(left.Subject))
		}
		stretch := &pb.Stretch{Subject: left.Subject, After: left.After, Through: left.Through}
		if sealed := unlessSealed(func() {
			must(v.tables.Links(left.Subject, left.After, func(link Link) bool {
				entries, size, stretch.Through = entries+1, size+len(link.Entry), link.Position
				return link.Position < left.Through && entries < sliceEntries && size < sliceBytes
			}))
		}); sealed > 0 {
			// Each replica compared those when it made their segment.
			left.After = sealed
			continue
		}
		slice.Stretches, left.After = append(slice.Stretches, stretch), stretch.Through
	}
	slice.To.Journal = left
}

func (v *view) journalAfter(subject string) *pb.Stretch {
	next, _ := v.subjectsUnder(nameTable.key(), subject, page{items: 1, bytes: unbounded})
	if len(next) == 0 {
		return nil
	}
	head, _, err := v.tables.Head(next[0])
	must(err)
	return &pb.Stretch{Subject: next[0], Through: head}
}

// Digest sums up the running checksum and a slice, and checks its entries against their chains. A slice with no
// beginning asks for the running checksum alone. Replicas that have applied the same log give the same digest.
func Digest(tables Reader, slice *pb.Slice) (*pb.Digest, error) {
	d := digester{sum: xxhash.New()}
	err := guard(func() {
		d.view = newView(tables)
		if d.lookUp(runningSumTable.key()); slice.GetFrom() == nil {
			return
		}
		sealed := d.sealedThrough() > 0
		d.history.keys = d.keyGenerations()
		d.scanRows(slice.GetFrom().GetRow(), slice.GetTo().GetRow())
		for _, key := range slice.Keys {
			d.lookUp(key)
		}
		for _, stretch := range slice.Stretches {
			d.reread(stretch, sealed)
		}
		for _, start := range d.generations {
			d.scanUnder(start, func(rest, value []byte) bool {
				d.add(rest, value)
				return true
			})
		}
	})
	if d.generations != nil {
		return d.digest(DigestFormat | wholeKeys), err
	}
	return d.digest(DigestFormat), err
}

func startsGeneration(key []byte) bool {
	return len(key) == MaxGroupBytes && table(key[0]) == generationTable
}

type digester struct {
	*view
	sum    *xxhash.Digest
	broken string
	// generations starts those that are to be digested whole.
	generations []rowKey
}

func (d *digester) digest(format uint32) *pb.Digest {
	return &pb.Digest{Format: format, Sum: d.sum.Sum64(), Broken: d.broken}
}

func (d *digester) add(fields ...[]byte) {
	for _, field := range fields {
		_, _ = d.sum.Write(encodeNumber(uint64(len(field))))
		_, _ = d.sum.Write(field)
	}
}

func (d *digester) scanRows(from, to rowKey) {
	if len(to) == 0 {
		to = endOfRows()
	}
	rows, size := 0, 0
	within := func() bool { return rows < sliceGrowth*sliceRows && size < sliceGrowth*sliceBytes }
	for t := table('A'); t <= 'z' && within(); t++ {
		start, end := max(string(t.key()), string(from)), min(string(t.key().end()), string(to))
		if start >= end || !Scanned(t.key()) {
			continue
		}
		d.scan(rowKey(start), rowKey(end), func(key, value []byte) bool {
			d.add(key, value)
			rows, size = rows+1, size+len(value)
			return within()
		})
	}
}

func (d *digester) lookUp(key rowKey) {
	switch table(key[0]) {
	case requestTable:
		if decodeNumber(key[1:])+1 < generation(d.clock) {
			return // It was discarded, and may linger on any replica.
		}
	case generationTable:
		if decodeNumber(key[1:]) <= d.history.keys.Sealed {
			return // Likewise.
		}
		if startsGeneration(key) {
			d.generations = append(d.generations, key)
			return
		}
	case subjectTable:
		position, hash, err := d.tables.Head(string(key[1:]))
		must(err)
		d.add(encodeNumber(position), hash[:])
	default:
	}
	// A subject's row reads the same empty as absent.
	if value, found := d.get(key); len(value) > 0 || found && table(key[0]) != subjectTable {
		d.add(key, value)
	}
}

// reread adds nothing to the sum of a shard that has sealed, since its replicas differ in which entries are on their
// entry logs. A sound chain still shows that they agree, when their heads are compared.
func (d *digester) reread(stretch *pb.Stretch, sealed bool) {
	head, _, err := d.tables.Head(stretch.Subject)
	if must(err); head < stretch.Through {
		// No chain is broken, and it may be the leader that has too many entries.
		d.add(encodeNumber(head))
		return
	}
	position, hash, sound := stretch.After, chain.Origin(stretch.Subject), true
	for after, anchor := max(stretch.After, 1)-1, stretch.After; ; anchor = after + 1 {
		if after = unlessSealed(func() {
			must(d.tables.Links(stretch.Subject, after, func(link Link) bool {
				if link.Position != anchor {
					if sound = link.Position == position+1 && link.Hash == chain.Next(hash, link.Entry); !sound {
						return false
					}
				}
				position, hash = link.Position, link.Hash
				return position < stretch.Through
			}))
		}); after == 0 {
			break
		}
		if after >= stretch.Through {
			return
		}
	}
	if !sealed {
		d.add(encodeNumber(position), hash[:])
	}
	if d.broken == "" && (!sound || position < stretch.Through) {
		d.broken = fmt.Sprintf("entry %d of %q is missing, or does not extend its chain", position+1, stretch.Subject)
	}
}

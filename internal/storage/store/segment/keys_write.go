package segment

import (
	"cmp"
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Each generation of keys has a file of its rows, laid out as an index is, and a file of their digests. Digests are merged into runs of
// ever more generations, which replace those that they were made from. A large run is split by ranges of digests, into parts.
// Each part takes an equal share of its run's numbers, so a level's files follow one another as any segments do.
const (
	// mergedAtOnce is how many runs make one of the next level. It is 1<<mergeBits.
	mergeBits    = 2
	mergedAtOnce = 1 << mergeBits
	// partGenerations is how many generations' worth of digests a file has at most.
	partGenerations = 64
)

// spanAt is how many generations a run of a level has.
func spanAt(level uint32) uint64  { return 1 << (mergeBits * (level - shard.DigestsLevel)) }
func widthAt(level uint32) uint64 { return min(spanAt(level), partGenerations) }
func partsAt(level uint32) uint64 { return max(spanAt(level)/partGenerations, 1) }

// generations gives those of the run that a file of digests is a part of.
func (i Info) generations() (after, through uint64) {
	span := max(spanAt(i.Level), 1) // A stray file's name may give any level.
	after = i.After - i.After%span
	return after, after + span
}

func (i Info) part() uint64 { return i.After % spanAt(i.Level) / widthAt(i.Level) }

// merged is the last generation in a whole run of a level.
func (l List) merged(level uint32) uint64 {
	return l.Through(level) &^ (spanAt(level) - 1)
}

// Replaced says that a segment is digests which a larger run has too. Nothing needs it.
func (l List) Replaced(i Info) bool { return i.IsDigests() && i.Through <= l.merged(i.Level+1) }

// Unmerged describes the next file of merged digests, without its size or hash. from is nil unless one is due.
func (l List) Unmerged() (next Info, from []Info) {
	for level := uint32(shard.DigestsLevel + 1); l.Through(level-1) > 0; level++ {
		if after := l.Through(level); l.merged(level)+spanAt(level) <= l.merged(level-1) {
			next = Info{Shard: l.all[0].Shard, Level: level, After: after, Through: after + widthAt(level)}
			return next, l.madeFrom(next)
		}
	}
	return next, nil
}

// madeFrom lists the files that some digests are taken from.
func (l List) madeFrom(digests Info) (from []Info) {
	below := digests.Level - 1
	if below == shard.KeysLevel {
		return l.After(below, digests.After, 1)
	}
	after, _ := digests.generations()
	part := digests.part() * partsAt(below) / partsAt(digests.Level)
	for run := range uint64(mergedAtOnce) {
		from = append(from, l.After(below, after+run*spanAt(below)+part*widthAt(below), 1)...)
	}
	return from
}

// KeysWriter makes a generation's files. The same rows give the same files in every version.
type KeysWriter struct {
	index   index
	digests []digest
}

// NewKeysWriter starts the files of a shard's generation, which has about so many rows. Their file uses buffer's memory if it can.
func NewKeysWriter(id uint32, generation, rows uint64, buffer []byte) *KeysWriter {
	info := Info{Shard: id, Level: shard.KeysLevel, After: generation - 1, Through: generation}
	return &KeysWriter{index{Info: info, pages: slices.Grow(buffer[:0], int(rows)*usualRowBytes)}, make([]digest, 0, rows)}
}

// usualRowBytes allows for a key as long as a UUID.
const usualRowBytes = 112

// Add takes rows in the order of their keys.
func (w *KeysWriter) Add(key, value []byte) {
	w.index.put(key, value)
	w.digests = withRow(w.digests, key, w.index.Through)
}

// withRow adds a row's digest, unless the row before had the same.
func withRow(digests []digest, key []byte, generation uint64) []digest {
	d := digestOf(shard.StemOf(key))
	if d.low |= generation; len(digests) > 0 && digests[len(digests)-1] == d {
		return digests
	}
	return append(digests, d)
}

// Finish returns the files.
func (w *KeysWriter) Finish() (rows, digests File) {
	info := w.index.Info
	info.Level = shard.DigestsLevel
	return w.index.finish(nil), writeDigests(info, w.digests)
}

// MergeDigests makes the file that [List.Unmerged] describes. It tells pause of each file that it has read, whose error ends it.
func (r *Reader) MergeDigests(ctx context.Context, next Info, from []Info, pause func(bytes int) error) (File, error) {
	return (&digestMaker{reader: r, Info: next, pause: pause}).make(ctx, from)
}

// RemakeDigests is MergeDigests for a listed file that is lost. In place of any below it that is gone too, it goes further down.
func (r *Reader) RemakeDigests(ctx context.Context, list List, lost Info, pause func(bytes int) error) (File, error) {
	return (&digestMaker{reader: r, Info: lost, list: list, pause: pause}).make(ctx, list.madeFrom(lost))
}

type digestMaker struct {
	Info
	reader  *Reader
	list    List
	pause   func(bytes int) error
	digests []digest
}

func (m *digestMaker) make(ctx context.Context, from []Info) (File, error) {
	if err := m.gather(ctx, from); err != nil {
		return File{}, err
	}
	return writeDigests(m.Info, m.digests), nil
}

func (m *digestMaker) keep(d digest) {
	if part, _ := d.part(m.Level); part == m.part() {
		m.digests = append(m.digests, d)
	}
}

func (m *digestMaker) gather(ctx context.Context, from []Info) error {
	for _, below := range from {
		file, err := m.reader.File(ctx, below)
		switch {
		case err != nil && below.IsDigests() && m.list.Has(below):
			err = m.gather(ctx, m.list.madeFrom(below))
		case err != nil:
		case below.IsDigests():
			file.eachDigest(m.keep)
		default:
			err = file.eachRowsDigest(m.keep)
		}
		if err := cmp.Or(err, m.pause(len(file.Data))); err != nil {
			return err
		}
	}
	return nil
}

func (f File) eachRowsDigest(visit func(digest)) error {
	var digests []digest
	s := f.scan()
	for s.next() {
		digests = withRow(digests, s.subject, f.Through)
	}
	for _, d := range digests {
		visit(d)
	}
	return s.err
}

// CountRows counts those in a file of keys, and the bytes of their keys and values.
func (f File) CountRows() (rows, bytes int) {
	for s := f.scan(); s.next(); rows++ {
		bytes += len(s.subject) + len(s.value)
	}
	return rows, bytes
}

package segment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/bloom"
)

// Keys is a shard's sealed keys at one moment. It is safe for concurrent use.
type Keys struct {
	list List
	// runs has the parts of each run of digests that is not replaced, the newest and smallest run first.
	runs       [][]*digestFile
	writtenOff map[Info]bool
	// coming is shared with the keys of later lists.
	coming *comingFiles
}

// mostComing bounds the files that are expected. Those of a cut or a merge that was given up are never taken.
const mostComing = 8

// comingFiles have their filters loaded, and are in no list yet. The newest is last.
type comingFiles struct {
	mu    sync.Mutex
	files []*digestFile
}

func (c *comingFiles) add(f *digestFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.files) == mostComing {
		c.files = slices.Delete(c.files, 0, 1)
	}
	c.files = append(c.files, f)
}

// take opens a file that was not expected.
func (c *comingFiles) take(info Info) *digestFile {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.files, func(f *digestFile) bool { return f.Info == info })
	if i < 0 {
		return openDigests(info)
	}
	f := c.files[i]
	c.files = slices.Delete(c.files, i, i+1)
	return f
}

// Expect loads the filter of a file of digests that the log is about to name, if it fits. Until a filter is loaded, every claim reads the disk on each replica.
func (k Keys) Expect(ctx context.Context, folder *Folder, info Info, room int64) {
	f := openDigests(info)
	if f.loadFilter(ctx, folder, room); k.coming != nil && f.filter.Load() != nil {
		k.coming.add(f)
	}
}

// In returns the keys of another list, with the filters that still serve.
func (k Keys) In(list List) Keys {
	known := map[Info]*digestFile{}
	for _, f := range slices.Concat(k.runs...) {
		known[f.Info] = f
	}
	next := Keys{list: list, writtenOff: k.writtenOff, coming: cmp.Or(k.coming, new(comingFiles))}
	for level := uint32(shard.DigestsLevel); list.merged(level) > 0; level++ {
		for through := list.merged(level); through > list.merged(level+1); through -= spanAt(level) {
			var run []*digestFile
			for _, info := range list.After(level, through-spanAt(level), int(partsAt(level))) {
				if known[info] == nil {
					known[info] = next.coming.take(info)
				}
				run = append(run, known[info])
			}
			next.runs = append(next.runs, run)
		}
	}
	return next
}

// partFor returns the one of a run's files that may have a stem, or nil if its filter says that it has not.
func (k Keys) partFor(run []*digestFile, stem digest) *digestFile {
	part, _ := stem.part(run[0].Level)
	if filter := run[part].filter.Load(); filter != nil && stem.claimed() && !filter.MayHave(stem.hash()) || k.WrittenOff(run[part].Info) {
		return nil
	}
	return run[part]
}

// LoadFilters keeps as many filters in memory as fit, from the copies in a folder. The smallest runs go first, since each saves one read a row.
func (k Keys) LoadFilters(ctx context.Context, folder *Folder, room int64) {
	for _, f := range slices.Concat(k.runs...) {
		if filter := f.filter.Load(); filter != nil {
			if room -= filter.Bytes(); room < 0 {
				f.filter.Store(nil)
			}
			continue
		}
		if room >= 0 {
			room = f.loadFilter(ctx, folder, room)
		}
	}
}

// loadFilter returns the room that is left, which is negative if the filter does not fit.
func (f *digestFile) loadFilter(ctx context.Context, folder *Folder, room int64) int64 {
	// The folder acts on damage, and lookups do without the filter.
	_ = folder.open(f.Info, func(from Source) error {
		pages, err := f.countPages(ctx, from)
		if err != nil {
			return err
		}
		if room -= f.filterBytes(pages); room < 0 {
			return nil
		}
		stored, err := f.read(ctx, from, make([]byte, f.filterBytes(pages)), pages)
		if filter := bloom.Filter(stored); filter.IsWhole() {
			f.filter.Store(bloom.Guard(filter))
		}
		return err
	})
	return room
}

// KeysReader is [shard.SealedKeys]. Its only error is ErrUnavailable.
type KeysReader struct {
	reader *Reader
	ctx    context.Context
	keys   Keys
}

// Keys reads sealed keys from this server's copies, and until the context ends from other sources.
func (r *Reader) Keys(ctx context.Context, keys Keys) KeysReader { return KeysReader{r, ctx, keys} }

// SealedRow returns the newest value of a row, or nil.
func (k KeysReader) SealedRow(key []byte) (value []byte, _ error) {
	err := k.eachGeneration(digestOf(shard.StemOf(key)), func(rows Info) (bool, error) {
		if k.keys.WrittenOff(rows) {
			value = shard.InPlaceOfLost(key)
			return false, nil
		}
		more := true
		err := k.scan(rows, key, append(slices.Clip(key), 0), func(_, found []byte) bool {
			value, more = bytes.Clone(found), false
			return false
		})
		return more, err
	})
	return value, err
}

// ScanSealed visits the rows from one key up to another with the same stem, in each generation until visit returns false. It may repeat some.
func (k KeysReader) ScanSealed(from, to []byte, visit func(key, value []byte) bool) error {
	return k.eachGeneration(digestOf(shard.StemOf(from)), func(rows Info) (bool, error) { return true, k.scan(rows, from, to, visit) })
}

// eachGeneration visits the files of rows that have the digest of a stem, the newest first.
func (k KeysReader) eachGeneration(stem digest, visit func(rows Info) (more bool, _ error)) error {
	for _, run := range k.keys.runs {
		f := k.keys.partFor(run, stem)
		if f == nil {
			continue
		}
		var generations []uint64
		if err := k.reader.try(k.ctx, f.Info, partTime, func(ctx context.Context, from Source) (err error) {
			generations, err = f.find(ctx, from, stem)
			return err
		}); err != nil && !passesOver(k.ctx, err) {
			return err
		}
		for _, generation := range slices.Backward(generations) {
			rows := k.keys.list.After(shard.KeysLevel, generation-1, 1)
			if len(rows) == 0 {
				return fmt.Errorf("%v: %w: generation %d is not sealed", f.Info, ErrUnavailable, generation)
			}
			if more, err := visit(rows[0]); err != nil || !more {
				return err
			}
		}
	}
	return nil
}

// noSource leaves a read with only the footers and pages that are in memory.
type noSource struct{}

func (noSource) ReadAt(context.Context, Info, []byte, int64) error { return ErrUnavailable }

func (k KeysReader) scan(rows Info, from, to []byte, visit func(key, value []byte) bool) error {
	if k.keys.WrittenOff(rows) {
		return nil
	}
	stem, whole := shard.StemOf(from)
	read := func(ctx context.Context, source Source) error {
		promised := whole
		fences, err := k.reader.footer(ctx, source, rows)
		if err != nil {
			return err
		}
		first := max(sort.Search(len(fences), func(i int) bool { return fences[i].subject > string(from) })-1, 0)
		for i := first; i < len(fences) && fences[i].subject < string(to); i++ {
			stored, err := k.reader.indexPage(ctx, source, rows, fences[i])
			if err != nil {
				return err
			}
			if _, err := checked(stored.whole); err != nil { // It may have been in memory for long.
				k.reader.forget(rows)
				return ErrUnavailable
			}
			for p := stored.open(); p.next(); {
				promised = promised && !bytes.Equal(p.subject, stem)
				if !promised && bytes.Compare(p.subject, from) >= 0 && (bytes.Compare(p.subject, to) >= 0 || !visit(p.subject, p.value)) {
					return nil
				}
			}
		}
		if promised {
			return fmt.Errorf("%w: it lacks a row whose digest names it", ErrDamaged)
		}
		return nil
	}
	// Each seal makes a claim read its row again, and on a busy shard those come faster than its tries.
	if read(k.ctx, noSource{}) == nil {
		return nil
	}
	return k.reader.try(k.ctx, rows, partTime, read)
}

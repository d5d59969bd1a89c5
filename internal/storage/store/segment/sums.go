package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/scratch"
)

// A block's own checksum does not say where it belongs, and the log's hash vouches only for a whole file. So a copy that matches
// its hash gets a sum for each page, against which every read is checked. Sums that are lost or wrong cost one read of the whole file.
const (
	summedBytes = 4 << 10
	sumBytes    = 4
	sumsSuffix  = ".sums"
	// sumsRoom must be free before sums are written, since a write may wait for room.
	sumsRoom = 1 << 20
)

func appendSums(dst []byte, of Info, pages []byte) []byte {
	for page := range slices.Chunk(pages, summedBytes) {
		dst = binary.BigEndian.AppendUint32(dst, uint32(xxhash.Sum64(page))^binary.BigEndian.Uint32(of.Hash[:]))
	}
	return dst
}

// KeepSumsIn names a folder for the sums, before any other use. Without one they last only while their file is open.
func (f *Folder) KeepSumsIn(dir string) error {
	f.sumsDir = dir
	names, err := f.fs.List(dir)
	for _, name := range names {
		if segment, ok := ParseName(strings.TrimSuffix(name, evictedSuffix)); ok {
			err = errors.Join(err, f.noteEvicted(segment))
		} else if segment, _ := ParseName(strings.TrimSuffix(name, sumsSuffix)); !f.Has(segment) {
			err = errors.Join(err, f.fs.Remove(f.fs.PathJoin(dir, name)))
		}
	}
	return err
}

func (f *Folder) sumsPath(segment Info) string {
	return f.fs.PathJoin(f.sumsDir, segment.Name()+sumsSuffix)
}

// loadSums leaves zeros for those that cannot be read.
func (f *Folder) loadSums(segment Info, path string) []byte {
	sums := make([]byte, (segment.Bytes+summedBytes-1)/summedBytes*sumBytes)
	if f.sumsDir == "" {
		return sums
	}
	if file, err := f.fs.Open(path); err == nil {
		_, _ = io.ReadFull(file, sums)
		_ = file.Close()
	}
	return sums
}

// saveSums takes a file that matches its hash, and returns its sums. It flushes nothing.
func (f *Folder) saveSums(sound File) []byte {
	sums := appendSums(nil, sound.Info, sound.Data)
	if f.sumsDir == "" {
		return sums
	}
	if usage, err := f.fs.GetDiskUsage(f.sumsDir); err == nil && usage.AvailBytes < sumsRoom {
		return sums
	}
	file, err := f.fs.Create(f.sumsPath(sound.Info), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(slices.Clone(sums))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		f.log.Debug("could not keep a segment's sums", "error", err)
	}
	return sums
}

func (f *Folder) removeSums(segment Info) error {
	if f.sumsDir == "" {
		return nil
	}
	return f.remove(f.sumsPath(segment))
}

// checkedFile is a copy in a folder. It gives only bytes that its hash vouches for.
type checkedFile struct {
	folder *Folder
	handle *handle
}

var sparePages scratch.Pool[byte]

// pageSums are those of some pages, which begin so far into a file's.
type pageSums struct {
	sums []byte
	at   int64
}

func (p pageSums) match(sums *[]byte) bool {
	return sums != nil && bytes.HasPrefix((*sums)[p.at:], p.sums)
}

// readSummed fills p by reading whole pages.
func readSummed(ctx context.Context, source Source, segment Info, p []byte, at int64) (pageSums, error) {
	if err := segment.hasBytes(at, len(p)); err != nil {
		return pageSums{}, err
	}
	from, to := at/summedBytes*summedBytes, min((at+int64(len(p))+summedBytes-1)/summedBytes*summedBytes, segment.Bytes)
	pages := p
	if size := int(to - from); size != len(p) {
		pages = sparePages.Get(size)[:size]
		defer sparePages.Put(pages)
	}
	if err := source.ReadAt(ctx, segment, pages, from); err != nil {
		return pageSums{}, err
	}
	copy(p, pages[at-from:])
	return pageSums{appendSums(make([]byte, 0, 2*sumBytes), segment, pages), from / summedBytes * sumBytes}, nil
}

func (c checkedFile) ReadAt(ctx context.Context, segment Info, p []byte, at int64) error {
	h := c.handle
	found, err := readSummed(ctx, openFile{h}, segment, p, at)
	if err != nil || found.match(h.sums.Load()) {
		return err
	}
	h.summing.Lock()
	defer h.summing.Unlock()
	if h.sums.Load() == nil {
		h.sums.Store(new(c.folder.loadSums(segment, c.folder.sumsPath(segment))))
	}
	if found.match(h.sums.Load()) {
		return nil
	}
	data, err := Read(ctx, openFile{h}, segment)
	if err != nil {
		return err
	}
	h.sums.Store(new(c.folder.saveSums(File{Info: segment, Data: data})))
	copy(p, data[at:])
	return nil
}

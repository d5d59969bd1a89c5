// Package warmfile keeps encoded states on a server's disk, so that its next process starts with standbys.
// It is only a cache: nothing is flushed, and what is damaged, torn or from other code is passed over.
//
// Each shard has a file of blocks. A block is the length of its records in 4 bytes, their XXH64, which is seeded by the code, and the records.
package warmfile

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/scratch"
)

const (
	markFile    = "restoring"
	headerBytes = 4 + 8
	// A file is rewritten without its old records once it has grown by growth times, and by leastGrowth.
	growth, leastGrowth = 3, 64 << 10
	// keptBytes bounds what the rewritten files of all shards hold.
	keptBytes = 64 << 20
)

var (
	spareBytes scratch.Pool[byte]
	spareSets  hashmap.Pool[bool]
)

// Record is a subject's state. It replaces the subject's earlier ones.
type Record struct{ Subject, State []byte }

// Append encodes a record.
func Append(records []byte, subject string, state []byte) []byte {
	return protowire.AppendBytes(protowire.AppendString(records, subject), state)
}

// cut takes the first record, and returns its length. That is 0 if there is none.
func cut(records []byte) (Record, int) {
	subject, n := protowire.ConsumeBytes(records)
	if n < 0 {
		return Record{}, 0
	}
	state, m := protowire.ConsumeBytes(records[n:])
	if m < 0 {
		return Record{}, 0
	}
	return Record{subject, state}, n + m
}

// Folder holds the files. Each shard's is for one goroutine at a time.
type Folder struct {
	fs    vfs.FS
	dir   string
	code  uint64
	files []extent
	// purge is a time in Unix seconds, or 0.
	purge atomic.Int64
}

// extent has the length of a file's sound blocks, and of the newest records that it had when it was last read.
type extent struct{ sound, live int }

// New touches no file. code must differ between programs that may build different states from one journal.
func New(fs vfs.FS, dir string, shards int, code []byte) *Folder {
	return &Folder{fs: fs, dir: dir, code: xxhash.Sum64(code), files: make([]extent, shards)}
}

func (f *Folder) path(shard int) string { return f.fs.PathJoin(f.dir, strconv.Itoa(shard)) }

func (f *Folder) sum(records []byte) uint64 {
	digest := xxhash.NewWithSeed(f.code)
	_, _ = digest.Write(records)
	return digest.Sum64()
}

// Distrust lasts until trust is called. If the process ends first, the next call removes every record, since one may have ended it.
func (f *Folder) Distrust() (trust func(), err error) {
	mark := f.fs.PathJoin(f.dir, markFile)
	if _, err := f.fs.Stat(mark); err == nil {
		for shard := range f.files {
			if err := f.fs.RemoveAll(f.path(shard)); err != nil {
				return nil, err
			}
		}
	}
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	file, err := f.fs.OpenReadWrite(mark, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return func() { _ = f.fs.Remove(mark) }, file.Close()
}

// Read returns each subject's newest record, the newest first.
func (f *Folder) Read(shard int) (newest []Record) {
	data := f.content(shard)
	for _, at := range slices.Backward(f.newest(shard, data)) {
		record, _ := cut(data[at:])
		newest = append(newest, record)
	}
	return newest
}

// newest returns where each subject's newest record starts in a file's content, in order.
func (f *Folder) newest(shard int, data []byte) (starts []int) {
	file := &f.files[shard]
	for *file = (extent{}); len(data)-file.sound >= headerBytes; {
		header, at := data[file.sound:], file.sound+headerBytes
		length := binary.LittleEndian.Uint32(header)
		if int64(length) > int64(len(data)-at) || f.sum(data[at:][:length]) != binary.LittleEndian.Uint64(header[4:]) {
			break
		}
		file.sound = at + int(length)
		for _, n := cut(data[at:file.sound]); n > 0; _, n = cut(data[at:file.sound]) {
			starts, at = append(starts, at), at+n
		}
	}
	seen, kept := spareSets.Get(len(starts)), len(starts)
	defer spareSets.Put(&seen)
	for _, at := range slices.Backward(starts) {
		record, n := cut(data[at:])
		if file.live+n > keptBytes/len(f.files) {
			break
		}
		if known := seen.Add(hashmap.Of(record.Subject)); !*known {
			kept--
			*known, file.live, starts[kept] = true, file.live+n, at
		}
	}
	return starts[kept:]
}

// content is as much as can be read.
func (f *Folder) content(shard int) []byte {
	file, err := f.fs.Open(f.path(shard))
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	size := int(min(info.Size(), (growth+1)*keptBytes))
	data := spareBytes.Get(size)[:size]
	n, _ := io.ReadFull(file, data)
	return data[:n]
}

// Add writes encoded records. If the disk fails that, as a full one does, it gives the file's room back.
func (f *Folder) Add(shard int, records []byte) {
	file := &f.files[shard]
	err := f.write(shard, records)
	if err == nil && file.sound > growth*file.live+leastGrowth {
		err = f.rewrite(shard, func(Record) bool { return true })
	}
	f.removeIfFailed(shard, err)
}

func (f *Folder) removeIfFailed(shard int, err error) {
	if err != nil {
		f.files[shard] = extent{}
		_ = f.fs.Remove(f.path(shard))
	}
}

// AskPurge has the next Purge take out the records from before a time. Any goroutine may call it, also on a nil folder.
func (f *Folder) AskPurge(before time.Time) {
	if f != nil {
		f.purge.Store(before.Unix())
	}
}

// Purge does what was asked, if anything was. timeOf is in Unix seconds.
func (f *Folder) Purge(timeOf func(Record) int64) {
	if before := f.purge.Swap(0); before != 0 {
		for shard := range f.files {
			f.removeIfFailed(shard, f.rewrite(shard, func(r Record) bool { return timeOf(r) >= before }))
		}
	}
}

// rewrite leaves a file with only those of its newest records that it keeps.
func (f *Folder) rewrite(shard int, keeps func(Record) bool) error {
	data := f.content(shard)
	defer spareBytes.Put(data)
	records := data[:0]
	for _, at := range f.newest(shard, data) {
		if record, n := cut(data[at:]); keeps(record) {
			records = append(records, data[at:at+n]...)
		}
	}
	f.files[shard].sound = 0
	return f.write(shard, records)
}

// write puts a block after the sound ones.
func (f *Folder) write(shard int, records []byte) error {
	sound := &f.files[shard].sound
	if *sound == 0 {
		// Some file systems flush a file that replaces another by a rename or a truncation. The log's flushes would wait for that.
		_ = f.fs.Remove(f.path(shard))
		if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
			return err
		}
	}
	file, err := f.fs.OpenReadWrite(f.path(shard), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(records))), f.sum(records))
	block := append(append(spareBytes.Get(len(header)+len(records)), header...), records...)
	defer spareBytes.Put(block)
	n, err := file.WriteAt(block, int64(*sound))
	*sound += n
	return errors.Join(err, file.Close())
}

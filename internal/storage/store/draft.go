package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// draftTableBytes bounds the memory that a table's index and filter take while it is written.
const draftTableBytes = 16 << 20

// draft is a change to the database, written in order of keys as tables that
// Pebble then takes in all at once. Nothing goes through Pebble's memory, so
// whatever it shows is durable. After a failure a draft writes nothing more.
type draft struct {
	store  *Store
	paths  []string
	writer *sstable.Writer
	// bytes counts what the last table was given. It is not ended while whole is set.
	bytes int
	whole bool
	// compressed is for tables that are kept for long.
	compressed bool
	err        error
}

func (s *Store) newDraft() *draft { return &draft{store: s} }

// ready makes sure that there is a table with room.
func (d *draft) ready(bytes int) bool {
	if d.bytes >= draftTableBytes && !d.whole {
		d.endTable()
	}
	d.bytes += bytes
	if d.err != nil || d.writer != nil {
		return d.err == nil
	}
	s := d.store
	path := s.config.FS.PathJoin(s.config.Dir, draftsDir, fmt.Sprint(s.serial.Add(1), ".sst"))
	var file vfs.File
	if file, d.err = s.config.FS.Create(path, vfs.WriteCategoryUnspecified); d.err != nil {
		return false
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes})
	options := s.tableOptions
	if d.compressed {
		options.Compression = sstable.FastestCompression
	}
	d.paths, d.writer = append(d.paths, path), sstable.NewWriter(&tableFile{file, bufio.NewWriterSize(file, writeBytes)}, options)
	return true
}

// writeBytes is how much of a table goes to its file at a time. With Pebble's own 4 KiB the calls cost more than the bytes.
const writeBytes = 64 << 10

// tableFile is what Pebble writes a table to.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
}

func (t *tableFile) Write(p []byte) error {
	threads.GiveWay(context.Background())
	_, err := t.buffer.Write(p)
	return err
}

func (t *tableFile) Finish() error {
	err := t.buffer.Flush()
	if err == nil {
		err = t.file.Sync()
	}
	return errors.Join(err, t.file.Close())
}

func (t *tableFile) Abort() { _ = t.file.Close() }

func (d *draft) set(key, value []byte) {
	if d.ready(len(key) + len(value)) {
		d.err = d.writer.Set(key, value)
	}
}

func (d *draft) delete(key []byte) {
	if d.ready(len(key)) {
		d.err = d.writer.Delete(key)
	}
}

// deleteSpan leaves the draft's own keys alone. Its tables may not overlap, so
// the rest goes in the present one.
func (d *draft) deleteSpan(from, to []byte) {
	if d.whole = true; d.ready(0) {
		d.err = d.writer.DeleteRange(from, to)
	}
}

func (d *draft) endTable() {
	if d.writer != nil {
		d.err = errors.Join(d.err, d.writer.Close())
		d.writer, d.bytes, d.whole = nil, 0, false
	}
}

// ingest makes the draft part of the database, in place of a span if that is valid.
func (d *draft) ingest(replaced pebble.KeyRange) (err error) {
	if d.endTable(); d.err != nil {
		return d.err
	}
	if s := d.store; replaced.Valid() {
		_, err = s.db.IngestAndExcise(context.Background(), d.paths, nil, nil, replaced)
	} else {
		err = s.db.Ingest(context.Background(), d.paths)
	}
	// Pebble reports some failures only to its logger.
	if err = errors.Join(err, d.store.failure()); err == nil {
		d.store.compactions.grant()
	}
	return err
}

func (d *draft) abandon() error {
	d.endTable()
	for _, path := range d.paths {
		if err := d.store.config.FS.Remove(path); !errors.Is(err, os.ErrNotExist) {
			d.err = errors.Join(d.err, err)
		}
	}
	return d.err
}

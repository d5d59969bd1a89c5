package entrylog

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/scratch"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/shard"
)

// pieceBytes is about how much is on its way to the disk at a time, and so how
// much a flush of the Raft log may find ahead of it.
const pieceBytes = 256 << 10

var sparePieces scratch.Pool[byte]

// Writer extends an entry log. After a failure it writes nothing, and Close says why.
type Writer struct {
	entryLog *EntryLog
	// pending goes at written.
	pending []byte
	written int64
	file    vfs.File
	err     error
}

// Extend starts writing at an entry log's end, over whatever a crash left after it.
// The caller must close the writer.
func (t *EntryLog) Extend(end int64) *Writer {
	return &Writer{entryLog: t, written: end, pending: sparePieces.Get(pieceBytes + 2*chunkBytes)}
}

// End is where the next chunk will go.
func (w *Writer) End() int64 { return w.written + int64(len(w.pending)) }

// Add writes a chunk of a subject's entries, and says where and how many it took.
func (w *Writer) Add(subject []byte, links []shard.Link) (place Place, count int) {
	place.At = w.End()
	w.pending, count = AppendChunk(w.pending, subject, links)
	place.Size = int(w.End() - place.At)
	w.writeIfFull()
	return place, count
}

// Copy writes a chunk of another entry log.
func (w *Writer) Copy(c Chunk) {
	w.pending = append(w.pending, c...)
	w.writeIfFull()
}

// Err is the writer's first failure.
func (w *Writer) Err() error { return w.err }

func (w *Writer) writeIfFull() {
	if len(w.pending) >= pieceBytes {
		w.writePending()
	}
}

func (w *Writer) writePending() {
	threads.GiveWay(context.Background())
	for rest := w.pending; len(rest) > 0; {
		number, offset, room := w.entryLog.locate(w.written)
		n := min(int64(len(rest)), room)
		if w.err == nil {
			w.err = w.write(rest[:n], number, offset)
		}
		rest, w.written = rest[n:], w.written+n
	}
	w.pending = w.pending[:0]
}

// write starts a piece on its way, once the one before has reached the disk.
func (w *Writer) write(piece []byte, number, offset int64) (err error) {
	folder := w.entryLog.folder
	if path := folder.path(w.entryLog.ID, number); w.file == nil {
		if offset == 0 {
			if err := folder.reuse(path); err != nil {
				return err
			}
		}
		file, err := folder.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.file = file
	}
	if offset == 0 {
		if err := folder.sync(); err != nil {
			return err
		}
	}
	if _, err := w.file.WriteAt(piece, offset); err != nil {
		return err
	}
	if offset += int64(len(piece)); offset == folder.FileBytes {
		return w.closeFile()
	}
	_, err = w.file.SyncTo(offset)
	return err
}

func (w *Writer) closeFile() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return errors.Join(file.SyncData(), file.Close())
}

// Close makes all that was added durable.
func (w *Writer) Close() error {
	w.writePending()
	sparePieces.Put(w.pending)
	w.pending = nil
	w.err = errors.Join(w.err, w.closeFile())
	return w.err
}

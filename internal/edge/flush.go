package edge

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// frameBytes ends a frame, since an upload is made of whole frames.
	frameBytes = uplink.CreditBytes
	// markBytes is about how much of the spool is read in vain to find an entry.
	markBytes = 8 << 10
	// progressBytes is room for the note of progress that ends most frames.
	progressBytes = 24
)

// flusher is the ledger's work with its disk.
type flusher struct {
	unflushed []*frame
	// end is the spool's, once all that is written is flushed.
	end uint64
	// flushed is the position of the chain's newest entry that is on the disk.
	flushed uint64
	// noted is the offset up to which the spool says that it is synced.
	noted uint64
	// The last checkpoint's offsets and size.
	checkpointEnd, checkpointSynced, checkpointSize uint64
	// diskFull says that a write waits for room, and stranded that it has for long, with all else uploaded.
	diskFull, stranded bool
	ample              roomReading
	// marks find the chain's entries in the spool.
	marks []mark
}

// frame is a group of records that are flushed together.
type frame struct {
	data []byte
	span
	then []func(*pb.Result)
}

// span is what a frame does to the chain.
type span struct {
	// resets says that the chain before it has ended. first and last are positions after that, or 0.
	resets      bool
	first, last uint64
}

func (s *span) add(record *pb.SpoolRecord) {
	if step := record.GetStep(); step != nil {
		s.first, s.last = cmp.Or(s.first, step.Position), step.Position
	} else if base := record.GetBase(); base != nil {
		*s = span{resets: true, last: base.Image.GetPosition()}
	} else if loss := record.GetLoss(); loss != nil {
		*s = span{resets: true, last: loss.Saved}
	}
}

// mark says at which offset a frame starts, and with which entry.
type mark struct{ position, offset uint64 }

// write queues a record for the spool. then, which may be nil, is told once it is flushed.
func (l *ledger) write(record *pb.SpoolRecord, then func(*pb.Result)) {
	if last := len(l.unflushed) - 1; last < 0 || len(l.unflushed[last].data) >= frameBytes {
		l.unflushed = append(l.unflushed, new(frame))
		l.end += spool.Size(0)
	}
	f := l.unflushed[len(l.unflushed)-1]
	// Encoded messages that are joined decode as one, with all their records.
	joined := pb.Spooled{Records: []*pb.SpoolRecord{record}}
	at, size := len(f.data), joined.SizeVT()
	f.data = slices.Grow(f.data, size+progressBytes)[:at+size]
	_, _ = joined.MarshalToSizedBufferVT(f.data[at:]) // It cannot fail with room for its size.
	l.end += uint64(size)
	if f.add(record); then != nil {
		f.then = append(f.then, then)
	}
	l.flushDue.Ring()
}

// noteProgress writes how far the upload has come. Within a chain, losing that costs only a repeat.
func (l *ledger) noteProgress() {
	l.noted = l.synced
	l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Progress{Progress: &pb.Progress{Offset: l.synced, Saved: l.saved}}}, nil)
}

// onDisk reports whether there is an outcome, and a power cut would leave its step.
func (l *ledger) onDisk(known *pb.Outcome) bool {
	return known != nil && known.Receipt.GetPosition() <= max(l.flushed, l.saved)
}

func (l *ledger) keepFlushing(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.flushDue:
		}
		// A failed flush has dropped its frames, so none may follow them.
		if err := l.flush(ctx); ctx.Err() != nil && env.NoRoom(err) {
			return nil // The tractor's closing has ended a wait for room.
		} else if err != nil {
			return err
		}
	}
}

func (l *ledger) flush(ctx context.Context) error {
	swept, err := l.sweep(ctx)
	if err != nil {
		return err
	}
	salvaged, err := l.salvageRunning(ctx)
	if err != nil {
		return err
	}
	frames, checkpoint := l.takeUnflushed(swept || salvaged)
	for _, f := range frames {
		var written spool.Frame
		err := l.withRoom(ctx, func() (err error) {
			if f.first != 0 {
				written, err = l.spool.AppendSafe(f.data)
			} else {
				written, err = l.spool.Append(f.data)
			}
			return err
		})
		if err != nil {
			return err
		}
		l.mu.Lock()
		l.noteFlushed(f.span, written.Offset)
		l.mu.Unlock()
		l.uploadDue.Ring()
		l.changed.Fire()
		for _, then := range f.then {
			then(pb.Accepted)
		}
	}
	if checkpoint == nil {
		return nil
	}
	if err := l.withRoom(ctx, func() error { return l.data.Save(checkpointFile, checkpoint) }); err != nil {
		return err
	}
	err = errors.Join(l.spool.Trim(checkpoint.Progress.Offset), l.seen.Prune())
	start, _ := l.spool.Span()
	l.mu.Lock()
	defer l.mu.Unlock()
	// The first steps that are left may come before the next mark.
	l.marks = slices.Clone(l.marks[lastMark(l.marks, start, func(m mark) uint64 { return m.offset }):])
	return err
}

// takeUnflushed also makes a checkpoint, if one is due, which is valid once the frames are flushed.
func (l *ledger) takeUnflushed(due bool) (frames []*frame, checkpoint *pb.Checkpoint) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unflushed) > 0 && l.noted != l.synced {
		l.noteProgress()
	}
	frames, l.unflushed = l.unflushed, nil
	if l.learnt == nil {
		select {
		case <-l.flushDue:
		default:
		}
	}
	if due || l.checkpointDue() {
		checkpoint = l.checkpoint()
		l.checkpointEnd, l.checkpointSynced, l.checkpointSize = l.end, l.synced, uint64(checkpoint.SizeVT())
	}
	return frames, checkpoint
}

func (l *ledger) noteFlushed(s span, offset uint64) {
	if s.resets {
		l.marks = nil
	}
	if s.resets || s.last != 0 {
		l.flushed = s.last
	}
	if last := len(l.marks) - 1; s.first != 0 && (last < 0 || offset-l.marks[last].offset >= markBytes) {
		l.marks = append(l.marks, mark{s.first, offset})
	}
}

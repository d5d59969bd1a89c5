package spool

import "sync"

// Only a later frame shows that one was flushed, so damage to the newest would
// look like a write that a crash cut short. Each write therefore ends with a spare
// copy of its frame, in a block of its own, and the next write overwrites that.
// A frame that is kept safe has its spare written again, after each later one's in its segment.

const (
	blockBytes = 4096
	// A spare starts with the offset of its frame.
	spareHeaderBytes = 8
)

func nextBlock(at int) int { return (at + blockBytes - 1) / blockBytes * blockBytes }

// buffers have room for the usual write. It is mostly padding, and fresh memory for it would be most of a tractor's garbage.
var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, 4*blockBytes)) }}

// withSpares returns what to write for a frame, at a place in its file. room is empty.
func withSpares(room []byte, at int, frame Frame, earlier ...Frame) []byte {
	out := appendSpare(appendFrame(room, frame.Offset, frame.Data), at, frame)
	for _, spared := range earlier {
		out = appendSpare(out, at, spared)
	}
	return out
}

func appendSpare(out []byte, at int, frame Frame) []byte {
	out = append(out, make([]byte, nextBlock(at+len(out))-at-len(out))...)
	// The inverted offset keeps it from being taken for a frame.
	return appendFrame(order.AppendUint64(out, frame.Offset), ^frame.Offset, frame.Data)
}

// findSpare returns the earliest frame, at or after an offset, of which a segment's content has a sound spare.
func findSpare(content []byte, start, from uint64) (spare Frame, found bool) {
	for at := nextBlock(place(start, from)); at+spareHeaderBytes < len(content); at += blockBytes {
		offset := order.Uint64(content[at:])
		if data, ok := decodeFrame(^offset, content[at+spareHeaderBytes:]); ok && offset >= from && (!found || offset < spare.Offset) {
			spare, found = Frame{data, offset, offset + Size(len(data))}, true
		}
	}
	return spare, found
}

// endsInSpare reports whether the frame that ends at an offset still has its spare where the next write would have covered it.
func endsInSpare(content []byte, start, end uint64) bool {
	at := nextBlock(place(start, end))
	if at+spareHeaderBytes >= len(content) {
		return false
	}
	offset := order.Uint64(content[at:])
	data, ok := decodeFrame(^offset, content[at+spareHeaderBytes:])
	return ok && offset+Size(len(data)) == end
}

// AppendSafe is Append for a frame that keeps its spare while others follow, until this is called again.
func (s *Spool) AppendSafe(data []byte) (Frame, error) {
	frame, err := s.append(data, nil)
	if err == nil {
		s.safe = append(s.safe[:0], frame)
	}
	return frame, err
}

package spool

// Only a later frame shows that one was flushed, so damage to the newest would
// look like a write that a crash cut short. Each write therefore ends with a spare
// copy of its frame, in a block of its own, and the next write overwrites that.

const (
	blockBytes = 4096
	// A spare starts with the offset of its frame.
	spareHeaderBytes = 8
)

func nextBlock(at int) int { return (at + blockBytes - 1) / blockBytes * blockBytes }

// withSpare returns what to write for a frame, at a place in its file.
func withSpare(at int, frame Frame) []byte {
	spareAt := nextBlock(at+int(Size(len(frame.Data)))) - at
	out := make([]byte, 0, spareAt+spareHeaderBytes+int(Size(len(frame.Data))))
	out = appendFrame(out, frame.Offset, frame.Data)[:spareAt]
	// The inverted offset keeps it from being taken for a frame.
	return appendFrame(order.AppendUint64(out, frame.Offset), ^frame.Offset, frame.Data)
}

// findSpare returns the sound spare, in a segment's content, of a frame at or after an offset.
func findSpare(content []byte, start, from uint64) (_ Frame, found bool) {
	for at := nextBlock(place(start, from)); at+spareHeaderBytes < len(content); at += blockBytes {
		offset := order.Uint64(content[at:])
		if data, ok := decodeFrame(^offset, content[at+spareHeaderBytes:]); ok && offset >= from {
			return Frame{data, offset, offset + Size(len(data))}, true
		}
	}
	return Frame{}, false
}

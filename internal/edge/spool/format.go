package spool

import (
	"encoding/binary"

	"github.com/tessel-freight/tessel/internal/core/chain"
)

const (
	suffix = ".spool"
	magic  = "TSPL"
	// A header counts only if no frame is sound, so another format must change the frames' checksums too.
	format = 1

	// A segment starts with the magic and the format.
	segmentHeaderBytes = 8
	// A frame starts with the length and checksum of its data, and a checksum of
	// those and its offset, so that it is valid nowhere else.
	frameHeaderBytes = 12
)

var order = binary.LittleEndian

func segmentHeader() []byte { return order.AppendUint32([]byte(magic), format) }

// Size is how much of the spool a frame with so much data takes.
func Size(dataBytes int) uint64 { return uint64(frameHeaderBytes + dataBytes) }

func headerChecksum(offset uint64, header []byte) uint32 {
	var salted [16]byte
	order.PutUint64(salted[:], offset)
	copy(salted[8:], header[:8])
	return chain.Checksum(salted[:])
}

// place is where an offset lies in the file of a segment.
func place(start, offset uint64) int { return int(segmentHeaderBytes + offset - start) }

func appendFrame(out []byte, offset uint64, data []byte) []byte {
	at := len(out)
	out = order.AppendUint32(out, uint32(len(data)))
	out = order.AppendUint32(out, chain.Checksum(data))
	out = order.AppendUint32(out, headerChecksum(offset, out[at:]))
	return append(out, data...)
}

// frameSize reads the header at the start of b, if it is sound.
func frameSize(offset uint64, b []byte) (size uint64, ok bool) {
	if len(b) < frameHeaderBytes || order.Uint32(b[8:]) != headerChecksum(offset, b) {
		return 0, false
	}
	return Size(int(order.Uint32(b))), true
}

// decodeFrame returns the data of the frame at the start of b, if that is whole and sound.
func decodeFrame(offset uint64, b []byte) (data []byte, ok bool) {
	size, ok := frameSize(offset, b)
	if !ok || size > uint64(len(b)) || chain.Checksum(b[frameHeaderBytes:size]) != order.Uint32(b[4:]) {
		return nil, false
	}
	return b[frameHeaderBytes:size:size], true
}

// decodeFrames returns the whole, sound frames at the start of b.
func decodeFrames(offset uint64, b []byte) (frames []Frame) {
	for {
		data, ok := decodeFrame(offset, b)
		if !ok {
			return frames
		}
		size := Size(len(data))
		frames = append(frames, Frame{data, offset, offset + size})
		offset, b = offset+size, b[size:]
	}
}

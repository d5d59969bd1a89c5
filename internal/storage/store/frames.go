package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/limits"
)

// A copy of a shard is a run of frames: length, checksum, payload. Each checksum
// goes on from the last, so a frame cannot be lost, repeated or moved unseen.
// An empty frame ends the copy.
const (
	frameHeaderBytes = 8
	// A frame ends with the record that takes it past frameBytes.
	frameBytes    = 256 << 10
	maxFrameBytes = 2 * limits.SnapshotBytes
)

var errDamagedCopy = errors.New("the copy is damaged")

func extendChecksum(sum uint32, length, payload []byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	return crc32.Update(crc32.Update(sum, table, length), table, payload)
}

type frameWriter struct {
	to      io.Writer
	payload []byte
	sum     uint32
	err     error
}

// record adds fields, each after its length, and reports whether writing can go on.
func (w *frameWriter) record(kind byte, fields ...[]byte) bool {
	w.payload = append(w.payload, kind)
	for _, field := range fields {
		w.payload = append(binary.AppendUvarint(w.payload, uint64(len(field))), field...)
	}
	if len(w.payload) >= frameBytes {
		w.emit()
	}
	return w.err == nil
}

func (w *frameWriter) emit() {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(w.payload)))
	w.sum = extendChecksum(w.sum, header, w.payload)
	for _, part := range [][]byte{binary.BigEndian.AppendUint32(header, w.sum), w.payload} {
		if w.err == nil && len(part) > 0 {
			_, w.err = w.to.Write(part)
		}
	}
	w.payload = w.payload[:0]
}

func (w *frameWriter) finish() error {
	if len(w.payload) > 0 {
		w.emit()
	}
	w.emit()
	return w.err
}

type frameReader struct {
	from    io.Reader
	payload []byte
	sum     uint32
}

// next returns a payload that is good until the next call, and empty at the end.
func (r *frameReader) next() ([]byte, error) {
	var header [frameHeaderBytes]byte
	if err := r.fill(header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > maxFrameBytes {
		return nil, fmt.Errorf("%w: a frame claims %d bytes", errDamagedCopy, size)
	}
	r.payload = slices.Grow(r.payload[:0], int(size))[:size]
	if err := r.fill(r.payload); err != nil {
		return nil, err
	}
	if r.sum = extendChecksum(r.sum, header[:4], r.payload); r.sum != binary.BigEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: a checksum is wrong", errDamagedCopy)
	}
	return r.payload, nil
}

func (r *frameReader) fill(buffer []byte) error {
	_, err := io.ReadFull(r.from, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// cutFields reads a record's fields into fields, and returns what follows them.
func cutFields(payload []byte, fields [][]byte) ([]byte, error) {
	for i := range fields {
		size, n := binary.Uvarint(payload)
		if n <= 0 || size > uint64(len(payload)-n) {
			return nil, fmt.Errorf("%w: a record is cut short", errDamagedCopy)
		}
		fields[i], payload = payload[n:n+int(size)], payload[n+int(size):]
	}
	return payload, nil
}

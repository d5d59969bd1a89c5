// Package backup takes, checks and restores backups of a site. A backup is one
// stream: a manifest, and then a copy of each shard, all from one consistent cut.
package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/pb"
)

// A backup is the magic, the format (4 bytes) and then sections: the manifest, and
// one for each shard. A section is a run of frames that ends with an empty one. A frame
// is a length (4), a payload, and the XXH64 (8) of all before it but earlier checksums.
const (
	magic = "tessel backup\n"
	// format is 2 since the copies may hold rows that the first release would misread. The layout is the same.
	format     = 2
	frameBytes = 256 << 10
)

// Why a stream cannot be used as a backup.
var (
	ErrNotBackup = errors.New("this is not a Tessel backup")
	ErrFormat    = errors.New("the backup has an unknown format")
	ErrCutShort  = errors.New("the backup is cut short")
	ErrDamaged   = errors.New("the backup is damaged")
	ErrForeign   = errors.New("the backup is of another site")
)

type frameWriter struct {
	to    io.Writer
	sum   *xxhash.Digest
	frame []byte
}

func newFrameWriter(to io.Writer) *frameWriter { return &frameWriter{to: to, sum: xxhash.New()} }

func (w *frameWriter) begin(manifest *pb.Manifest) error {
	if _, err := io.MultiWriter(w.sum, w.to).Write(binary.BigEndian.AppendUint32([]byte(magic), format)); err != nil {
		return err
	}
	return w.section(bytes.NewReader(pb.Encode(manifest)))
}

// Write writes frames of a section.
func (w *frameWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		size := min(len(data)-written, frameBytes)
		err = w.emit(data[written : written+size])
		written += size
	}
	return written, err
}

func (w *frameWriter) emit(payload []byte) error {
	w.frame = append(binary.BigEndian.AppendUint32(w.frame[:0], uint32(len(payload))), payload...)
	_, _ = w.sum.Write(w.frame)
	w.frame = binary.BigEndian.AppendUint64(w.frame, w.sum.Sum64())
	_, err := w.to.Write(w.frame)
	return err
}

// section ends the section only if all of it could be read.
func (w *frameWriter) section(from io.Reader) error {
	full := bufio.NewWriterSize(w, frameBytes)
	if _, err := full.ReadFrom(from); err != nil {
		return err
	}
	if err := full.Flush(); err != nil {
		return err
	}
	return w.emit(nil)
}

// frameReader reads one section after another, and gives io.EOF at the end of each.
type frameReader struct {
	from        io.Reader
	sum         *xxhash.Digest
	offset      uint64
	frame, rest []byte
	// err is io.EOF until nextSection, and any other error for good.
	err error
}

func newFrameReader(from io.Reader) *frameReader {
	return &frameReader{from: from, sum: xxhash.New(), frame: make([]byte, frameBytes+8)}
}

func (r *frameReader) fill(buffer []byte) error {
	n, err := io.ReadFull(r.from, buffer)
	if r.offset += uint64(n); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends after %d bytes", ErrCutShort, r.offset)
	}
	return err
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		r.err = r.nextFrame()
	}
	n := copy(buffer, r.rest)
	r.rest = r.rest[n:]
	return n, r.err
}

func (r *frameReader) nextFrame() error {
	var length [4]byte
	start := r.offset
	if err := r.fill(length[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > frameBytes {
		return fmt.Errorf("%w: the frame at byte %d claims %d bytes", ErrDamaged, start, size)
	}
	if err := r.fill(r.frame[:size+8]); err != nil {
		return err
	}
	_, _ = r.sum.Write(length[:])
	_, _ = r.sum.Write(r.frame[:size])
	if r.sum.Sum64() != binary.BigEndian.Uint64(r.frame[size:]) {
		return fmt.Errorf("%w: the frame at byte %d fails its checksum", ErrDamaged, start)
	}
	if r.rest = r.frame[:size]; size == 0 {
		return io.EOF
	}
	return nil
}

// nextSection passes over what is left of a section.
func (r *frameReader) nextSection() error {
	if _, err := io.Copy(io.Discard, r); err != nil {
		return err
	}
	r.err = nil
	return nil
}

func (r *frameReader) begin() (*pb.Manifest, error) {
	header := make([]byte, len(magic)+4)
	err := r.fill(header)
	if seen := min(int(r.offset), len(magic)); string(header[:seen]) != magic[:seen] {
		return nil, ErrNotBackup
	}
	if err != nil {
		return nil, err
	}
	if found := binary.BigEndian.Uint32(header[len(magic):]); found == 0 || found > format {
		return nil, fmt.Errorf("%w: it has format %d, and this version reads formats 1 to %d", ErrFormat, found, format)
	}
	_, _ = r.sum.Write(header)
	encoded, err := io.ReadAll(io.LimitReader(r, frameBytes))
	if err != nil {
		return nil, err
	}
	manifest := new(pb.Manifest)
	if manifest.UnmarshalVT(encoded) != nil || len(manifest.Copies) == 0 || manifest.Taken.CheckValid() != nil {
		return nil, fmt.Errorf("%w: its manifest cannot be read", ErrDamaged)
	}
	return manifest, r.nextSection()
}

// end follows the last section.
func (r *frameReader) end() error {
	switch n, err := io.ReadFull(r.from, r.frame[:1]); {
	case n > 0:
		return fmt.Errorf("%w: something follows its end at byte %d", ErrDamaged, r.offset)
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

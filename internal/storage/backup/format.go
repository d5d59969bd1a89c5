// Package backup takes, checks and restores backups of a site. A backup is one
// stream: a copy of each shard's live state, and its log from there up to a cut at which
// all shards agree. In a file the sealed segments follow. An archive has those already.
package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// A backup is the magic, the format (4 bytes) and then sections: the manifest, and
// records. A section is a run of frames that ends with an empty one. A frame
// is a length (4), a payload, and the XXH64 (8) of all before it but earlier checksums.
const (
	magic = "tessel backup\n"
	// Before format 3, each section after the manifest was a whole shard.
	format     = 3
	frameBytes = 256 << 10
	// mostMessageBytes is above the largest entry of a log.
	mostMessageBytes = 2 * multiraft.MaxProposal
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
	return w.send(pb.Encode(manifest))
}

// send writes a message as a section.
func (w *frameWriter) send(encoded []byte) error {
	if _, err := w.Write(encoded); err != nil {
		return err
	}
	return w.emit(nil)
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
	manifest := new(pb.Manifest)
	if err := r.receive(manifest); err != nil {
		return nil, err
	}
	manifest.Shards = cmp.Or(uint32(len(manifest.Copies)), manifest.Shards)
	if manifest.Shards == 0 || manifest.Shards > limits.Shards || manifest.Taken.CheckValid() != nil {
		return nil, fmt.Errorf("%w: its manifest cannot be read", ErrDamaged)
	}
	return manifest, nil
}

// receive reads a section that is a message, which may point into memory of its own.
func (r *frameReader) receive(message interface{ UnmarshalVTUnsafe([]byte) error }) error {
	var encoded bytes.Buffer
	start := r.offset
	if _, err := encoded.ReadFrom(io.LimitReader(r, mostMessageBytes)); err != nil {
		return err
	}
	if r.err == nil || message.UnmarshalVTUnsafe(encoded.Bytes()) != nil {
		return fmt.Errorf("%w: the section at byte %d cannot be read", ErrDamaged, start)
	}
	return r.nextSection()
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

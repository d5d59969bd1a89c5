package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

// Version is the format of parts and of the manifest.
const Version = 1

const (
	magic = "tessel-record"
	// A block starts with the length of its items, their checksum, and a checksum
	// of those two, so that a damaged length cannot pass for a torn end.
	blockHeader   = 12
	blockBytes    = 64 << 10
	maxBlockBytes = 256 << 20
)

func checksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }

// Writer appends to one part. It is safe for concurrent use, but a busy
// goroutine is better off with a part of its own.
type Writer struct {
	mu    sync.Mutex
	file  io.WriteCloser
	eager bool
	block coder
	err   error
}

var errClosed = errors.New("the part of the record is closed")

// Write adds an item, and keeps no reference to it. It reports whether the part
// still takes items; Close gives the reason if not.
func (w *Writer) Write(item Item) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return false
	}
	at := len(w.block.data)
	w.block.data = append(w.block.data, 0)
	k := item.fields(&w.block)
	w.block.data[at] = byte(k)
	if w.eager || len(w.block.data) >= blockBytes {
		w.flush()
	}
	return w.err == nil
}

// Tear ends the part as a kill of its writer would, unless it is closed.
func (w *Writer) Tear() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !errors.Is(w.err, errClosed) {
		w.file.Close()
		w.err = errClosed
	}
}

func (w *Writer) flush() {
	data := w.block.data
	w.block = coder{data: data[:blockHeader]}
	if len(data)-blockHeader > maxBlockBytes {
		w.err = fmt.Errorf("an item of the record has over %d bytes", maxBlockBytes)
	}
	if w.err != nil {
		return
	}
	binary.LittleEndian.PutUint32(data, uint32(len(data)-blockHeader))
	binary.LittleEndian.PutUint32(data[4:], checksum(data[blockHeader:]))
	binary.LittleEndian.PutUint32(data[8:], checksum(data[:8]))
	_, w.err = w.file.Write(data)
}

// Close marks the part as whole, and returns the first error of any Write.
// Later writes are dropped.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if errors.Is(w.err, errClosed) {
		return nil
	}
	if len(w.block.data) > blockHeader {
		w.flush()
	}
	w.flush()
	err := errors.Join(w.err, w.file.Close())
	w.err = errClosed
	return err
}

// Scan visits a part's items in order, and says whether it was torn. An item
// and its slices are valid only during the visit; its strings last.
func (r *Record) Scan(part Part, visit func(Item) error) (torn bool, err error) {
	file, err := r.files.open(part.file())
	if err != nil {
		return false, err
	}
	defer file.Close()
	err = scan(bufio.NewReader(file), visit)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", part.file(), err)
	}
	return false, nil
}

var errDamaged = errors.New("this part of the record is damaged")

func scan(in io.Reader, visit func(Item) error) error {
	header := make([]byte, len(magic)+1)
	if _, err := io.ReadFull(in, header); err != nil {
		return err
	}
	if string(header[:len(magic)]) != magic {
		return errors.New("this is not a part of a record")
	}
	if err := checkVersion(int(header[len(magic)])); err != nil {
		return err
	}
	items := blanks()
	var block []byte
	for c := new(coder); ; {
		var err error
		if block, err = readBlock(in, block); err != nil || len(block) == 0 {
			return err
		}
		for *c = (coder{data: block, reading: true}); len(c.data) > 0; {
			var k kind
			if number(c, &k); int(k) >= len(items) {
				return errDamaged
			}
			if items[k].fields(c); c.bad {
				return errDamaged
			}
			if err := visit(items[k]); err != nil {
				return err
			}
		}
	}
}

func readBlock(in io.Reader, buffer []byte) ([]byte, error) {
	header := slices.Grow(buffer[:0], blockHeader)[:blockHeader]
	if _, err := io.ReadFull(in, header); err != nil {
		return nil, err
	}
	length, sum := int(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:])
	if checksum(header[:8]) != binary.LittleEndian.Uint32(header[8:]) || length > maxBlockBytes {
		return nil, errDamaged
	}
	block := slices.Grow(header[:0], length)[:length]
	if _, err := io.ReadFull(in, block); err != nil {
		return nil, err
	}
	if checksum(block) != sum {
		return nil, errDamaged
	}
	return block, nil
}

func checkVersion(version int) error {
	if version != Version {
		return fmt.Errorf("the record has format version %d, and this program reads version %d", version, Version)
	}
	return nil
}

package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A segment is a header and then batches; a batch is a header and then
// records. Numbers are little-endian, and checksums are CRC-32C.
//
//	segment header: magic[8] version:u32 salt[8] checksum:u32
//	batch header:   salt[8] position:u64 length:u32 bodyChecksum:u32 checksum:u32
//	record:         length:u32 checksum:u32 data
//
// The salt is drawn anew whenever a file becomes a segment. So neither what a
// recycled file held before, nor the data in a record, can pass for a batch.
const (
	magic = "TESSELWL"
	// From version 2 on, a segment has the file of reach.go beside it. The layout is the same.
	version = 2

	saltSize          = 8
	segmentHeaderSize = 24
	batchHeaderSize   = 28
	recordHeaderSize  = 8
)

type salt [saltSize]byte

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// intact reports whether a header ends in the checksum of the rest.
func intact(header []byte) bool {
	n := len(header) - 4
	return order.Uint32(header[n:]) == checksum(header[:n])
}

func segmentHeader(s salt) []byte {
	header := append(order.AppendUint32([]byte(magic), version), s[:]...)
	return order.AppendUint32(header, checksum(header))
}

func parseSegmentHeader(file []byte) (_ salt, found uint32, _ error) {
	if len(file) < segmentHeaderSize || string(file[:len(magic)]) != magic || !intact(file[:segmentHeaderSize]) {
		return salt{}, 0, fmt.Errorf("%w: bad segment header", ErrDamaged)
	}
	if found = order.Uint32(file[8:]); found < 1 || found > version {
		return salt{}, 0, fmt.Errorf("%w: found %d, this build reads 1 to %d", ErrVersion, found, version)
	}
	return salt(file[12:20]), found, nil
}

type batchHeader struct {
	position Position
	// length includes the header.
	length       int
	bodyChecksum uint32
}

// putBatchHeader fills in the space left at the start of a batch.
func putBatchHeader(batch []byte, s salt, at Position) {
	copy(batch, s[:])
	order.PutUint64(batch[8:], uint64(at))
	order.PutUint32(batch[16:], uint32(len(batch)))
	order.PutUint32(batch[20:], checksum(batch[batchHeaderSize:]))
	order.PutUint32(batch[24:], checksum(batch[:24]))
}

func parseBatchHeader(data []byte, s salt) (batchHeader, bool) {
	if len(data) < batchHeaderSize || salt(data[:saltSize]) != s || !intact(data[:batchHeaderSize]) {
		return batchHeader{}, false
	}
	header := batchHeader{Position(order.Uint64(data[8:])), int(order.Uint32(data[16:])), order.Uint32(data[20:])}
	return header, header.length >= batchHeaderSize
}

// whole reports whether data, which starts with this header, holds all of its batch.
func (h batchHeader) whole(data []byte) bool {
	return h.length <= len(data) && checksum(data[batchHeaderSize:h.length]) == h.bodyChecksum
}

func appendRecord(batch []byte, parts [][]byte) []byte {
	start, end := len(batch), len(batch)+recordHeaderSize
	for _, part := range parts {
		end += len(part)
	}
	// Go grows a large slice by a quarter, which would copy a large batch five times over.
	if end > cap(batch) {
		batch = append(make([]byte, 0, max(end, 2*cap(batch))), batch...)
	}
	batch = batch[:start+recordHeaderSize]
	for _, part := range parts {
		batch = append(batch, part...)
	}
	data := batch[start+recordHeaderSize:]
	order.PutUint32(batch[start:], uint32(len(data)))
	order.PutUint32(batch[start+4:], checksum(data))
	return batch
}

// parseRecord returns the data of the record that raw starts with.
func parseRecord(raw []byte) ([]byte, error) {
	if len(raw) >= recordHeaderSize {
		rest, length := raw[recordHeaderSize:], int64(order.Uint32(raw))
		if length <= int64(len(rest)) && checksum(rest[:length]) == order.Uint32(raw[4:]) {
			return rest[:length:length], nil
		}
	}
	return nil, fmt.Errorf("%w: bad record", ErrDamaged)
}

package shard

import (
	"encoding/binary"
	"math/bits"
)

// A row is stored behind a checksum of its key and value, which goes with it through every cache, merge and copy.
// Only rowReader sees it, so no running checksum, digest or sealed file depends on it.
//
// Rows of earlier formats have none. They are numbers, whose length is even, or else text or a message, and neither of those
// can begin with a byte from paddedSum up. So a row with a sum begins with such a byte, and is padded to an odd length.
const (
	paddedSum, plainSum = 0xfe, 0xff
	summedPrefixBytes   = 1 + 4
)

// sum is a row's checksum. No text has its first byte, so none can imitate it.
func (h rowHashes) sum() uint32 { return uint32(mix(h.key, h.value)) | 0xf8<<24 }

func rowSum(key, value []byte) uint32 { return hashed(key, value).sum() }

func appendSummed(row []byte, hashes rowHashes, value []byte) []byte {
	row = binary.BigEndian.AppendUint32(append(row, plainSum), hashes.sum())
	if len(value)%2 == 1 {
		row[len(row)-summedPrefixBytes] = paddedSum
		row = append(row, 0)
	}
	return append(row, value...)
}

// valueOf takes a row as it is stored.
func valueOf(key, row []byte) (value []byte, sound bool) {
	switch {
	case len(row) == 8 && table(key[0]) == rulesTable:
		sum := binary.BigEndian.Uint32(row)
		return append(make([]byte, 4, 8), row[4:]...), sum == 0 || sum == rowSum(key, row[4:])
	case len(row)%2 == 0:
		return row, true
	case row[0] >= paddedSum:
		return summedFrom(summedPrefixBytes+int(plainSum-row[0]), key, row)
	case bits.OnesCount8(row[0]|1) == 7: // The first byte itself may have changed.
		_, summed := summedFrom(summedPrefixBytes+int(^row[0]&1), key, row)
		return row, !summed
	}
	return row, true
}

func summedFrom(start int, key, row []byte) (value []byte, matches bool) {
	if len(row) < start || start > summedPrefixBytes && row[summedPrefixBytes] != 0 {
		return nil, false
	}
	return row[start:], binary.BigEndian.Uint32(row[1:]) == rowSum(key, row[start:])
}

func checkedValue(key, row []byte) []byte {
	value, sound := valueOf(key, row)
	if !sound {
		damaged("row %q has changed since it was written", string(key))
	}
	return value
}

// stored returns a value as the tables have it, with a sum once the shard has those. That is good until the next.
func (w *rowWriter) stored(hashes rowHashes, key, value []byte) (row []byte) {
	switch row = w.value[:0]; {
	case !rowsHaveSums.isIn(*w.rules), table(key[0]) == snapshotTable: // A snapshot has its own, and a damaged one is passed over.
		row = append(row, value...)
	case table(key[0]) == rulesTable: // An earlier release reads the number's low half, to say why it cannot go on.
		row = append(binary.BigEndian.AppendUint32(row, rowSum(key, value[4:])), value[4:]...)
	default:
		row = appendSummed(row, hashes, value)
	}
	if len(row) <= 2*scratchBytes {
		w.value = row
	}
	return row
}

package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A batch that was flushed and then damaged can leave the same bytes as one that a power cut tore. Recording its end
// afterwards tells them apart, but costs a second flush. So a small batch is instead written twice at once: to its segment,
// and to one of two slots in the file of reach.go, in turn. It counts when both are flushed.
//
// Each sector of a slot has its own checksum, and a disk writes a sector whole or not at all. So a power cut leaves sound sectors,
// old and new, and only damage leaves unsound ones. An old sector where a batch's copy would be proves that the batch never counted.
//
//	sector: position:u64 length:u32 part[496] checksum:u32
//	copy, which the parts make up: offset in the segment:u64 batch
//
// The position is the batch's, and the length the copy's. A blank sector has no length, and a position up to which the log is flushed.
// A slot begins blank, and its first block is blanked after a batch that is too large for it.
const (
	sectorSize   = 512
	sectorHeader = 12
	partSize     = sectorSize - sectorHeader - 4
	// A copy fills whole blocks, since a direct write would pad it with zeros.
	blockSectors = 8
	blockSize    = blockSectors * sectorSize
	slots        = 2
	// slotSize bounds a copy. Past it a second flush costs about as much time, and far fewer bytes.
	slotSize   = 128 << 10
	offsetSize = 8
	// maxCopied is the longest batch that fits a slot.
	maxCopied = slotSize/sectorSize*partSize - offsetSize
)

// sectorsOf is how many sectors are written for a copy of some length.
func sectorsOf(length int) int {
	const perBlock = blockSectors * partSize
	return max(1, (length+perBlock-1)/perBlock) * blockSectors
}

// fillSlot overwrites whole sectors with a copy, which is the head and then the batch.
func fillSlot(sectors []byte, at Position, head, batch []byte) {
	length := len(head) + len(batch)
	for sector := range slices.Chunk(sectors, sectorSize) {
		order.PutUint64(sector, uint64(at))
		order.PutUint32(sector[8:], uint32(length))
		part := sector[sectorHeader:][:partSize]
		part, head = part[copy(part, head):], nil
		n := copy(part, batch)
		clear(part[n:])
		batch = batch[n:]
		order.PutUint32(sector[sectorSize-4:], checksum(sector[:sectorSize-4]))
	}
}

// slot is what was found in one.
type slot []byte

// stamp says which write a sector is from.
type stamp struct {
	at     Position
	length int
}

// sound yields the number and stamp of each sector that is not damaged.
func (s slot) sound(yield func(int, stamp) bool) {
	for i := range len(s) / sectorSize {
		sector := s[i*sectorSize:][:sectorSize]
		if intact(sector) && !yield(i, stamp{Position(order.Uint64(sector)), int(order.Uint32(sector[8:]))}) {
			return
		}
	}
}

// batchCopy is a batch, and its place in the segment that has its salt.
type batchCopy struct {
	offset uint64
	batch  []byte
}

// whole returns the slot's last copy, if none of it is missing.
func (s slot) whole() (batchCopy, bool) {
	var first stamp
	var data []byte
	for i, found := range s.sound {
		if i == 0 {
			first = found
		}
		if found != first || len(data) != i*partSize || first.length < offsetSize+batchHeaderSize {
			break
		}
		if data = append(data, s[i*sectorSize+sectorHeader:][:partSize]...); len(data) >= first.length {
			return batchCopy{order.Uint64(data), data[offsetSize:first.length]}, true
		}
	}
	return batchCopy{}, false
}

// checkEnd fails unless the slot proves that it was given no batch at or after the log's end that counted.
func (s slot) checkEnd(end Position) error {
	begun := func(found stamp) bool { return found.at == end && found.length > 0 }
	covered := blockSectors
	for _, found := range s.sound {
		if found.at > end {
			return flushedFurther(end, found.at)
		} else if begun(found) {
			covered = sectorsOf(found.length)
		}
	}
	for i, found := range s.sound {
		if i < covered && !begun(found) {
			return nil
		}
	}
	return fmt.Errorf("%w: it ends at position %d, and a batch there may have been flushed", ErrDamaged, end)
}

// mend puts the copy into a segment's contents, if it belongs there and they differ from it.
func (c batchCopy) mend(data []byte, s salt) (_ []byte, mended bool) {
	if salt(c.batch) != s || c.offset < segmentHeaderSize || c.offset > uint64(len(data)) || bytes.HasPrefix(data[c.offset:], c.batch) {
		return data, false
	}
	return append(data, c.batch[copy(data[c.offset:], c.batch):]...), true
}

// copier writes the copies, on a goroutine of its own so that they overlap the batches.
type copier struct {
	file    vfs.File
	jobs    chan copyJob
	results chan error
	// The rest belongs to whichever goroutine has the write under way.
	turn    int64
	sectors []byte
	// wipes has the next write blank the rest of its slot.
	wipes bool
}

type copyJob struct {
	batch
	offset int64
}

func newCopier(file vfs.File) *copier {
	c := &copier{file: file, jobs: make(chan copyJob), results: make(chan error), sectors: make([]byte, slotSize)}
	go func() {
		for job := range c.jobs {
			c.results <- c.write(job)
		}
	}()
	return c
}

// writeBoth flushes a batch to its place in a segment, and to the next slot.
func (c *copier) writeBoth(segment vfs.File, b batch, offset int64) error {
	c.jobs <- copyJob{b, offset}
	return errors.Join(writeFlushed(segment, b.data, offset), <-c.results)
}

func (c *copier) write(job copyJob) error {
	var head [offsetSize]byte
	order.PutUint64(head[:], uint64(job.offset))
	return c.fillNext(job.at, head[:], job.data)
}

func (c *copier) fillNext(at Position, head, batch []byte) error {
	sectors := c.sectors[:sectorsOf(len(head)+len(batch))*sectorSize]
	fillSlot(sectors, at, head, batch)
	if c.wipes {
		fillSlot(c.sectors[len(sectors):], at, nil, nil)
		sectors = c.sectors
	}
	c.turn = (c.turn + 1) % slots
	return writeFlushed(c.file, sectors, slotsOffset+c.turn*slotSize)
}

func (c *copier) close() error {
	close(c.jobs)
	return c.file.Close()
}

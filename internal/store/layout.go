package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// format versions everything in the database, the state machine's rows included.
const format = 1

// The first byte of a key.
const (
	identitySpace = 0
	shardSpace    = 1
)

// What follows a shard's id. Its state is in one of two slots, so that an import
// can fill the other and then switch over in one write.
const (
	markTag    = 0
	firstSlot  = 1
	secondSlot = 2
)

// What follows a slot.
const (
	journalArea = 'j'
	rowArea     = 'r'
)

func shardKey(dst []byte, id uint32, tag byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, shardSpace), id), tag)
}

func markKey(id uint32) []byte { return shardKey(nil, id, markTag) }

// slot is the range of keys that holds one copy of one shard.
type slot struct {
	shard  uint32
	number byte
}

const areaPrefixBytes = 7

func (s slot) start() []byte                  { return shardKey(nil, s.shard, s.number) }
func (s slot) end() []byte                    { return shardKey(nil, s.shard, s.number+1) }
func (s slot) area(dst []byte, a byte) []byte { return append(shardKey(dst, s.shard, s.number), a) }
func (s slot) other() slot                    { return slot{s.shard, firstSlot + secondSlot - s.number} }

// Mark is the last entry of a shard's log that its state includes.
type Mark struct {
	Index, Term uint64
	// Members is the shard's membership as of that entry. The store does not read it.
	Members []byte
}

const markHeaderBytes = 17

func encodeMark(live slot, mark Mark) []byte {
	value := append(make([]byte, 0, markHeaderBytes+len(mark.Members)), live.number)
	value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, mark.Index), mark.Term)
	return append(value, mark.Members...)
}

// readMark returns a shard's mark and the slot that it goes with. With
// flushedOnly, it sees what would be left after a crash.
func readMark(db *pebble.DB, id uint32, flushedOnly bool) (live slot, mark Mark, err error) {
	live = slot{id, firstSlot}
	bounds := &pebble.IterOptions{LowerBound: markKey(id), UpperBound: live.start(), OnlyReadGuaranteedDurable: flushedOnly}
	sound := true
	err = scan(db, bounds, func(_, value []byte) bool {
		if sound = len(value) >= markHeaderBytes && (value[0] == firstSlot || value[0] == secondSlot); sound {
			live.number, mark.Index, mark.Term = value[0], binary.BigEndian.Uint64(value[1:]), binary.BigEndian.Uint64(value[9:])
			mark.Members = append([]byte(nil), value[markHeaderBytes:]...)
		}
		return false
	})
	if !sound {
		err = fmt.Errorf("the mark of shard %d is damaged", id)
	}
	return live, mark, err
}

// checkIdentity refuses a database that another version or site wrote, and labels a new one.
func (s *Store) checkIdentity() error {
	key := []byte{identitySpace}
	var first, identity []byte
	if err := scan(s.db, nil, func(key, value []byte) bool {
		first, identity = bytes.Clone(key), bytes.Clone(value)
		return false
	}); err != nil {
		return err
	}
	switch {
	case first == nil:
		// Writes reach the disk in order, so nothing outlives a crash without this.
		return s.db.Set(key, append(binary.BigEndian.AppendUint32(nil, format), s.config.Site...), pebble.NoSync)
	case !bytes.Equal(first, key) || len(identity) < 4:
		return errors.New("the database is not a Tessel store")
	case binary.BigEndian.Uint32(identity) != format:
		return fmt.Errorf("the store has format %d, and this version reads only format %d", binary.BigEndian.Uint32(identity), format)
	case string(identity[4:]) != s.config.Site:
		return fmt.Errorf("the store belongs to site %q, not %q", identity[4:], s.config.Site)
	}
	return nil
}

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Import replaces the shard with a copy that Export made at mark, and flushes.
// Until the copy is whole the shard stays as it was, even across a crash.
func (s *Shard) Import(mark Mark, from io.Reader) error {
	if !s.importing.CompareAndSwap(false, true) {
		return fmt.Errorf("store: shard %d is importing a copy already", s.id)
	}
	defer s.importing.Store(false)
	if err := s.fillSpare(mark, &frameReader{from: from}); err != nil {
		cleared := s.write(func() error { return clearSlot(s.store.db, s.slot.other()) })
		return errors.Join(fmt.Errorf("store: import shard %d: %w", s.id, err), cleared)
	}
	if err := s.write(func() error { return s.switchSlots(mark) }); err != nil {
		return err
	}
	return s.Flush()
}

// fillSpare holds no lock while it waits for the sender.
func (s *Shard) fillSpare(mark Mark, frames *frameReader) error {
	title, err := frames.next()
	if err != nil {
		return err
	}
	if want := copyTitle(s.id, mark); !bytes.Equal(title, want) {
		return fmt.Errorf("the copy is of %.100q, not of %q", title, want)
	}
	for {
		payload, err := frames.next()
		if err != nil || len(payload) == 0 {
			return err
		}
		if err := s.importFrame(payload); err != nil {
			return err
		}
	}
}

func (s *Shard) importFrame(payload []byte) error {
	// A bad copy is the sender's fault, and must not fail the store.
	var bad error
	err := s.write(func() error {
		t := batchTables(s.store.db, s.slot.other())
		defer t.close()
		for len(payload) > 0 && bad == nil {
			payload, bad = importRecord(t, payload)
		}
		return t.commit()
	})
	return errors.Join(err, bad)
}

func importRecord(t tables, payload []byte) (rest []byte, err error) {
	var f [4][]byte
	switch payload[0] {
	case rowRecord:
		if rest, err = cutFields(payload[1:], f[:2]); err != nil {
			return nil, err
		}
		return rest, t.Put(f[0], f[1])
	case linkRecord:
		if rest, err = cutFields(payload[1:], f[:]); err != nil {
			return nil, err
		}
		if len(f[1]) == positionBytes && len(f[2]) == hashBytes {
			return rest, t.Append(string(f[0]), shard.Link{Position: binary.BigEndian.Uint64(f[1]), Hash: chain.Hash(f[2]), Entry: f[3]})
		}
	}
	return nil, fmt.Errorf("%w: a record is of no known kind", errDamagedCopy)
}

// switchSlots makes the spare slot live and deletes the other, in one write.
// Writes reach the disk in order, so if this one does, so has the whole copy.
func (s *Shard) switchSlots(mark Mark) error {
	spare := s.slot.other()
	machine, err := openMachine(s.store.db, spare)
	if err != nil {
		return err
	}
	t := batchTables(s.store.db, spare)
	defer t.close()
	if err := t.batch.DeleteRange(s.slot.start(), s.slot.end(), nil); err != nil {
		return err
	}
	s.switching.Lock()
	defer s.switching.Unlock()
	if err := commitAt(t, mark); err != nil {
		return err
	}
	s.slot, s.machine = spare, machine
	s.publish(mark)
	return nil
}

package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/indexdelta"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Import replaces the shard with a copy that Export made at mark, durably.
// Until the copy is whole the shard stays as it was, even across a crash.
func (s *Shard) Import(mark Mark, from io.Reader) error {
	if !s.importing.CompareAndSwap(false, true) {
		return fmt.Errorf("store: shard %d is importing a copy already", s.id)
	}
	defer s.importing.Store(false)
	in := &intake{Shard: s, next: s.store.newEdition(), draft: s.store.newDraft()}
	in.draft.compressed = true
	slips := s.slipEntryLog(in.next)
	in.slips = slips.Extend(0)
	in.begin(front{})
	refused := in.receive(mark, &frameReader{from: from})
	failed := errors.Join(in.entryLog.Close(), in.slips.Close(), slips.Release())
	if refused == nil && failed == nil {
		refused = errors.Join(in.secureEntryLog(mark), in.secureKeys())
	}
	if refused == nil && failed == nil {
		in.next.mark, in.next.entryLog.end, in.next.slips.end = mark, in.entryLog.End(), in.slips.End()
		return in.install(in.next, in.nextEntryLog)
	}
	// A bad copy is the sender's fault, and must not fail the store.
	if failed = errors.Join(failed, in.abandon(in.next, in.nextEntryLog)); failed != nil {
		return s.fail(failed)
	}
	return fmt.Errorf("store: import shard %d: %w", s.id, refused)
}

// Importing says that a copy is on its way in.
func (s *Shard) Importing() bool { return s.importing.Load() }

// intake writes a copy beside the shard, as new entry logs and a draft.
type intake struct {
	*Shard
	next            checkpoint
	nextEntryLog    *entrylog.EntryLog
	entryLog, slips *entrylog.Writer
	// slip is the part of one that has come so far, after slipCount whole ones.
	slip      indexdelta.Records
	slipCount int
	// key is the last that draft was given.
	draft *draft
	key   []byte
	// replacing has the copy's segments that may hold entries which this replica has only on its entry log or in its log.
	replacing []*pb.Segment
	// keyFiles has its files of keys that were sealed since, unless this replica is empty.
	keyFiles []segment.Info
}

// begin starts the entry log where the sender's does, since the index has offsets on it.
func (in *intake) begin(sender front) {
	in.next.front = sender
	in.next.front.Base = sender.Start
	in.nextEntryLog = in.store.entryLogs.Open(entrylog.ID{Shard: in.id, Edition: in.next.entryLog.edition}, in.next.front.Front)
	in.entryLog = in.nextEntryLog.Extend(sender.Start)
}

func (in *intake) abandon(saved checkpoint, t *entrylog.EntryLog) error {
	return errors.Join(in.draft.abandon(), t.Delete(), in.slipEntryLog(saved).Delete())
}

// receive holds no lock while it waits for the sender.
func (in *intake) receive(mark Mark, frames *frameReader) error {
	title, err := frames.next()
	if err != nil {
		return err
	}
	if want := copyTitle(format, in.id, mark); !bytes.Equal(title, want) && !bytes.Equal(title, copyTitle(unsealedFormat, in.id, mark)) {
		return fmt.Errorf("the copy is of %.100q, not of %q", title, want)
	}
	for {
		payload, err := frames.next()
		switch {
		case err == nil && len(payload) == 0 && len(in.slip) > 0:
			return fmt.Errorf("%w: a slip has no end", errDamagedCopy)
		case err != nil || len(payload) == 0:
			return err
		}
		if err := in.frame(payload); err != nil {
			return err
		}
	}
}

func (in *intake) frame(payload []byte) (err error) {
	if err := in.store.enter(); err != nil {
		return err
	}
	defer in.store.leave()
	for len(payload) > 0 && err == nil {
		payload, err = in.record(payload)
	}
	return errors.Join(err, in.entryLog.Err(), in.slips.Err(), in.draft.err)
}

func (in *intake) record(payload []byte) (rest []byte, err error) {
	var f [2][]byte
	switch payload[0] {
	case frontRecord:
		if rest, err = cutFields(payload[1:], f[:1]); err == nil && in.takeFront(f[0]) {
			return rest, nil
		}
	case chunkRecord:
		if rest, err = cutFields(payload[1:], f[:1]); err == nil && entrylog.Chunk(f[0]).Sound() {
			in.entryLog.Copy(f[0])
			return rest, nil
		}
	case slipRecord:
		if rest, err = cutFields(payload[1:], f[:1]); err == nil && in.takeSlipPart(f[0]) {
			return rest, nil
		}
	case rowRecord:
		if rest, err = cutFields(payload[1:], f[:]); err == nil && in.follows(f[0]) {
			in.key = append(shardPrefix(in.key[:0], in.id), f[0]...)
			in.draft.set(in.key, f[1])
			in.noteSegment(f[0], f[1])
			return rest, nil
		}
	}
	return nil, fmt.Errorf("%w: a record is unsound, out of order or of no known kind", errDamagedCopy)
}

func (in *intake) takeFront(value []byte) bool {
	sender, err := decodeFront(value)
	first := err == nil && in.entryLog.End() == 0
	if first {
		in.begin(sender)
	}
	return first
}

// takeSlipPart reports whether the slips are sound and within their bounds so far.
func (in *intake) takeSlipPart(part []byte) bool {
	if in.slip = append(in.slip, part...); len(part) > 0 {
		return len(in.slip) <= mostSlipBytes
	}
	_, err := indexdelta.New(in.slip)
	in.slips.AddBlob(in.slip)
	in.slip, in.slipCount = in.slip[:0], in.slipCount+1
	return err == nil && in.slipCount <= mostSlips
}

func (in *intake) follows(key []byte) bool {
	return len(key) > 0 && area(key[0]) > frontArea && area(key[0]) < markArea && (in.key == nil || bytes.Compare(key, in.key[shardPrefixBytes:]) > 0)
}

func (in *intake) noteSegment(key, value []byte) {
	if area(key[0]) != rowArea {
		return
	}
	s := shard.SegmentIn(key[1:], value)
	if s.GetLevel() == shard.KeysLevel && in.Mark().Index > 0 && s.After >= in.History().Through(shard.KeysLevel) {
		in.keyFiles = append(in.keyFiles, infoOf(in.id, s))
	}
	if s == nil || s.Level > 0 || in.Count() == 0 {
		return
	}
	// The log may go a little further than what was applied, so one more segment is taken.
	enough := len(in.replacing) > 0 && in.replacing[len(in.replacing)-1].After >= in.Count()
	if !enough && s.Through > max(in.Freed(), in.next.front.kept) && s.After < in.next.front.freed {
		in.replacing = append(in.replacing, s)
	}
}

// secureEntryLog fetches those segments before the copy takes the entry log's place, since a saved step may have only one other copy.
func (in *intake) secureEntryLog(mark Mark) error {
	for _, s := range in.replacing {
		info := infoOf(in.id, s)
		if in.store.Segments().Has(info) {
			continue
		}
		file, err := in.store.Fetch(in.store.ended, info)
		if err == nil {
			err = in.store.Segments().Keep(file)
		} else {
			err = in.remake(info, mark, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// remake keeps what this replica has of a segment that could not be fetched, which may be the last copy.
// That must not keep the replica out for good, so a part will do.
func (in *intake) remake(logged segment.Info, copied Mark, unfetched error) error {
	if err := in.Flush(); err != nil {
		return err
	}
	file, _, err := in.Build(max(logged.After, in.Freed()), min(logged.Through, in.Count()), nil, func(int) error { return nil })
	switch {
	case errors.Is(err, ErrNotOnEntryLog):
		return nil
	case err != nil:
		return err
	case file.Info == logged:
		return in.store.Segments().Keep(file)
	}
	in.store.config.Log.Warn("a segment cannot be fetched, so this server keeps what it had of it as a remnant", "remnant", file.Name(), "error", unfetched)
	// What a replica applied is in every later copy, unless a forced recovery came between. The same range with another hash is a dispute.
	var of segment.Hash
	if pb.ForcedAlike(in.Mark().Index, copied.Index) && file.Through-file.After < logged.Through-logged.After {
		of = logged.Hash
	}
	return in.store.Segments().KeepRemnant(file, of)
}

// install puts the copy in the shard's place, with one change of the database.
func (in *intake) install(saved checkpoint, t *entrylog.EntryLog) error {
	in.draft.set(markArea.of(nil, in.id), saved.encode())
	in.draft.endTable()
	in.draft.set(frontArea.of(nil, in.id), saved.front.encode())
	in.draft.endTable()
	var old state
	err := in.inTurn(func() (err error) {
		before := in.saved
		in.change(func(next *state) {
			old = *next
			if err = in.draft.ingest(shardSpan(in.id)); err == nil {
				err = in.start(next, saved, t)
			}
			if err != nil {
				// Before any reader can pin the new rows together with the old entry log.
				err = in.fail(err)
				return
			}
			in.forget(&old)
		})
		if err != nil {
			return err
		}
		in.store.mergeDue.Ring()
		return errors.Join(old.entryLog.Delete(), in.slipEntryLog(before).Delete())
	})
	if errors.Is(err, ErrClosed) {
		return errors.Join(err, in.abandon(saved, t))
	}
	return err
}

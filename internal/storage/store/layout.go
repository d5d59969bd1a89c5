package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// format versions the database and the entry logs, the state machine's rows included.
const format = 6

// unsealedFormat is the last without segments. Such a store is relabelled when it is opened, and such a copy is taken as it is.
const unsealedFormat = 5

// The first byte of a key.
const (
	identitySpace = 0
	shardSpace    = 1
)

// area follows a shard's id in a key.
type area byte

const (
	frontArea   area = 'F' // → the front
	runArea     area = 'a' // a group, a run's id, a part of the run → that part
	headArea    area = 'h' // subject → the last hash, the subject's row, and the open stretch
	stretchArea area = 'i' // subject, 0, last position → a full stretch
	tailArea    area = 'k' // subject, 0, last position → a chunk of a kept tail
	orderArea   area = 'o' // the number of an order chunk's last entry → where that chunk is
	rowArea     area = 'r' // the state machine's key → its value
	markArea    area = 's' // → the checkpoint
)

const (
	shardPrefixBytes = 5
	areaPrefixBytes  = shardPrefixBytes + 1
)

func shardPrefix(dst []byte, id uint32) []byte {
	return binary.BigEndian.AppendUint32(append(dst, shardSpace), id)
}

// of starts a key in one shard's area.
func (a area) of(dst []byte, id uint32) []byte { return append(shardPrefix(dst, id), byte(a)) }

func shardSpan(id uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: shardPrefix(nil, id), End: (markArea + 1).of(nil, id)}
}

func headSpan(id uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: headArea.of(nil, id), End: (headArea + 1).of(nil, id)}
}

// tableEnd keeps Pebble's tables from reaching across a shard's heads, which would draw those into the merges of other rows.
func tableEnd(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if len(first) < areaPrefixBytes || first[0] != shardSpace {
		return pebble.SpanPolicy{}, append(bytes.Clone(first), 0), nil
	}
	id := binary.BigEndian.Uint32(first[1:])
	for _, span := range []pebble.KeyRange{{End: (runArea + 1).of(nil, id)}, headSpan(id), shardSpan(id)} {
		if bytes.Compare(first, span.End) < 0 {
			return pebble.SpanPolicy{}, span.End, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// Mark is the last entry of a shard's log that its state includes.
type Mark struct {
	Index, Term uint64
	// Members is the shard's membership as of that entry. The store does not read it.
	Members []byte
}

// checkpoint describes a shard as it is on disk.
type checkpoint struct {
	mark            Mark
	entryLog, slips extent
	// front has a row of its own.
	front front
}

// extent is the part of an entry log that a checkpoint counts on.
type extent struct {
	edition uint64
	end     int64
}

// newEdition is the checkpoint of a shard that starts afresh.
func (s *Store) newEdition() checkpoint {
	empty := extent{edition: s.serial.Add(1)}
	return checkpoint{entryLog: empty, slips: empty}
}

const checkpointHeaderBytes = 48

func (c checkpoint) encode() (value []byte) {
	for _, n := range []uint64{c.mark.Index, c.mark.Term, c.entryLog.edition, uint64(c.entryLog.end), c.slips.edition, uint64(c.slips.end)} {
		value = binary.BigEndian.AppendUint64(value, n)
	}
	return append(value, c.mark.Members...)
}

func decodeCheckpoint(value []byte) (checkpoint, error) {
	if len(value) < checkpointHeaderBytes {
		return checkpoint{}, fmt.Errorf("%w: a mark is cut short", shard.ErrDamaged)
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(value[8*i:]) }
	mark := Mark{Index: number(0), Term: number(1), Members: append([]byte(nil), value[checkpointHeaderBytes:]...)}
	return checkpoint{mark, extent{number(2), int64(number(3))}, extent{number(4), int64(number(5))}, front{}}, nil
}

// readCheckpoints finds every shard of the database.
func readCheckpoints(db *pebble.DB) (_ map[uint32]checkpoint, err error) {
	iter, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	found := make(map[uint32]checkpoint)
	for valid := iter.SeekGE([]byte{shardSpace}); valid; valid = iter.Next() {
		if len(iter.Key()) < areaPrefixBytes {
			return nil, fmt.Errorf("%w: key %q is cut short", shard.ErrDamaged, iter.Key())
		}
		id := binary.BigEndian.Uint32(iter.Key()[1:])
		f, err := readFront(iter, id)
		if err != nil {
			return nil, err
		}
		if key := markArea.of(nil, id); !iter.SeekGE(key) || !bytes.Equal(iter.Key(), key) {
			return nil, fmt.Errorf("%w: shard %d has no mark", shard.ErrDamaged, id)
		}
		saved, err := decodeCheckpoint(iter.Value())
		if err != nil {
			return nil, err
		}
		saved.front = f
		found[id] = saved
	}
	return found, nil
}

const (
	entryLogsDir = "tapes"
	slipsDir     = "slips"
	segmentsDir  = "segments"
	sumsDir      = "sums"
	// draftsDir holds tables until Pebble takes them in.
	draftsDir = "drafts"
)

// recover finds the shards, and deletes whatever a crash left unfinished.
func (s *Store) recover() (err error) {
	// Pebble reports some failures to open only to its logger.
	if err := s.failure(); err != nil {
		return err
	}
	stored, err := s.checkIdentity()
	if err != nil {
		return err
	}
	if s.found, err = readCheckpoints(s.db); err != nil {
		return err
	}
	if err := s.makeFolders(); err != nil {
		return err
	}
	if stored != format {
		if err := s.label(); err != nil {
			return err
		}
	}
	s.sealed.Users, s.sealed.Ended = &s.users, s.ended
	if s.sealed.Folder, err = segment.OpenFolder(s.config.FS, cmp.Or(s.config.SegmentDir, s.config.FS.PathJoin(s.config.Dir, segmentsDir)), s.config.Log); err != nil {
		return err
	}
	if err := s.sealed.Folder.KeepSumsIn(s.config.FS.PathJoin(s.config.Dir, sumsDir)); err != nil {
		return err
	}
	entryLogEnds, slipEnds := make(map[entrylog.ID]entrylog.Extent), make(map[entrylog.ID]entrylog.Extent)
	for id, c := range s.found {
		entryLogEnds[entrylog.ID{Shard: id, Edition: c.entryLog.edition}] = entrylog.Extent{Front: c.front.Front, End: c.entryLog.end}
		slipEnds[entrylog.ID{Shard: id, Edition: c.slips.edition}] = entrylog.Extent{End: c.slips.end}
		s.serial.Store(max(s.serial.Load(), c.entryLog.edition, c.slips.edition))
	}
	return errors.Join(s.entryLogs.Sweep(entryLogEnds), s.slips.Sweep(slipEnds))
}

func (s *Store) makeFolders() error {
	fs := s.config.FS
	drafts := fs.PathJoin(s.config.Dir, draftsDir)
	if err := errors.Join(fs.MkdirAll(s.entryLogs.Dir, 0o755), fs.MkdirAll(s.slips.Dir, 0o755), fs.MkdirAll(drafts, 0o755), fs.MkdirAll(fs.PathJoin(s.config.Dir, sumsDir), 0o755)); err != nil {
		return err
	}
	names, err := fs.List(drafts)
	for _, name := range names {
		err = errors.Join(err, fs.Remove(fs.PathJoin(drafts, name)))
	}
	if err != nil {
		return err
	}
	return env.SyncDir(fs, s.config.Dir)
}

// checkIdentity refuses a database that a later version or another site wrote. It returns the format, or 0 for a new one.
func (s *Store) checkIdentity() (stored uint32, _ error) {
	iter, err := s.db.NewIter(nil)
	if err != nil {
		return 0, err
	}
	var first, identity []byte
	if iter.First() {
		first, identity = bytes.Clone(iter.Key()), bytes.Clone(iter.Value())
	}
	if err := iter.Close(); err != nil || first == nil {
		return 0, err
	}
	if !bytes.Equal(first, []byte{identitySpace}) || len(identity) < 4 {
		return 0, fmt.Errorf("%w: the database is not a Tessel store", ErrForeign)
	}
	switch stored = binary.BigEndian.Uint32(identity); {
	case stored != format && stored != unsealedFormat:
		return 0, fmt.Errorf("%w: the store has format %d, and this version reads only formats %d and %d", ErrForeign, stored, unsealedFormat, format)
	case string(identity[4:]) != s.config.Site:
		return 0, fmt.Errorf("%w: the store belongs to site %q, not %q", ErrForeign, identity[4:], s.config.Site)
	}
	return stored, nil
}

// label gives a new or an earlier database today's format, at once. An earlier one's entry logs go on in small files.
func (s *Store) label() error {
	d := s.newDraft()
	d.set([]byte{identitySpace}, append(binary.BigEndian.AppendUint32(nil, format), s.config.Site...))
	for _, id := range slices.Sorted(maps.Keys(s.found)) {
		saved := s.found[id]
		saved.front.Base = saved.entryLog.end
		s.found[id] = saved
		d.endTable()
		d.set(frontArea.of(nil, id), saved.front.encode())
	}
	return d.ingest(pebble.KeyRange{})
}

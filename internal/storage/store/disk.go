package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/indexdelta"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
	"github.com/tessel-freight/tessel/internal/storage/store/tier"
)

// disk reads a shard as of one checkpoint, for one goroutine. The checkpoint is
// whichever is the newest when it is pinned or first read. Its slips may be those of the
// one before, whose table the reader then has too.
type disk struct {
	store    *Store
	entryLog *entrylog.EntryLog
	slips    indexdelta.Stack
	runs     tier.Set
	small    smallTables
	still    *still
	front    front
	// filtered says that lookups use the filters of the last level too.
	filtered bool
	// Sealed entries are read only if there is a ctx.
	history segment.List
	ctx     context.Context
	// pageItems is set if the reader of a journal takes at most so many entries, and will ask again for those that it does not get.
	pageItems int
	// unread makes whatever needs the database fail.
	unread bool
	// points serves lookups. Each scan has a clone, since its visitor may read too.
	points *pebble.Iterator
	key    []byte
	finder tier.Finder
	passed int

	// A query often comes back to the last head and the last chunk that it read.
	subject string
	head    *head
	place   entrylog.Place
	chunk   entrylog.Chunk
}

func (s *Store) diskOf(now *state) *disk {
	return &disk{
		store: s, entryLog: now.entryLog, slips: now.slips, runs: now.runs, small: now.small, still: now.still, front: now.front, history: now.history,
		filtered: s.blocks.holdsFiltersOf(now.entryLog.Shard),
	}
}

var errUnread = errors.New("it is not in memory")

func (d *disk) pin() (err error) {
	if d.points != nil {
		return nil
	}
	if d.unread {
		return errUnread
	}
	if options := (pebble.IterOptions{UseL6Filters: d.filtered}); d.still != nil {
		d.points, err = d.still.newIter(&options)
	} else {
		d.points, err = d.store.db.NewIter(&options)
	}
	return err
}

func (d *disk) Points() (*pebble.Iterator, error) {
	err := d.pin()
	return d.points, err
}

func (d *disk) close() error {
	if d.points == nil {
		return nil
	}
	return d.points.Close()
}

// hold pins the database and keeps the entry log, until release.
func (d *disk) hold() error {
	err := d.pin()
	if err == nil {
		d.entryLog.Retain()
	}
	return err
}

func (d *disk) release() error { return errors.Join(d.close(), d.entryLog.Release()) }

// find returns a value that is good until the next lookup.
func (d *disk) find(key []byte) (value []byte, found bool, err error) {
	if err := d.pin(); err != nil {
		return nil, false, err
	}
	if !d.points.SeekPrefixGE(key) {
		return nil, false, d.points.Error()
	}
	value, err = d.points.ValueAndErr()
	return value, true, err
}

func (d *disk) scan(from, to []byte, visit func(key, value []byte) bool) (err error) {
	if err := d.pin(); err != nil {
		return err
	}
	iter, err := d.points.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: from, UpperBound: to}})
	if err != nil {
		return err
	}
	// The state machine leaves a visit by a panic if it cannot decode a row.
	defer func() { err = errors.Join(err, iter.Close()) }()
	counted := 0
	for valid := iter.First(); ; valid = iter.Next() {
		steps := iter.Stats().ForwardStepCount
		passed := steps[pebble.InternalIterCall] - steps[pebble.InterfaceCall]
		d.passed, counted = d.passed+passed-counted, passed
		if !valid {
			break
		}
		var value []byte
		if value, err = iter.ValueAndErr(); err != nil || !visit(iter.Key(), value) {
			break
		}
	}
	return err
}

func (d *disk) Passed() int { return d.passed }

func (d *disk) rowKey(dst, key []byte) []byte {
	return append(rowArea.of(dst, d.entryLog.Shard), key...)
}

func (d *disk) Expect(key []byte) {
	if name := shard.GroupOf(key); name != nil {
		d.runs.Group(string(name)).Expect(key)
	}
}

func (d *disk) Get(key []byte) ([]byte, bool, error) {
	if subject, ok := shard.SubjectOf(key); ok {
		h, err := d.readHead(string(subject))
		if err != nil {
			return nil, false, err
		}
		return h.row, len(h.row) > 0, nil
	}
	if small := d.small[key[0]]; small != nil {
		value, found := small.get(key)
		return value, found, nil
	}
	if name := shard.GroupOf(key); name != nil {
		group := d.runs.Group(string(name))
		switch row, err := d.finder.Find(d, group, key); {
		case row != nil:
			return bytes.Clone(row.Value), !row.Deleted, nil
		case err != nil || !group.Plain:
			return nil, false, err
		}
	}
	d.key = d.rowKey(d.key[:0], key)
	value, found, err := d.find(d.key)
	return bytes.Clone(value), found, err
}

func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if small := d.small.holding(from, to); small != nil {
		small.scan(from, to, visit)
		return nil
	}
	if d.runs.Reaches(from, to) {
		return d.runs.Scan(d, from, to, visit)
	}
	return d.scan(d.rowKey(nil, from), d.rowKey(nil, to), func(key, value []byte) bool { return visit(key[areaPrefixBytes:], value) })
}

func (d *disk) readHead(subject string) (*head, error) {
	if d.head != nil && d.subject == subject {
		return d.head, nil
	}
	d.key = append(headArea.of(d.key[:0], d.entryLog.Shard), subject...)
	value, _, err := d.find(d.key)
	if err != nil {
		return nil, err
	}
	h := new(head)
	if value != nil {
		h.chunks = make([]chunk, 0, stretchChunks)
	}
	var found [mostSlips][]byte
	if err := errors.Join(h.decode(value), h.amend(d.slips.Find(found[:0], subject), new(amendment))); err != nil {
		return nil, fmt.Errorf("the head of %q: %w", subject, err)
	}
	d.subject, d.head, h.row = subject, h, bytes.Clone(h.row)
	return h, nil
}

func (d *disk) Head(subject string) (uint64, chain.Hash, error) {
	h, err := d.readHead(subject)
	if err != nil {
		return 0, chain.Hash{}, err
	}
	return h.last, h.hash, nil
}

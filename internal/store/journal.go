package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/shard"
)

// journal is all that the store asks of a layout for entries. What it appends
// must become visible, and durable, together with the batch that holds the Mark.
type journal interface {
	shard.JournalReader
	shard.JournalWriter
	// each visits every entry of the shard, each subject's in order.
	each(visit func(subject []byte, link shard.Link) bool) error
}

// keyedJournal keeps each entry under a key of its own:
// subject, 0, position → hash, entry.
type keyedJournal struct{ *access }

const (
	hashBytes     = len(chain.Hash{})
	positionBytes = 8
)

func (j keyedJournal) linkKey(dst []byte, subject string, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(j.slot.area(dst, journalArea), subject...), 0), position)
}

func (j keyedJournal) subjectEnd(subject string) []byte {
	return append(append(j.slot.area(nil, journalArea), subject...), 1)
}

func (j keyedJournal) Append(subject string, link shard.Link) error {
	j.key = j.linkKey(j.key[:0], subject, link.Position)
	set := j.batch.SetDeferred(len(j.key), hashBytes+len(link.Entry))
	copy(set.Key, j.key)
	copy(set.Value, link.Hash[:])
	copy(set.Value[hashBytes:], link.Entry)
	return set.Finish()
}

func (j keyedJournal) Head(subject string) (uint64, chain.Hash, error) {
	reader, err := j.reader()
	if err != nil {
		return 0, chain.Hash{}, err
	}
	iter, err := reader.NewIter(&pebble.IterOptions{LowerBound: j.linkKey(nil, subject, 0), UpperBound: j.subjectEnd(subject)})
	if err != nil {
		return 0, chain.Hash{}, err
	}
	var last shard.Link
	if iter.Last() {
		_, last, err = decodeLink(iter.Key(), iter.Value())
	}
	return last.Position, last.Hash, errors.Join(err, iter.Close())
}

func (j keyedJournal) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	return j.scanLinks(j.linkKey(nil, subject, after+1), j.subjectEnd(subject), func(_ []byte, link shard.Link) bool { return visit(link) })
}

func (j keyedJournal) each(visit func(subject []byte, link shard.Link) bool) error {
	return j.scanLinks(j.slot.area(nil, journalArea), j.slot.area(nil, journalArea+1), visit)
}

func (j keyedJournal) scanLinks(from, to []byte, visit func(subject []byte, link shard.Link) bool) error {
	var damage error
	err := j.scan(from, to, func(key, value []byte) bool {
		subject, link, err := decodeLink(key, value)
		damage = err
		return err == nil && visit(subject, link)
	})
	return errors.Join(err, damage)
}

func decodeLink(key, value []byte) (subject []byte, link shard.Link, err error) {
	split := len(key) - positionBytes
	if split <= areaPrefixBytes || len(value) < hashBytes {
		return nil, link, fmt.Errorf("%w: journal entry %q is cut short", shard.ErrDamaged, key)
	}
	link = shard.Link{Position: binary.BigEndian.Uint64(key[split:]), Hash: chain.Hash(value), Entry: value[hashBytes:]}
	return key[areaPrefixBytes : split-1], link, nil
}

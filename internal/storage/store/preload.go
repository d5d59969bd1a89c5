package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// preload fills the cache of heads in one pass over the disk, which costs a small part of a lookup for each.
// It spares the log's replay those lookups, and a failover soon after it. It does nothing once the shard is ahead of its disk.
func (s *Shard) preload() {
	s.writing.Lock()
	defer s.writing.Unlock()
	now := s.state.Load()
	if !s.usable() || s.unsaved || s.importing.Load() || now.frozen.Table != nil {
		return
	}
	// A larger cache than the usual would hold the start up for too long.
	d, room := s.store.diskOf(now), min(s.store.headRoom(), s.store.shareOf(cacheBytes))
	// Only a read can fail, and whoever needs that head will fail likewise.
	_ = errors.Join(s.machine.WarmHeads(d, d.eachHead, int(room)), d.close())
}

// eachHead visits the subjects in order. Each one's head is the last read, so a visitor gets it without a lookup.
func (d *disk) eachHead(visit func(subject string) bool) (err error) {
	span := headSpan(d.entryLog.Shard)
	filed, err := d.store.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	defer func() { d.head, err = nil, errors.Join(err, filed.Close()) }()
	h, scratch := new(head), new(amendment)
	// show also passes the subject's filed head, if it has one.
	show := func(subject []byte, amendments [][]byte) bool {
		var value []byte
		if filed.Valid() && bytes.Equal(filed.Key()[areaPrefixBytes:], subject) {
			defer filed.Next()
			value, err = filed.ValueAndErr()
		}
		err = errors.Join(err, h.decode(value), h.amend(amendments, scratch))
		d.subject, d.head = string(subject), h
		return err == nil && visit(d.subject)
	}
	showBefore := func(end []byte) bool {
		for filed.Valid() && (end == nil || bytes.Compare(filed.Key()[areaPrefixBytes:], end) < 0) {
			if !show(filed.Key()[areaPrefixBytes:], nil) {
				return false
			}
		}
		return filed.Error() == nil
	}
	filed.First()
	for subject, amendments := range d.slips.All() {
		if !showBefore(subject) || !show(subject, amendments) {
			return err
		}
	}
	showBefore(nil)
	return err
}

package store

import (
	"errors"
	"math"
	"time"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// pageTime is how long a page goes on gathering sealed entries. A subject may have one in each of thousands of
// segments, each a few round trips to an archive, and a whole page of those would outlast every caller.
const pageTime = 500 * time.Millisecond

// journal reads one subject's entries in order: from segments, from a kept tail, and from the entry log.
type journal struct {
	*disk
	subject string
	// at is the last position that was passed.
	at      uint64
	visit   func(shard.Link) bool
	stopped bool
}

func (d *disk) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	h, err := d.readHead(subject)
	if err != nil {
		return err
	}
	j := journal{disk: d, subject: subject, at: after, visit: visit}
	if after < h.after {
		var full stretch
		err = j.rows(stretchArea, func(value []byte) error {
			if err := full.decode(value); err != nil {
				return err
			}
			return j.stretch(&full)
		})
	}
	if err == nil {
		err = j.stretch(&h.stretch)
	}
	if err == nil {
		err = j.sealed(h.last)
	}
	return err
}

func (j *journal) pass(link shard.Link) bool {
	if link.Position > j.at {
		j.at, j.stopped = link.Position, !j.visit(link)
	}
	return !j.stopped
}

// rows reads the subject's rows in an area where each is filed under its last position.
func (j *journal) rows(in area, read func(value []byte) error) (err error) {
	id := j.entryLog.Shard
	failed := j.scan(positionKey(nil, in, id, j.subject, j.at+1), positionKey(nil, in, id, j.subject, math.MaxUint64), func(_, value []byte) bool {
		err = read(value)
		return err == nil && !j.stopped
	})
	return errors.Join(err, failed)
}

func (j *journal) stretch(s *stretch) (err error) {
	began, last, expected := j.at, s.after, false
	for i, c := range s.chunks {
		first := last + 1
		if last += c.entries; last <= j.at || c.At < j.front.Start {
			continue
		}
		if err := j.sealed(first - 1); err != nil || j.stopped {
			return err
		}
		// A reader that goes on past its first chunk is likely to want the rest, which the disk can fetch together.
		if first > began+1 && !expected {
			j.expect(s.chunks[i:])
			expected = true
		}
		if j.chunk == nil || j.place != c.Place {
			j.place = c.Place
			if j.chunk, err = j.entryLog.Read(c.Place, j.chunk); err != nil {
				return err
			}
		}
		if _, err := j.chunk.Links(j.subject, first, j.pass); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) expect(chunks []chunk) {
	if len(chunks) > 1 {
		for _, c := range chunks {
			d.entryLog.Expect(c.Place)
		}
	}
}

// sealed reads up to a position, before which the entry log has nothing. On a whole entry log that is a gap, which the caller finds.
func (j *journal) sealed(through uint64) error {
	switch {
	case j.stopped || j.at >= through || j.front.freed == 0:
		return nil
	case j.ctx == nil:
		return &shard.SealedError{Through: through}
	case j.front.kept > 0:
		if err := j.rows(tailArea, j.keptTail); err != nil {
			return err
		}
	}
	return j.segments(through)
}

func (j *journal) keptTail(value []byte) error {
	c := entrylog.Chunk(value)
	if !c.Sound() {
		return errBadStretch
	}
	entries := c.Entries()
	if err := j.segments(entries.First() - 1); err != nil || j.stopped {
		return err
	}
	_, err := c.Links(j.subject, entries.First(), j.pass)
	return err
}

func (j *journal) segments(through uint64) error {
	if j.stopped || j.at >= through {
		return nil
	}
	var began time.Time
	late := false
	pass := func(link shard.Link) bool {
		if began.IsZero() {
			began = time.Now()
		}
		more := j.pass(link)
		late = more && j.pageItems > 0 && time.Since(began) > pageTime
		return more && !late
	}
	switch _, err := j.store.sealed.Links(segment.Wanting(j.ctx, uint64(j.pageItems)), j.history, j.subject, j.at, through, pass); {
	case late, err != nil && j.pageItems > 0 && !began.IsZero():
		return shard.ErrPageEnds
	case err != nil:
		return &shard.SealedError{Through: through, Cause: err}
	}
	return nil
}

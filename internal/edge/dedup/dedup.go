// Package dedup keeps, on a tractor's disk, a mark for each request id of the last day that is no longer in its memory.
//
// A set errs only towards yes. Two ids may share a fingerprint, and a mark stays when its step is rejected
// or lost in a restore, so whoever finds one must ask the site what became of the request.
package dedup

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// fileMarks ends a file. Until then the newest one is rewritten for each addition, so this bounds the work of one.
const fileMarks = 1 << 17

// Mark stands for a request id, or for a lane's requests up to a sequence.
type Mark struct{ Fingerprint, Sequence uint64 }

// Set is safe for one writer beside any number of callers of Has and Full. Its times are uptimes.
type Set struct {
	fs         vfs.FS
	dir        string
	lastNumber uint64

	mu sync.Mutex
	// files is oldest first.
	files   []*file
	scratch buffer
}

// Open checks the files that List gave, and deletes any others.
func Open(fs vfs.FS, dir string, listed []*pb.MarkFile, now time.Duration) (*Set, error) {
	s := &Set{fs: fs, dir: dir}
	for _, l := range listed {
		f := &file{number: l.Number, marks: int(l.Marks), begun: now - seconds(l.BegunSecondsAgo), written: now - seconds(l.WrittenSecondsAgo)}
		if err := f.open(fs, dir); err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.files, s.lastNumber = append(s.files, f), f.number
	}
	if err := s.Prune(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func seconds(n uint32) time.Duration { return time.Duration(n) * time.Second }

// List describes the set for Open. The time until then does not count towards a mark's age.
func (s *Set) List(now time.Duration) (listed []*pb.MarkFile) {
	for _, f := range s.files {
		listed = append(listed, &pb.MarkFile{
			Number: f.number, Marks: uint32(f.marks), BegunSecondsAgo: uint32((now - f.begun) / time.Second), WrittenSecondsAgo: uint32((now - f.written) / time.Second),
		})
	}
	return listed
}

// Has reports whether a mark with this fingerprint, and this sequence or a later one, may have been added.
func (s *Set) Has(m Mark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.files, func(f *file) bool { return f.has(m, &s.scratch) })
}

// Full reports whether the set has as many marks as it may. Those that have expired
// do not count, since a tractor that refuses every request writes nothing, and so drops none.
func (s *Set) Full(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	marks := 0
	for _, f := range s.files {
		if !f.expired(now) {
			marks += f.marks
		}
	}
	return marks >= limits.TractorRequestMarks
}

// Add writes marks to a new file, and flushes it. It reorders them.
func (s *Set) Add(marks []Mark, now time.Duration) error {
	if len(marks) == 0 {
		return nil
	}
	next, kept := &file{number: s.lastNumber + 1, begun: now, written: now}, len(s.files)
	var replaced *file
	// A file that went on growing would keep its oldest marks for ever.
	if last := kept - 1; last >= 0 && s.files[last].marks < fileMarks && now-s.files[last].begun < limits.RequestMemory {
		kept, replaced, next.begun = last, s.files[last], s.files[last].begun
	}
	if err := next.write(s.fs, s.dir, replaced, marks); err != nil {
		return err
	}
	s.lastNumber++
	s.mu.Lock()
	s.files = append(s.files[:kept], next)
	s.mu.Unlock()
	if replaced == nil {
		return nil
	}
	return replaced.handle.Close()
}

// Expire drops the files whose every mark is a day old, and reports whether there were any.
func (s *Set) Expire(now time.Duration) (dropped bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.files) > 0 && s.files[0].expired(now) {
		dropped, err = true, errors.Join(err, s.files[0].handle.Close())
		s.files = s.files[1:]
	}
	return dropped, err
}

// Prune deletes the files that are no longer in the set. The present List must be on the disk first.
func (s *Set) Prune() error {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) && !slices.ContainsFunc(s.files, func(f *file) bool { return f.name() == name }) {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.dir, name)))
		}
	}
	return err
}

// Close closes the set, once its writer has stopped. Has then says yes to whatever it would have to read.
func (s *Set) Close() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		err, f.handle = errors.Join(err, f.handle.Close()), nil
	}
	return err
}

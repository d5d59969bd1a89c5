package seeded

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// scribe copies each segment as it reaches a disk. Only segments expire, so no fault can make it miss an entry, as it could a reader.
type scribe struct {
	// leastAge is the period, less what no clock may have counted.
	leastAge time.Duration

	mu    sync.Mutex
	files map[segment.Info]bool
	// entries may have several for one place, from histories that were lost.
	entries map[place][]sealedEntry
	// breach is the first wrong claim that something had expired.
	breach error
}

type place struct {
	subject  string
	position uint64
}

type sealedEntry struct {
	raw    []byte
	hash   chain.Hash
	sealed time.Time
}

func newScribe(leastAge time.Duration) *scribe {
	return &scribe{leastAge: leastAge, files: map[segment.Info]bool{}, entries: map[place][]sealedEntry{}}
}

// watchedDisk shows a scribe the files that get their names on it.
type watchedDisk struct {
	drive
	scribe *scribe
}

func (d watchedDisk) Rename(from, to string) error {
	if info, ok := segment.ParseName(path.Base(to)); ok && info.Level == 0 {
		d.scribe.copy(d.memory, from, info)
	}
	return d.drive.Rename(from, to)
}

func (s *scribe) copy(disk vfs.FS, name string, info segment.Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file, err := disk.Open(name)
	if err != nil {
		return
	}
	defer file.Close()
	if s.files[info] {
		return
	}
	if data, err := io.ReadAll(file); err == nil && info.Check(data) == nil {
		s.files[info] = segment.File{Info: info, Data: data}.Entries(nil, func(subject []byte, e segment.Entry) bool {
			at := place{string(subject), e.Position}
			s.entries[at] = append(s.entries[at], sealedEntry{slices.Clone(e.Entry), e.Hash, time.Now()})
			return true
		}) == nil
	}
}

// recall is a reach.Recall. It follows the chain back from the hash that the site gives, and demands that each entry is a period old.
func (s *scribe) recall(subject string, begins *tesselv1.HistoryStart) (journal []*tesselv1.JournalEntry, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() { s.breach = cmp.Or(s.breach, err) }()
	leadsOn := func(e sealedEntry) bool { return bytes.Equal(e.hash[:], begins.AfterHash) }
	journal = make([]*tesselv1.JournalEntry, begins.After)
	for position := begins.After; position > 0; position-- {
		all := s.entries[place{subject, position}]
		i := slices.IndexFunc(all, leadsOn)
		if i < 0 {
			return nil, fmt.Errorf("%s begins with %v, to which no sealed entry at %d leads", subject, begins, position)
		}
		found, entry := all[i], new(tesselv1.Entry)
		if age := time.Since(found.sealed); age < s.leastAge {
			return nil, fmt.Errorf("entry %d of %s has expired only %v after it was sealed, and not %v", position, subject, age, s.leastAge)
		}
		if err := entry.UnmarshalVT(found.raw); err != nil {
			return nil, err
		}
		journal[position-1] = &tesselv1.JournalEntry{Entry: entry, Raw: found.raw, Hash: found.hash[:]}
		leadsOn = func(e sealedEntry) bool { return chain.Next(e.hash, found.raw) == found.hash }
	}
	return journal, nil
}

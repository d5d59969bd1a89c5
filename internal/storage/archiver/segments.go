package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Segments is a site's sealed history in an archive. A segment's name has its hash, so sites that descend from one backup can share it.
type Segments struct {
	Store archive.Store
	Site  string
}

// Folder holds a shard's segments.
func (s Segments) Folder(shard uint32) string { return fmt.Sprintf("%s/segments/%d", s.Site, shard) }

// Name is that of a segment's object.
func (s Segments) Name(info segment.Info) string { return s.Folder(info.Shard) + "/" + info.Name() }

// damagedSuffix names an empty object beside one that is damaged and has no copy. No listing would otherwise show that after a restart.
const damagedSuffix = ".damaged"

// Listed returns an error if a shard's Sizes show that a segment's object is bad.
func (s Segments) Listed(sizes map[string]int64, info segment.Info) error {
	size, found := sizes[info.Name()]
	_, noted := sizes[info.Name()+damagedSuffix]
	switch {
	case !found:
		return fmt.Errorf("%s: %w", s.Name(info), archive.ErrMissing)
	case size != info.Bytes:
		return fmt.Errorf("%s: %w: its size is wrong", s.Name(info), archive.ErrDamaged)
	case noted:
		return fmt.Errorf("%s: %w, as a server has noted", s.Name(info), archive.ErrDamaged)
	}
	return nil
}

// Present is Listed, but looks for an object that the listing may only have left out.
func (s Segments) Present(ctx context.Context, sizes map[string]int64, info segment.Info) error {
	if err := s.Listed(sizes, info); !errors.Is(err, archive.ErrMissing) {
		return err
	}
	return s.ReadAt(ctx, info, make([]byte, 1), info.Bytes-1)
}

// noteDamage makes the note agree with how a check of the object ended.
func (s Segments) noteDamage(ctx context.Context, info segment.Info, checked error) error {
	note := s.Name(info) + damagedSuffix
	if checked == nil {
		return s.Store.Delete(ctx, note)
	}
	if _, err := s.Store.Get(ctx, note, 0, 1); !errors.Is(err, archive.ErrMissing) {
		return err
	}
	return s.Store.Put(ctx, note, archive.Bytes(nil))
}

// Put uploads a segment's file, and reads it back. It leaves a sound object alone, since that may be a site's last copy, and a bad write could spoil it.
func (s Segments) Put(ctx context.Context, info segment.Info, data []byte) error {
	if err := s.Check(ctx, info); !archive.IsBad(err) {
		return err
	}
	return archive.PutChecked(ctx, s.Store, s.Name(info), archive.Bytes(data), info.Hash)
}

// Check reads all of a segment's object, and compares its hash. One that passes is durable.
func (s Segments) Check(ctx context.Context, info segment.Info) error {
	if err := archive.Copy(ctx, s.Store, s.Name(info), info.Bytes, info.Hash, io.Discard); err != nil {
		return err
	}
	return archive.Flush(ctx, s.Store, s.Name(info))
}

// Sizes lists a shard's objects, by their segments' names.
func (s Segments) Sizes(ctx context.Context, shard uint32) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object, err := range s.Store.List(ctx, s.Folder(shard)) {
		if err != nil {
			return nil, err
		}
		sizes[object.Name] = object.Size
	}
	return sizes, nil
}

// ReadAt is segment.Source's.
func (s Segments) ReadAt(ctx context.Context, info segment.Info, p []byte, at int64) error {
	data, err := s.Store.Get(ctx, s.Name(info), at, int64(len(p)))
	if err == nil && copy(p, data) < len(p) {
		err = fmt.Errorf("%s: %w: it is cut short", s.Name(info), archive.ErrDamaged)
	}
	return err
}

// Listing gives the segments of which a shard's Sizes have an object or a note, the oldest first.
func (s Segments) Listing(sizes map[string]int64) (all []segment.Info) {
	for name := range sizes {
		if info, ok := segment.ParseName(strings.TrimSuffix(name, damagedSuffix)); ok {
			all = append(all, info)
		}
	}
	slices.SortFunc(all, func(a, b segment.Info) int {
		return cmp.Or(cmp.Compare(a.Through, b.Through), cmp.Compare(a.Name(), b.Name()))
	})
	return slices.Compact(all)
}

// Delete deletes a segment's object and its note.
func (s Segments) Delete(ctx context.Context, sizes map[string]int64, info segment.Info) error {
	if _, noted := sizes[info.Name()+damagedSuffix]; noted {
		if err := s.noteDamage(ctx, info, nil); err != nil {
			return err
		}
	}
	return s.Store.Delete(ctx, s.Name(info))
}

package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A replica gives up its rows about keys only for their files, as it does its entries, since it may turn out to have the last copy.

// noteUnfiled follows a call of Apply. A replica that catches up meets seals before it has made their files.
func (s *Shard) noteUnfiled(before, next *state) {
	lacks := func(info segment.Info) bool { return info.Level == shard.KeysLevel && !s.store.Segments().Has(info) }
	if slices.ContainsFunc(next.history.All()[len(before.history.All()):], lacks) {
		next.unfiled = cmp.Or(next.unfiled, new(before.keysSealed()))
	}
}

// findUnfiled is for a start. It goes back over the sealed generations whose rows are still on the disk, and counts the files that each makes.
func (s *Shard) findUnfiled(tables shard.Reader, at keyMark) (unfiled *keyMark, _ error) {
	for at.generations > 0 {
		var files uint64
		var rows, bytes int
		if err := shard.ScanCut(tables, at.generations, func(key, value []byte) bool {
			if files == 0 || fillsAFile(rows, bytes) {
				files, rows, bytes = files+1, 0, 0
			}
			rows, bytes = rows+1, bytes+len(key)+len(value)
			return true
		}); err != nil {
			return nil, err
		}
		// One with no rows made a file too.
		if at = (keyMark{at.generations - 1, at.files - max(files, 1)}); files > 0 {
			unfiled = new(at)
		}
	}
	return unfiled, nil
}

// HasUnfiledKeys says that the next checkpoint will make some files of keys.
func (s *Shard) HasUnfiledKeys() bool { return s.state.Load().unfiled != nil }

var errOtherKeys = errors.New("this replica's rows are not those that the others sealed")

// fileKeys makes those files, before the checkpoint that discards their rows. It reports whether the rows may go.
func (s *Shard) fileKeys(last *state) (filed bool, _ error) {
	if last.unfiled == nil {
		return true, nil
	}
	keep := func(file segment.File) error {
		switch {
		case !last.history.Has(file.Info):
			return errOtherKeys
		case s.store.Segments().Has(file.Info), last.history.Replaced(file.Info):
			return nil
		}
		return s.store.Segments().Keep(file)
	}
	var buffer []byte
	var stopped, failed error
	d := s.store.diskOf(last)
	for at := *last.unfiled; at.generations < last.generations.Sealed && cmp.Or(stopped, failed) == nil; {
		var cut CutKeys
		cut, stopped, failed = s.buildKeys(last.overWhole(d), at, &buffer, func(int) error { return nil }, keep)
		at = keyMark{at.generations + 1, at.files + uint64(len(cut.Rows))}
	}
	if err := errors.Join(failed, d.close()); err != nil {
		return false, err
	}
	if stopped != nil {
		s.store.config.Log.Warn("could not make the files of sealed keys, which will be fetched", "shard", s.id, "error", stopped)
	}
	if stopped != nil && !errors.Is(stopped, errOtherKeys) {
		return false, nil
	}
	s.change(func(next *state) {
		next.unfiled = nil
		s.noteUnfiled(last, next)
	})
	return true, nil
}

// secureKeys fetches the files of the generations that this replica has rows of, before a copy takes their place.
// One that cannot be had must not keep the replica out for good, and one that only the archive has is safe without it.
func (in *intake) secureKeys() error {
	own := in.KeyGenerations()
	if own.AwaitsSeal() && len(in.keyFiles) > 0 && !in.store.Segments().Has(in.keyFiles[0]) {
		// If these are not the copy's files, they go as strays.
		if _, err := in.BuildKeys(new([]byte), func(int) error { return nil }, in.store.Segments().Keep); err != nil {
			return err
		}
	}
	// The log may go a little further than what was applied, so one more generation is taken.
	for left, files := own.Open-own.Sealed+1, in.keyFiles; left > 0 && len(files) > 0; files = files[1:] {
		file, unfetched := in.store.Fetch(segment.OnSite(in.store.ended), files[0])
		if unfetched != nil {
			in.store.config.Log.Info("a file of keys cannot be fetched from a server before a copy replaces its rows", "error", unfetched)
			left--
			continue
		}
		if err := in.store.Segments().Keep(file); err != nil {
			return err
		}
		if !fillsAFile(file.CountRows()) {
			left--
		}
	}
	return nil
}

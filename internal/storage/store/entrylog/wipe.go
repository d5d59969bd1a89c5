package entrylog

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Wipe writes zeros over what its files still hold of freed entries: before its start, and after its end in a file that was a spare.
// No Writer may be open. It leaves the start alone while anyone reads from an earlier one.
func (t *EntryLog) Wipe(end int64) error {
	if number, offset, _ := t.locate(t.front.Start); !t.startWiped && !t.preceded.Load() {
		if err := t.zero(number, 0, offset); err != nil {
			return err
		}
		t.startWiped = true
	}
	number, offset, room := t.locate(end)
	if offset == 0 || end+room == t.wipedTo {
		return nil
	}
	t.wipedTo = end + room
	return t.zero(number, offset, offset+room)
}

// zero never lengthens a file, or makes one.
func (t *EntryLog) zero(number, from, to int64) error {
	path := t.folder.path(t.ID, number)
	info, err := t.folder.FS.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if to = min(to, info.Size()); from >= to {
		return nil
	}
	file, err := t.folder.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(to-from, pieceBytes))
	for ; from < to && err == nil; from += pieceBytes {
		piece := zeros[:min(to-from, pieceBytes)]
		if _, err = file.WriteAt(piece, from); err == nil {
			_, err = file.SyncTo(from + int64(len(piece)))
		}
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

// RemoveSpares deletes the files that wait to be written again.
func (f Folder) RemoveSpares() error {
	for range mostSpares {
		if spare := f.Spares.take(); spare != "" {
			if err := f.FS.Remove(spare); err != nil {
				return err
			}
		}
	}
	return nil
}

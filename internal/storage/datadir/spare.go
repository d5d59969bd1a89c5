package datadir

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// spareBytes is the step in which a file with a spare grows.
	spareBytes = 64 << 10
	// paddingField is one that no message has.
	paddingField = 2047
)

// SaveWithoutRoom is Save for a file that a full disk must not hold up. It writes over a
// spare of the same size, and the file that this replaces becomes the next spare.
func (f *Folder) SaveWithoutRoom(name string, m proto.Message) error {
	data, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	data = seal(pad(data))
	path, spare, retiring := f.Path(name), f.Path(name+".spare"), f.Path(name+".old")
	if err := errors.Join(f.Remove(name+".old"), f.overwrite(spare, data)); err != nil {
		return err
	}
	kept := f.fs.Link(path, retiring) == nil
	// The old file must have lost its name for good before it can be written over.
	if err := f.fs.Rename(spare, path); err != nil {
		return err
	}
	if err := env.SyncDir(f.fs, f.dir); err != nil {
		return err
	}
	if !kept {
		return f.overwrite(spare, data)
	}
	return f.fs.Rename(retiring, spare)
}

// pad leaves room for a checksum. The length has a fixed width, so that the sum is exact.
func pad(data []byte) []byte {
	const lengthBytes, sumBytes = 3, 8
	data = protowire.AppendTag(data, paddingField, protowire.BytesType)
	n := spareBytes - (len(data)+lengthBytes+sumBytes)%spareBytes
	return append(append(data, byte(n)|0x80, byte(n>>7)|0x80, byte(n>>14)), make([]byte, n)...)
}

func seal(data []byte) []byte { return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)) }

func (f *Folder) overwrite(path string, data []byte) error {
	if info, err := f.fs.Stat(path); err == nil && info.Size() > int64(len(data)) {
		if err := f.fs.Remove(path); err != nil {
			return err
		}
	}
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A file system may scribble on what it is given.
	_, err = file.WriteAt(append([]byte(nil), data...), 0)
	return errors.Join(err, file.Sync(), file.Close())
}

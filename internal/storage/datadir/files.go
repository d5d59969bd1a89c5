package datadir

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Read returns a small file's content. One that the disk cannot read is ErrDamaged.
func (f *Folder) Read(name string) (data []byte, err error) {
	file, err := f.fs.Open(f.Path(name))
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(file)
	}
	if env.Unreadable(err) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, err
}

// Write replaces a small file, atomically and durably.
func (f *Folder) Write(name string, data []byte) error {
	draft := f.Path(name + ".new")
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(draft, f.Path(name)); err != nil {
		return err
	}
	return env.SyncDir(f.fs, f.dir)
}

// fileID differs between a file and any copy of it on the same machine.
func fileID(info fs.FileInfo) string {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return fmt.Sprintf("%d:%d", stat.Dev, stat.Ino)
	}
	return ""
}

// ErrDamaged says that a file fails its checksum, or cannot be read.
var ErrDamaged = errors.New("damaged")

// Save replaces a file with a checksummed message, atomically and durably.
func (f *Folder) Save(name string, m proto.Message) error {
	data, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return f.Write(name, seal(data))
}

// Load reads what Save wrote. It sets a damaged file aside.
func (f *Folder) Load(name string, m proto.Message) error {
	data, err := f.Read(name)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	end := len(data) - 8
	if end < 0 || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return cmp.Or(f.SetAside(name), fmt.Errorf("%s: %w", f.Path(name), ErrDamaged))
	}
	return proto.Unmarshal(data[:end], m)
}

// Remove deletes a file durably, if it exists.
func (f *Folder) Remove(name string) error {
	switch err := f.fs.Remove(f.Path(name)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return env.SyncDir(f.fs, f.dir)
}

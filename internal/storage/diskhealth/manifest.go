package diskhealth

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Pebble takes any damage to its manifest for a torn tail, opens an older state,
// and deletes the tables that it no longer knows. So each flush of a manifest is
// followed by a seal, which says how much of it must be there.
const (
	sealFile       = "manifest-seal"
	manifestPrefix = "MANIFEST-"
	markerPrefix   = "marker.manifest."
	sealFormat     = 1
)

// seal is stored with a checksum behind it.
type seal struct {
	Format, Sum uint32
	Length      uint64
	Name        [40]byte
}

// GuardManifest checks the manifest of the Pebble database in dir against its
// seal, and returns a disk that keeps the seal up to date.
func GuardManifest(disk vfs.FS, dir string) (vfs.FS, error) {
	guarded := sealingFS{disk, dir}
	return guarded, guarded.check()
}

type sealingFS struct {
	vfs.FS
	dir string
}

func (d sealingFS) Unwrap() vfs.FS { return d.FS }

func (d sealingFS) read(name string) ([]byte, error) {
	file, err := d.Open(d.PathJoin(d.dir, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (d sealingFS) check() error {
	names, err := d.List(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	hasTables := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	if hasTables && !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, markerPrefix) }) {
		return fmt.Errorf("%s has tables, and nothing that names its manifest", d.dir)
	}
	if !slices.Contains(names, sealFile) {
		return nil
	}
	stored, err := d.read(sealFile)
	if err != nil {
		return err
	}
	var s seal
	// A seal fits in a sector, so a crash leaves it whole, or blank if it was the first.
	switch _, err := binary.Decode(stored, binary.LittleEndian, &s); {
	case len(bytes.Trim(stored, "\x00")) == 0:
		return nil
	case err != nil || !bytes.Equal(stored, s.encode()):
		return fmt.Errorf("%s fails its checksum", d.PathJoin(d.dir, sealFile))
	case s.Format != sealFormat:
		return nil // The store's own format decides.
	}
	name := string(bytes.TrimRight(s.Name[:], "\x00"))
	manifest, err := d.read(name)
	if err == nil && (uint64(len(manifest)) < s.Length || crc32.ChecksumIEEE(manifest[:s.Length]) != s.Sum) {
		return fmt.Errorf("%s is not as it was flushed", d.PathJoin(d.dir, name))
	}
	return err
}

func (s seal) encode() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, s) // A seal has a fixed size.
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func (d sealingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(d.PathBase(name), manifestPrefix) {
		return file, err
	}
	manifest := &sealedFile{File: file, disk: d, seal: seal{Format: sealFormat}}
	copy(manifest.seal.Name[:], d.PathBase(name))
	// The seal must not outlast a crash that the manifest's name does not.
	if err := env.SyncDir(d.FS, d.dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return manifest, nil
}

type sealedFile struct {
	vfs.File
	disk sealingFS
	seal seal
}

func (f *sealedFile) Write(data []byte) (int, error) {
	f.seal.Length, f.seal.Sum = f.seal.Length+uint64(len(data)), crc32.Update(f.seal.Sum, crc32.IEEETable, data)
	return f.File.Write(data)
}

func (f *sealedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	file, err := f.disk.OpenReadWrite(f.disk.PathJoin(f.disk.dir, sealFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(f.seal.encode(), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

package fault

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// badMark starts a sector that cannot be read. Being part of the file, it follows it through
// renames and copies of the disk, and a write over it mends the sector, as on a real drive.
var badMark = []byte("\xba\xd5\xec\x70\x12 EIO")

// SpoilSector makes one of a file's used sectors unreadable on BadSectors.
func SpoilSector(disk vfs.FS, name string, random *rand.Rand) error {
	data, err := contentOf(disk, name)
	used := len(bytes.TrimRight(data, "\x00"))
	if err != nil || used < len(badMark) {
		return errors.Join(err, errors.New("the file has no sector to spoil"))
	}
	file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(badMark, int64(random.IntN(used-len(badMark)+1)/sectorBytes*sectorBytes))
	return errors.Join(err, file.Sync(), file.Close())
}

func contentOf(disk vfs.FS, name string) ([]byte, error) {
	if info, err := disk.Stat(name); err != nil || info.IsDir() {
		return nil, err
	}
	file, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// BadSectors is a disk on which a read fails with EIO if it touches a sector that was spoiled.
type BadSectors struct{ vfs.FS }

// Open implements vfs.FS.
func (d BadSectors) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return withBadSectors(d.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (d BadSectors) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return withBadSectors(d.FS.OpenReadWrite(name, category, options...))
}

func withBadSectors(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &spoiledFile{File: file}, nil
}

type spoiledFile struct {
	vfs.File
	// read is how far Read has come.
	read int64
}

// readable is how many of some bytes come before the first bad sector.
func (f *spoiledFile) readable(offset int64, length int) int {
	start := make([]byte, len(badMark))
	for sector := offset - offset%sectorBytes; sector < offset+int64(length); sector += sectorBytes {
		if n, _ := f.File.ReadAt(start, sector); n < len(start) {
			break
		}
		if bytes.Equal(start, badMark) {
			return int(max(0, sector-offset))
		}
	}
	return length
}

func (f *spoiledFile) Read(into []byte) (int, error) {
	good := f.readable(f.read, len(into))
	if good == 0 && len(into) > 0 {
		return 0, syscall.EIO
	}
	n, err := f.File.Read(into[:good])
	f.read += int64(n)
	return n, err
}

func (f *spoiledFile) ReadAt(into []byte, offset int64) (int, error) {
	good := f.readable(offset, len(into))
	n, err := f.File.ReadAt(into[:good], offset)
	if good < len(into) {
		err = syscall.EIO
	}
	return n, err
}

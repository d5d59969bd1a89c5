package datadir

import "github.com/cockroachdb/pebble/v2/vfs"

const followingFile = "following"

// Following is one byte that outlasts the process. Like a trial's mark, it is never flushed.
// It is a precaution only, so a disk that fails it is no reason to stop.
type Following struct {
	file vfs.File
	left byte
}

// OpenFollowing reads what the last process left.
func (f *Folder) OpenFollowing() (*Following, error) {
	file, err := f.fs.OpenReadWrite(f.Path(followingFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	var left [1]byte
	_, _ = file.ReadAt(left[:], 0) // A new file is empty.
	return &Following{file, left[0]}, nil
}

// FollowingMark is what the last process left.
func (f *Following) FollowingMark() byte { return f.left }

// MarkFollowing replaces the mark.
func (f *Following) MarkFollowing(mark byte) { _, _ = f.file.WriteAt([]byte{mark}, 0) }

// Close closes the file.
func (f *Following) Close() error { return f.file.Close() }

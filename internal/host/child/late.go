package child

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// mostLateFiles bounds a snapshot's trailer, since callers' data may name the files.
const mostLateFiles = 256

// thisProcess stands for more than that. No file has it as its hash, so no other process uses the snapshot.
var thisProcess = fileHashes{".": rand.Text()}

// fileHashes goes by the path from the app's folder, so that it holds for a release in another.
type fileHashes map[string]string

// lateFiles are code that the build leaves out, since it was loaded after a child's start. Any of this host's states may depend on them.
type lateFiles struct {
	folder string
	// changed says that a child has loaded another form of one.
	changed atomic.Bool

	mu    sync.Mutex
	known fileHashes
}

// hashOf is empty if there is no such file.
func hashOf(path string) string {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(data))
}

func (l *lateFiles) all() fileHashes {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.known) > mostLateFiles {
		return thisProcess
	}
	return maps.Clone(l.known)
}

// add takes what a child has loaded.
func (l *lateFiles) add(files fileHashes) error {
	if l.merge(files) {
		return nil
	}
	l.changed.Store(true)
	return errChanged
}

// adopt reports whether a snapshot's files are the same here. If so, this host's snapshots name them too, since they may descend from that one.
func (l *lateFiles) adopt(files fileHashes) bool {
	if maps.Equal(files, thisProcess) {
		return true
	}
	for path, hash := range files {
		l.mu.Lock()
		_, found := l.known[path]
		if l.mu.Unlock(); !found && hashOf(filepath.Join(l.folder, path)) != hash {
			return false
		}
	}
	return l.merge(files)
}

// merge adds all of the files, or none if one is known in another form.
func (l *lateFiles) merge(files fileHashes) bool {
	if len(files) == 0 {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for path, hash := range files {
		if before, found := l.known[path]; found && before != hash {
			return false
		}
	}
	if l.known == nil {
		l.known = fileHashes{}
	}
	maps.Copy(l.known, files)
	return true
}

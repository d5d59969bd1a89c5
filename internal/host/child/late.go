package child

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// mostMissing bounds the missing files that a snapshot names in one folder, since callers' data may name them. The folder's listing then stands for them.
const mostMissing = 256

// fileHashes goes by the path from the app's folder, so that it holds for a release in another. A path that ends in a slash has the hash of a listing.
type fileHashes map[string]string

// lateFiles are code that the build leaves out, since it was loaded after a child's start. Any of this host's states may depend on them.
type lateFiles struct {
	folder string
	// changed says that a child has loaded another form of one.
	changed atomic.Bool

	mu    sync.Mutex
	known fileHashes
	// listed has the names behind each listing in known. missing counts the files that each folder was found to lack.
	listed  map[string]listing
	missing map[string]int
}

// listing is the sorted names in a folder, in lower case since a file system may ignore case.
type listing []string

func list(folder string) (names listing, err error) {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		names = append(names, strings.ToLower(entry.Name()))
	}
	slices.Sort(names)
	return names, err
}

func (n listing) hash() string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(n, "/"))))
}

// rulesOut reports whether a listing shows that there is no such file.
func rulesOut(listed map[string]listing, path string) bool {
	for ; path != filepath.Dir(path) && filepath.Base(path) != ".."; path = filepath.Dir(path) {
		if names, found := listed[filepath.Dir(path)]; found {
			if _, there := slices.BinarySearch(names, strings.ToLower(filepath.Base(path))); !there {
				return true
			}
		}
	}
	return false
}

// hashOfFile is empty if there is no such file.
func hashOfFile(path string) string {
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
	return maps.Clone(l.known)
}

// add takes what a child has loaded.
func (l *lateFiles) add(files fileHashes) error {
	if l.merge(files, nil) {
		return nil
	}
	l.changed.Store(true)
	return errChanged
}

// adopt reports whether a snapshot's files are the same here. If so, this host's snapshots name them too, since they may descend from that one.
func (l *lateFiles) adopt(files fileHashes) bool {
	listed := map[string]listing{}
	for path, hash := range files {
		l.mu.Lock()
		_, found := l.known[path]
		if l.mu.Unlock(); found {
			continue
		}
		if folder, is := strings.CutSuffix(path, "/"); is {
			names, err := list(filepath.Join(l.folder, folder))
			if err != nil || names.hash() != hash {
				return false
			}
			listed[folder] = names
		} else if hashOfFile(filepath.Join(l.folder, path)) != hash {
			return false
		}
	}
	return l.merge(files, listed)
}

// merge adds all of the files, with the names behind their new listings, or none if one is known in another form.
func (l *lateFiles) merge(files fileHashes, listed map[string]listing) bool {
	if len(files) == 0 {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for path, hash := range files {
		if before, found := l.known[path]; found && before != hash || !found && hash != "" && rulesOut(l.listed, filepath.Clean(path)) {
			return false
		}
	}
	if len(listed) > 0 {
		for path, hash := range l.known {
			if hash != "" && rulesOut(listed, filepath.Clean(path)) {
				return false
			}
		}
	}
	if l.known == nil {
		l.known, l.listed, l.missing = fileHashes{}, map[string]listing{}, map[string]int{}
	}
	maps.Copy(l.listed, listed)
	var missing []string
	for path, hash := range files {
		if _, found := l.known[path]; found || hash == "" && rulesOut(l.listed, path) {
			continue
		}
		if l.known[path] = hash; hash == "" {
			missing = append(missing, path)
		}
	}
	for _, path := range missing {
		l.countMissing(path)
	}
	return true
}

// countMissing counts a file against the nearest folder that exists, and lists that once it lacks too many.
func (l *lateFiles) countMissing(path string) {
	folder := filepath.Dir(path)
	for ; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if info, err := os.Stat(filepath.Join(l.folder, folder)); err == nil && info.IsDir() {
			break
		}
	}
	l.missing[folder]++
	if _, found := l.listed[folder]; found || l.missing[folder] <= mostMissing {
		return
	}
	names, err := list(filepath.Join(l.folder, folder))
	if err != nil {
		return // Its files are still named one by one.
	}
	l.listed[folder], l.known[folder+"/"] = names, names.hash()
	maps.DeleteFunc(l.known, func(path, hash string) bool { return hash == "" && rulesOut(l.listed, path) })
}

package child

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
)

const (
	// An app with more than mostFiles or mostFileBytes gets no hash. Of a file over largestFile, only the size counts.
	mostFiles, mostFileBytes, largestFile = 200_000, 2 << 30, 256 << 20
	// dataMark is in each data folder.
	dataMark = "LOCK"
)

// hashApp covers an executable, or else all of a module's package and the folders in which Node looks for others.
// A file that is no code costs only a check of snapshots when it changes, so none is guessed to be one.
func hashApp(path string, module bool, dataDir string) (uint64, error) {
	h := &filesHash{sum: xxhash.New(), seen: map[string]bool{}}
	if !module {
		err := h.add(path, "")
		return h.sum.Sum64(), err
	}
	if data, err := realPath(dataDir); err == nil && dataDir != "" {
		h.seen[data] = true
	}
	own := cmp.Or(packageOf(path), filepath.Dir(path))
	err := h.addFolder(own, "")
	for folder := own; err == nil && folder != filepath.Dir(folder); {
		folder = filepath.Dir(folder)
		err = h.add(filepath.Join(folder, "node_modules"), "..")
	}
	return h.sum.Sum64(), err
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// packageOf is the nearest folder with a package.json, or empty.
func packageOf(path string) string {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if exists(filepath.Join(filepath.Dir(path), "package.json")) {
			return filepath.Dir(path)
		}
	}
	return ""
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

type filesHash struct {
	sum *xxhash.Digest
	// seen has the real paths of folders, since links may form a circle.
	seen  map[string]bool
	files int
	bytes int64
}

// add passes over what cannot be read, as a child must. The name stands for the path, so that a release may be in any folder.
func (h *filesHash) add(path, name string) error {
	if h.files++; h.files > mostFiles || h.bytes > mostFileBytes {
		return fmt.Errorf("its folder has over %d files or %d MiB; give it one of its own", mostFiles, mostFileBytes>>20)
	}
	switch info, _ := os.Stat(path); {
	case info == nil:
	case info.IsDir():
		if resolved, err := realPath(path); err == nil && !h.seen[resolved] && !exists(filepath.Join(path, dataMark)) {
			return h.addFolder(resolved, name)
		}
	case info.Mode().IsRegular():
		fmt.Fprintf(h.sum, "%s\x00%d\x00", name, info.Size())
		if info.Size() <= largestFile {
			h.addContent(path)
		}
	}
	return nil
}

func (h *filesHash) addContent(path string) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		read, _ := io.Copy(h.sum, io.LimitReader(file, largestFile))
		h.bytes += read
	}
}

func (h *filesHash) addFolder(path, name string) error {
	h.seen[path] = true
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if inner := entry.Name(); inner != ".git" && filepath.Ext(inner) != ".log" {
			if err := h.add(filepath.Join(path, inner), name+"/"+inner); err != nil {
				return err
			}
		}
	}
	return nil
}

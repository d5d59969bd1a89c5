package record

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// files is a flat folder whose files are written once.
type files interface {
	create(name string) (io.WriteCloser, error)
	open(name string) (io.ReadCloser, error)
	list() ([]string, error)
}

type dir string

func (d dir) create(name string) (io.WriteCloser, error) {
	if err := os.MkdirAll(string(d), 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(string(d), name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

func (d dir) open(name string) (io.ReadCloser, error) { return os.Open(filepath.Join(string(d), name)) }

func (d dir) list() (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

type memory struct {
	mu      sync.Mutex
	content map[string][]byte
}

func (m *memory) create(name string) (io.WriteCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, exists := m.content[name]; exists {
		return nil, &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
	}
	m.content[name] = nil
	return memoryFile{m, name}, nil
}

func (m *memory) open(name string) (io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, exists := m.content[name]
	if !exists {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

func (m *memory) list() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.content)), nil
}

type memoryFile struct {
	folder *memory
	name   string
}

func (f memoryFile) Write(data []byte) (int, error) {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	f.folder.content[f.name] = append(f.folder.content[f.name], data...)
	return len(data), nil
}

func (memoryFile) Close() error { return nil }

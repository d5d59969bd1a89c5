package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"
)

// Record is the place where a run's evidence is kept. It is safe for concurrent use.
type Record struct{ files files }

// Dir is the record in a folder, which is made when first written to.
func Dir(folder string) *Record { return &Record{dir(folder)} }

// Memory is a new record that is kept in memory.
func Memory() *Record { return &Record{&memory{content: map[string][]byte{}}} }

// Manifest says what was run. One process saves it, once, before the check.
type Manifest struct {
	// Name is a title for reports, such as the scenario's file name.
	Name string `json:"name"`
	// Scenario is the file as it was read. Without one there are no expectations.
	Scenario []byte `json:"scenario,omitempty"`
	// Subjects gives the id of each subject by number. All must be audited.
	Subjects []string `json:"subjects"`
	// Start is time 0 of the timeline, which lasts for Duration.
	Start    Time          `json:"start_unix_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Skew is the most by which the clocks of two writers may differ: 0 on one machine.
	Skew time.Duration `json:"skew_ns"`
}

const manifestFile = "manifest.json"

type storedManifest struct {
	Version int `json:"version"`
	Manifest
}

// SaveManifest stores the manifest. It fails if the record has one.
func (r *Record) SaveManifest(m Manifest) error {
	file, err := r.files.create(manifestFile)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(storedManifest{Version, m}), file.Close())
}

// Manifest loads the manifest.
func (r *Record) Manifest() (Manifest, error) {
	file, err := r.files.open(manifestFile)
	if err != nil {
		return Manifest{}, fmt.Errorf("no record of a run: %w", err)
	}
	defer file.Close()
	var stored storedManifest
	if err := json.NewDecoder(file).Decode(&stored); err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", manifestFile, err)
	}
	return stored.Manifest, checkVersion(stored.Version)
}

// Role says what a part holds and how it is written. It is the file's extension.
type Role string

// The roles.
const (
	// Live holds any items but Journal, and is buffered.
	Live Role = ".live"
	// Mortal is Live for a process that a fault may kill. Each Write is a system call.
	Mortal Role = ".mortal"
	// Journals holds only Journal items. These parts are checked in parallel, so write several.
	Journals Role = ".journals"
)

// Part is one file of a record.
type Part struct {
	Name string
	Role Role
}

func (p Part) file() string { return p.Name + string(p.Role) }

// Create starts a part. The name must be new, so a restarted process needs another.
func (r *Record) Create(name string, role Role) (*Writer, error) {
	file, err := r.files.create(Part{name, role}.file())
	if err != nil {
		return nil, err
	}
	if _, err := file.Write(append([]byte(magic), Version)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, eager: role == Mortal, block: coder{data: make([]byte, blockHeader)}}, nil
}

// Parts lists the record's parts by name. Other files are ignored.
func (r *Record) Parts() ([]Part, error) {
	names, err := r.files.list()
	var parts []Part
	for _, name := range names {
		if role := Role(path.Ext(name)); role == Live || role == Mortal || role == Journals {
			parts = append(parts, Part{strings.TrimSuffix(name, string(role)), role})
		}
	}
	return parts, err
}

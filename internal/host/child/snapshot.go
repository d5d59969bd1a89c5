package child

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// trailerMark is in no JSON. In a snapshot it parts the state from its trailer, which is a list that ends with its origin.
// Before that come the initial fields that events have removed, for version 5, which reads the origin as an empty name.
var trailerMark = []byte{0}

// maker stands for the code that built a state. Only the same code is known to build the same state from the journal.
type maker struct {
	Build string `json:"build"`
	// Kind is a hash of the initial state and the events. They may come from a package, which a build leaves out.
	Kind string `json:"kind"`
}

// origin is a maker with the files that its host's children had loaded late.
type origin struct {
	maker
	Late fileHashes `json:"late,omitempty"`
}

func makerOf(build string, d kindDefinition) maker {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode([]any{d.Initial, d.Events}) // Neither the encoding nor the write can fail.
	return maker{Build: build, Kind: fmt.Sprintf("%.8x", hash.Sum(nil))}
}

// readOrigin gives one that matches no code if the trailer names none, as in a snapshot of version 5.
func readOrigin(trailer []byte) (m origin) {
	var items []json.RawMessage
	if json.Unmarshal(trailer, &items) == nil && len(items) > 0 {
		_ = json.Unmarshal(items[len(items)-1], &m)
	}
	return m
}

func (s *state) Snapshot() (uint32, []byte, error) {
	if err := s.catchUp(); err != nil {
		return 0, nil, err
	}
	var items []any
	data := []byte(s.text)
	fields := objectOf(data)
	for _, name := range slices.Sorted(maps.Keys(s.kind.fields)) {
		if fields[name] == nil {
			items = append(items, name)
		}
	}
	tail, err := json.Marshal(append(items, origin{s.kind.maker, s.kind.app.late.all()}))
	return s.kind.definition.Version, slices.Concat(data, trailerMark, tail), err
}

// Restore upgrades no state: one version may have had several shapes, and an upgrade does not say which it reads.
func (k *childKind) Restore(version uint32, data []byte) (kind.State, error) {
	text, trailer, _ := bytes.Cut(data, trailerMark)
	if by := readOrigin(trailer); version != k.definition.Version || by.maker != k.maker || !k.app.late.adopt(by.Late) {
		return nil, errors.New("the snapshot was made by other code than this build of the app, or does not say by which")
	}
	return &state{kind: k, text: string(text)}, nil
}

type object map[string]json.RawMessage

// objectOf returns nil for any other value.
func objectOf(text []byte) (fields object) {
	_ = json.Unmarshal(text, &fields)
	return fields
}

// show also drops tabs, which mean something only to a child.
func show(snapshot []byte) []byte {
	text, _, _ := bytes.Cut(snapshot, trailerMark)
	return bytes.ReplaceAll(text, []byte("\t"), nil)
}

package child

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// trailerMark is in no JSON. In a snapshot it parts the state from its trailer, which is a list that ends with an outline.
var trailerMark = []byte{0}

// outline has hashes of what a kind's description says of its state. They show some changes with no replay.
type outline struct {
	Build   string `json:"build"`
	Initial string `json:"initial,omitempty"`
	// Fields is of the initial state's, without their values.
	Fields string `json:"fields,omitempty"`
	// Events is keyed by name.
	Events map[string]string `json:"events,omitempty"`
	// Kind stands for the last two in a snapshot of version 6.
	Kind string `json:"kind,omitempty"`
	// Late is what the maker's children had loaded since their start. It may lie outside the app's folder.
	Late fileHashes `json:"late,omitempty"`
}

func hashOf(value any, bytes int) string {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode(value) // Neither the encoding nor the write can fail.
	return hex.EncodeToString(hash.Sum(nil)[:bytes])
}

// fieldsOf lists the path to each field of a state.
func fieldsOf(text string) (paths []string) {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal([]byte(text), &fields) // Only an object has any.
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		paths = append(paths, name)
		for _, inner := range fieldsOf(string(fields[name])) {
			paths = append(paths, name+"\x00"+inner)
		}
	}
	return paths
}

func outlineOf(build string, d kindDefinition) outline {
	o := outline{Build: build, Initial: hashOf(d.Initial, 8), Fields: hashOf(fieldsOf(d.Initial), 4), Events: map[string]string{}, Kind: hashOf([]any{d.Initial, d.Events}, 8)}
	for _, e := range d.Events {
		for _, name := range e.names() {
			o.Events[name] = hashOf([]any{e.Version, e.Upgrades, e.Code}, 4)
		}
	}
	return o
}

func (o outline) trailer() []byte {
	o.Kind = ""
	list, _ := json.Marshal([]outline{o})
	return slices.Concat(trailerMark, list)
}

// readSnapshot gives an outline that matches no code if the trailer has none, as before version 6.
func readSnapshot(data []byte) (text []byte, o outline) {
	text, trailer, _ := bytes.Cut(data, trailerMark)
	var items []json.RawMessage
	if json.Unmarshal(trailer, &items) == nil && len(items) > 0 {
		_ = json.Unmarshal(items[len(items)-1], &o)
	}
	return text, o
}

func (s *state) Snapshot() (uint32, []byte, error) {
	if err := s.catchUp(); err != nil {
		return 0, nil, err
	}
	trailer, o := s.kind.trailer, s.kind.outline
	if o.Late = s.kind.app.late.all(); o.Late != nil {
		trailer = o.trailer()
	}
	return s.kind.definition.Version, append([]byte(s.text), trailer...), nil
}

// Restore upgrades no state: one version may have had several shapes, and an upgrade does not say which it reads.
func (k *childKind) Restore(version uint32, data []byte) (kind.State, error) {
	text, made := readSnapshot(data)
	if version != k.definition.Version || made.Initial != k.outline.Initial && made.Kind != k.outline.Kind {
		return nil, errors.New("the snapshot was made by other code, with another version or initial state, or does not say by which")
	} else if !k.app.late.adopt(made.Late) {
		return nil, errors.New("the snapshot was made by other code: a module that was loaded late has changed")
	}
	return &state{kind: k, text: string(text)}, nil
}

// Begin takes a state whatever code made it, since its entries are gone. As for a Go kind, one of another shape needs another version.
func (k *childKind) Begin(version uint32, data []byte) (kind.State, error) {
	text, made := readSnapshot(data)
	s := &state{kind: k, text: string(text)}
	if version != k.definition.Version {
		return s, s.replace(&request{Op: opUpgrade, Version: version})
	}
	if made.Fields != k.outline.Fields {
		return nil, errors.New("the initial state has other fields now; raise the kind's version, and give it an upgrade")
	}
	return s, nil
}

// otherApply reports whether an event that a snapshot's maker knew has changed since. A new event changes no earlier state.
// Of a long journal only the end would be compared, so there any change to the app's own modules counts.
func (k *childKind) otherApply(snapshot *tesselv1.Snapshot) bool {
	_, made := readSnapshot(snapshot.Data)
	if snapshot.Position > kind.ShortJournal && made.Build != k.outline.Build {
		return true
	}
	for name, hash := range made.Events {
		if now, known := k.outline.Events[name]; known && now != hash {
			return true
		}
	}
	return false
}

func sameState(a, b []byte) bool {
	a, _, _ = bytes.Cut(a, trailerMark)
	b, _, _ = bytes.Cut(b, trailerMark)
	return bytes.Equal(a, b)
}

// show also drops tabs, which mean something only to a child.
func show(snapshot []byte) []byte {
	text, _, _ := bytes.Cut(snapshot, trailerMark)
	return bytes.ReplaceAll(text, []byte("\t"), nil)
}

package child

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// trailerMark is in no JSON. In a snapshot it parts the state from its trailer.
var trailerMark = []byte{0}

// trailer is stored as one list with the maker last, which version 5 reads as a name that is empty.
type trailer struct {
	// dropped has the initial fields that events have removed, which tells those from fields that later code has added.
	dropped []string
	// maker is nil in a snapshot of version 5.
	maker *maker
}

// maker stands for the code that built a state. A state has no declared shape, so any change here may have changed that.
type maker struct {
	Initial string            `json:"initial"`
	Events  map[string]string `json:"events"`
}

func makerOf(d kindDefinition) maker {
	m := maker{Initial: fmt.Sprintf("%.6x", sha256.Sum256([]byte(d.Initial))), Events: map[string]string{}}
	for _, e := range d.Events {
		for _, name := range e.names() {
			m.Events[name] = e.Code
		}
	}
	return m
}

func readTrailer(data []byte) (t trailer) {
	var items []json.RawMessage
	_ = json.Unmarshal(data, &items) // Most of version 5 have none.
	for _, item := range items {
		if name := ""; json.Unmarshal(item, &name) == nil {
			t.dropped = append(t.dropped, name)
		} else {
			_ = json.Unmarshal(item, &t.maker) // One that is left empty matches no code.
		}
	}
	return t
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
	tail, err := json.Marshal(append(items, s.kind.maker))
	return s.kind.definition.Version, slices.Concat(data, trailerMark, tail), err
}

func (k *childKind) Restore(version uint32, data []byte) (kind.State, error) {
	text, tail, _ := bytes.Cut(data, trailerMark)
	s := &state{kind: k, text: string(text)}
	if slices.Contains(k.definition.Upgrades, version) {
		return s, s.replace(&request{Op: opUpgrade, Version: version})
	} else if version != k.definition.Version {
		return nil, fmt.Errorf("the state is at version %d, and has no upgrade from version %d", k.definition.Version, version)
	}
	if err := k.checkSnapshot(text, readTrailer(tail)); err != nil {
		return nil, fmt.Errorf("%w; to spare the replay, raise the kind's version and give an upgrade", err)
	}
	return s, nil
}

// checkSnapshot fails unless this code would have built the same state, as far as can be told.
func (k *childKind) checkSnapshot(text []byte, t trailer) error {
	fields := objectOf(text)
	for name, initial := range k.fields {
		if fields[name] == nil && !slices.Contains(t.dropped, name) {
			return fmt.Errorf("the snapshot lacks the field %q", name)
		} else if t.maker == nil && lacksPart(initial, fields[name]) {
			return fmt.Errorf("the snapshot lacks a part of the field %q", name)
		}
	}
	switch {
	case t.maker == nil && !strings.Contains(k.definition.Initial, "\t"): // Version 5 kept no tabs.
		return nil
	case t.maker == nil || t.maker.Initial != k.maker.Initial:
		return errors.New("the initial state has changed since the snapshot")
	}
	for name, then := range t.maker.Events {
		if now := k.maker.Events[name]; then != "" && now != "" && now != then {
			return fmt.Errorf("the code of event %q has changed since the snapshot", name)
		}
	}
	return nil
}

// lacksPart reports whether an object lacks a field of an initial one, at any depth.
func lacksPart(initial, value []byte) bool {
	wanted := objectOf(initial)
	if len(wanted) == 0 {
		return false
	}
	fields := objectOf(value)
	for name, part := range wanted {
		if fields != nil && (fields[name] == nil || lacksPart(part, fields[name])) {
			return true
		}
	}
	return false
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

// Package exactjson stores a value as JSON, and gives it back just as it was.
//
// encoding/json drops a time's zone, a big.Float's precision, bytes that are not
// UTF-8, the difference between nil and empty, a slice's capacity and what lies in it, a field that its
// own IsZero omits, and that two places share memory. Where a value has any of these,
// its JSON is followed by a line with a list of patches, which put them back.
// A type's own methods for encoding are trusted.
package exactjson

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
)

// InexactError is for a value that has JSON, but could not come back whole from it.
type InexactError struct {
	error
	JSON []byte
}

// Marshal encodes what a pointer points to. It fails if the value could not come back whole.
func Marshal(pointer any) ([]byte, error) {
	data, err := json.Marshal(pointer)
	if err != nil {
		return nil, err
	}
	patches, err := findPatches(reflect.ValueOf(pointer))
	if err != nil {
		return nil, &InexactError{err, data}
	} else if len(patches) == 0 {
		return data, nil
	}
	line, err := json.Marshal(patches)
	return append(append(data, '\n'), line...), err
}

// JSON returns the part of Marshal's output that is the value's JSON.
func JSON(data []byte) []byte {
	plain, _, _ := bytes.Cut(data, []byte("\n"))
	return plain
}

// Patch completes a value that has been decoded from JSON(data).
func Patch(data []byte, pointer any) error {
	settle(pointer, times|capacities)
	_, line, found := bytes.Cut(data, []byte("\n"))
	if !found {
		return nil
	}
	var patches []patch
	if err := json.Unmarshal(line, &patches); err != nil {
		return fmt.Errorf("its patches: %w", err)
	}
	root := roots{reflect.ValueOf(pointer).Elem(), map[string]reflect.Value{}}
	for _, p := range patches {
		if err := p.applyTo(root); err != nil {
			return fmt.Errorf("its patch at %q: %w", p.At, err)
		}
	}
	return nil
}

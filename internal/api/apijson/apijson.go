// Package apijson is the JSON form of the public API: protojson's with proto
// field names, except that a bytes field named "data" is inline JSON when it
// holds JSON, and "data_base64" when it does not.
//
// Inline JSON keeps its numbers, escapes and key order. Only the white space
// between its tokens is dropped, and data that has any is given in both forms.
//
// It translates to and from a message's binary form, which spares it reflection; see journal/other-interfaces.md.
package apijson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
)

const (
	// MaxDepth is how deep the objects and arrays of a document may nest.
	MaxDepth = 200
	// maxInlineDepth leaves room for the messages around the data, so that
	// Unmarshal accepts whatever Marshal makes.
	maxInlineDepth = MaxDepth - 16

	inlineKey = "data"
	base64Key = "data_base64"
)

// generated is a message with code of its own for its binary form.
type generated interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Marshal encodes a message on one line.
func Marshal(m proto.Message) ([]byte, error) {
	var wire []byte
	var w writer
	if quick, ok := m.(generated); ok {
		wire, w.err = quick.MarshalVT()
	} else {
		wire, w.err = proto.Marshal(m)
	}
	w.out, w.values = make([]byte, 0, 2*len(wire)+128), make([]value, 0, 16)
	w.message(layoutOf(m.ProtoReflect().Descriptor()), wire)
	return w.out, w.err
}

// Unmarshal decodes one JSON object into m. An unknown field is an error.
func Unmarshal(document []byte, m proto.Message) error {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	if err := checkSyntax(document); err != nil {
		return err
	}
	r := reader{scanner: scanner{text: document}, out: make([]byte, 0, len(document))}
	if err := r.message(layoutOf(m.ProtoReflect().Descriptor())); err != nil {
		return err
	}
	if quick, ok := m.(generated); ok {
		proto.Reset(m)
		return quick.UnmarshalVT(r.out)
	}
	return proto.Unmarshal(r.out, m)
}

func checkSyntax(document []byte) error {
	switch s := (scanner{text: document}); {
	case !utf8.Valid(document):
		return errors.New("JSON must be UTF-8")
	case s.whole():
		return nil
	case s.deepest > MaxDepth:
		return fmt.Errorf("JSON is nested more than %d levels deep", MaxDepth)
	}
	return fmt.Errorf("malformed JSON: %w", json.Unmarshal(document, new(json.RawMessage)))
}

// HoldsJSON reports whether data is shown inline.
func HoldsJSON(data []byte) bool { return (&scanner{text: data}).holdsJSON() }

// Package apijson is the JSON form of the public API: protojson with proto
// field names, except that a bytes field named "data" is inline JSON when it
// holds JSON, and "data_base64" when it does not.
//
// Inline JSON keeps its numbers, escapes and key order. Only the white space
// between its tokens is dropped.
package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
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

// Marshal encodes a message on one line.
func Marshal(m proto.Message) ([]byte, error) {
	plain, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	if err != nil {
		return nil, err
	}
	r := rewriter{out: make([]byte, 0, len(plain)+len(plain)/16), data: showData}
	err = r.message(m.ProtoReflect().Descriptor(), plain, "")
	return r.out, err
}

// Unmarshal decodes one JSON object into m. An unknown field is an error.
func Unmarshal(document []byte, m proto.Message) error {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	if err := checkSyntax(document); err != nil {
		return err
	}
	r := rewriter{out: make([]byte, 0, base64.StdEncoding.EncodedLen(len(document))), data: hideData}
	if err := r.message(m.ProtoReflect().Descriptor(), bytes.TrimSpace(document), ""); err != nil {
		return err
	}
	if err := protojson.Unmarshal(r.out, m); err != nil {
		return errors.New(errorPrefix.ReplaceAllString(err.Error(), ""))
	}
	return nil
}

// errorPrefix matches protojson's place in the rewritten text, which the caller never saw.
var errorPrefix = regexp.MustCompile(`^proto:.?(syntax error )?(\(line \d+:\d+\): )?`)

func checkSyntax(document []byte) error {
	switch {
	case !utf8.Valid(document):
		return errors.New("JSON must be UTF-8")
	case depth(document) > MaxDepth:
		return fmt.Errorf("JSON is nested more than %d levels deep", MaxDepth)
	case json.Valid(document):
		return nil
	}
	return fmt.Errorf("malformed JSON: %w", json.Unmarshal(document, new(json.RawMessage)))
}

// showData turns protojson's base64 into the public form.
func showData(_ string, value []byte) (string, []byte, error) {
	data, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(value, `"`))
	if err != nil || !HoldsJSON(data) {
		return base64Key, value, err
	}
	return inlineKey, data, nil
}

// hideData turns the public form into protojson's base64.
func hideData(key string, value []byte) (string, []byte, error) {
	if key == base64Key {
		return inlineKey, value, nil
	}
	compact := appendCompact(make([]byte, 0, len(value)), value)
	quoted := append(make([]byte, 0, base64.StdEncoding.EncodedLen(len(compact))+2), '"')
	return inlineKey, append(base64.StdEncoding.AppendEncode(quoted, compact), '"'), nil
}

// HoldsJSON reports whether data is shown inline.
func HoldsJSON(data []byte) bool {
	if !utf8.Valid(data) || !json.Valid(data) || depth(data) > maxInlineDepth {
		return false
	}
	// A scalar with space around it, such as " 1", is more likely binary, and every byte of that counts.
	trimmed := bytes.TrimSpace(data)
	return len(trimmed) == len(data) || trimmed[0] == '{' || trimmed[0] == '['
}

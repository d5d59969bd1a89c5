package protocol

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// object is a JSON object whose values stay as they were written, so that no number is rounded.
type object map[string]jsontext.Value

// A controller's text may be in an 8-bit code page, which is no reason to lose its state.
var anyText = jsontext.AllowInvalidUTF8(true)

// raw encodes a value that cannot fail to.
func raw(value any) jsontext.Value {
	text, err := json.Marshal(value, json.Deterministic(true), anyText)
	if err != nil {
		panic(err)
	}
	return text
}

// SameJSON allows for another spelling of the same value, since a performer encodes its payload anew.
func SameJSON(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	x, y := jsontext.Value(a).Clone(), jsontext.Value(b).Clone()
	return x.Canonicalize() == nil && y.Canonicalize() == nil && bytes.Equal(x, y)
}

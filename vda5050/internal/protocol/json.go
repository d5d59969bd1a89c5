package protocol

import (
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

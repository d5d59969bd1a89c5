package apijson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// rewriter copies the well-formed JSON of a message, compacted, and passes each data field through a function.
type rewriter struct {
	out  bytes.Buffer
	data func(key string, value []byte) (string, []byte, error)
}

// message copies one object. path names it in errors.
func (r *rewriter) message(message protoreflect.MessageDescriptor, text []byte, path string) error {
	if message.ParentFile().Package() == "google.protobuf" || (path != "" && string(text) == "null") {
		return json.Compact(&r.out, text)
	}
	if text[0] != '{' {
		return fmt.Errorf("%s must be a JSON object", cmp.Or(path, "the document"))
	}
	return r.members(text, '}', func(key string, value []byte) error {
		return r.field(message, key, value, strings.TrimPrefix(path+"."+key, "."))
	})
}

func (r *rewriter) field(message protoreflect.MessageDescriptor, key string, value []byte, path string) (err error) {
	fields := message.Fields()
	field := cmp.Or(fields.ByTextName(key), fields.ByJSONName(key))
	if data := fields.ByName(inlineKey); isData(data) && (key == inlineKey || key == base64Key) {
		field = data
		if key, value, err = r.data(key, value); err != nil {
			return err
		}
	}
	if field == nil {
		return fmt.Errorf("unknown field %.100q; the fields there are %s", path, fieldNames(fields))
	}
	r.out.WriteString(`"` + key + `":`)
	switch {
	case field.Message() == nil || field.IsMap() || (field.IsList() && value[0] != '['):
		return json.Compact(&r.out, value)
	case field.IsList():
		return r.members(value, ']', func(_ string, item []byte) error { return r.message(field.Message(), item, path) })
	}
	return r.message(field.Message(), value, path)
}

// members writes the brackets and commas of an object or array, and leaves each member to each.
func (r *rewriter) members(text []byte, closer byte, each func(key string, value []byte) error) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	r.out.WriteByte(text[0])
	for first := true; decoder.More(); first = false {
		if !first {
			r.out.WriteByte(',')
		}
		var key string
		if closer == '}' {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			key, _ = token.(string)
		}
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		if err := each(key, value); err != nil {
			return err
		}
	}
	return r.out.WriteByte(closer)
}

func isData(field protoreflect.FieldDescriptor) bool {
	return field != nil && field.Kind() == protoreflect.BytesKind && !field.IsList()
}

func fieldNames(fields protoreflect.FieldDescriptors) string {
	names := make([]string, fields.Len())
	for i := range names {
		names[i] = fields.Get(i).TextName()
	}
	return strings.Join(names, ", ")
}

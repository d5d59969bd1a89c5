package apijson

import (
	"cmp"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// rewriter copies the well-formed JSON of a message, compacted, and passes each data field through a function.
type rewriter struct {
	out  []byte
	data func(key string, value []byte) (string, []byte, error)
}

// message copies one object. path names it in errors.
func (r *rewriter) message(message protoreflect.MessageDescriptor, text []byte, path string) error {
	if message.FullName() == "google.protobuf.Timestamp" && string(text) != "null" && protojson.Unmarshal(text, new(timestamppb.Timestamp)) != nil {
		return BadTime(path, string(text))
	}
	if message.ParentFile().Package() == "google.protobuf" || (path != "" && string(text) == "null") {
		r.out = appendCompact(r.out, text)
		return nil
	}
	if text[0] != '{' {
		return fmt.Errorf("%s must be a JSON object", cmp.Or(path, "the document"))
	}
	return r.members(text, func(key string, value []byte) error { return r.field(message, key, value, path) })
}

// BadTime is the error for a field whose value, as it was written, is not a time.
func BadTime(field, value string) error {
	return fmt.Errorf(`%s must be a time in the form of RFC 3339, such as "2027-01-05T10:42:00Z", not %.100s`, field, value)
}

func join(path, key string) string { return strings.TrimPrefix(path+"."+key, ".") }

func (r *rewriter) field(message protoreflect.MessageDescriptor, key string, value []byte, path string) (err error) {
	fields := message.Fields()
	field := fields.ByTextName(key)
	if field == nil {
		field = fields.ByJSONName(key)
	}
	if (key == inlineKey || key == base64Key) && isData(fields.ByName(inlineKey)) {
		field = fields.ByName(inlineKey)
		if key, value, err = r.data(key, value); err != nil {
			return err
		}
	}
	if field == nil {
		return fmt.Errorf("unknown field %.100q; the fields there are %s", join(path, key), fieldNames(fields))
	}
	r.out = append(append(append(r.out, '"'), key...), `":`...)
	switch {
	case field.Message() == nil || field.IsMap() || (field.IsList() && value[0] != '['):
		r.out = appendCompact(r.out, value)
		return nil
	case field.IsList():
		return r.members(value, func(_ string, item []byte) error { return r.message(field.Message(), item, join(path, key)) })
	}
	return r.message(field.Message(), value, join(path, key))
}

// members writes the brackets and commas of an object or array, and leaves each member to each.
func (r *rewriter) members(text []byte, each func(key string, value []byte) error) error {
	r.out = append(r.out, text[0])
	start := len(r.out)
	for key, value := range membersOf(text) {
		if len(r.out) > start {
			r.out = append(r.out, ',')
		}
		if err := each(key, value); err != nil {
			return err
		}
	}
	r.out = append(r.out, text[len(text)-1])
	return nil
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

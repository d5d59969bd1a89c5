package apijson

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// reader turns well-formed JSON into a message's binary form. It reads the usual values itself, and leaves the rest to protojson.
type reader struct {
	scanner
	out []byte
	// path has the keys that lead to the message that is being read.
	path [][]byte
}

func (r *reader) message(l *layout) error {
	if r.peek() != '{' {
		return fmt.Errorf("%s must be a JSON object", cmp.Or(r.pathTo(nil), "the document"))
	}
	var room [16]*field
	var dataKey, data []byte // Data may come in both forms, as it is written.
	seen, oneofs := room[:0], []protoreflect.OneofDescriptor(nil)
	for r.at++; r.more(); {
		key := unquote(r.next())
		r.peek()
		r.at++ // The colon.
		f := l.byName[string(key)]
		if f == nil {
			return fmt.Errorf("unknown field %.100q; the fields there are %s", r.pathTo(key), l.names())
		}
		if slices.Contains(seen, f) && (!f.data || bytes.Equal(key, dataKey) || dataKey == nil) {
			return fmt.Errorf("duplicate field %q", key)
		}
		seen = append(seen, f)
		if inline := f.data && string(key) == inlineKey; r.peek() == 'n' && !inline {
			r.next()
			continue
		}
		if oneof := f.descriptor.ContainingOneof(); oneof != nil {
			if slices.Contains(oneofs, oneof) {
				return fmt.Errorf("error parsing %q, oneof %s is already set", key, oneof.FullName())
			}
			oneofs = append(oneofs, oneof)
		}
		start := len(r.out)
		if err := r.field(l, f, key); err != nil {
			return err
		}
		switch {
		case !f.data:
		case dataKey == nil:
			dataKey, data = key, r.bytesAt(start)
		case !sameButForSpace(data, r.bytesAt(start)):
			return fmt.Errorf("duplicate field %q, which differs from %q", key, dataKey)
		case string(key) == inlineKey:
			r.out = r.out[:start] // The other form is exact.
		}
	}
	return nil
}

// bytesAt returns the value of the bytes field that was written at an offset.
func (r *reader) bytesAt(offset int) []byte {
	_, _, tag := protowire.ConsumeTag(r.out[offset:])
	value, _ := protowire.ConsumeBytes(r.out[offset+max(tag, 0):])
	return value
}

func sameButForSpace(a, b []byte) bool {
	return HoldsJSON(a) && HoldsJSON(b) && bytes.Equal(appendCompact(nil, a), appendCompact(nil, b))
}

func (r *reader) field(l *layout, f *field, key []byte) error {
	switch {
	case f.data && string(key) == inlineKey:
		r.spaced = false
		data := r.next()
		if r.spaced {
			data = appendCompact(nil, data)
		}
		r.out = protowire.AppendBytes(protowire.AppendTag(r.out, f.number, protowire.BytesType), data)
	case f.pairs:
		return r.delegate(l, f, key, r.next())
	case f.message != nil && !f.list:
		return r.nested(f, key)
	case f.message != nil && r.peek() == '[':
		for r.at++; r.more(); {
			if err := r.nested(f, key); err != nil {
				return err
			}
		}
	default:
		if text := r.next(); f.list || !r.scalar(f, text) {
			return r.delegate(l, f, key, text)
		}
	}
	return nil
}

func (r *reader) nested(f *field, key []byte) error {
	r.out, r.path = protowire.AppendTag(r.out, f.number, protowire.BytesType), append(r.path, key)
	start := len(r.out)
	err := r.message(f.message)
	var size [10]byte
	r.out, r.path = slices.Insert(r.out, start, protowire.AppendVarint(size[:0], uint64(len(r.out)-start))...), r.path[:len(r.path)-1]
	return err
}

// scalar reads a string without escapes, or a plain whole number, and reports whether the value was one.
func (r *reader) scalar(f *field, text []byte) bool {
	switch f.kind {
	case protoreflect.StringKind:
		if text[0] == '"' && bytes.IndexByte(text, '\\') < 0 {
			r.out = protowire.AppendBytes(protowire.AppendTag(r.out, f.number, protowire.BytesType), text[1:len(text)-1])
			return true
		}
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind:
		digits := bytes.Trim(text, `"`)
		n, err := strconv.ParseUint(string(digits), 10, 64)
		if err == nil && (digits[0] != '0' || len(digits) == 1) && (f.kind == protoreflect.Uint64Kind || n == uint64(uint32(n))) {
			r.out = protowire.AppendVarint(protowire.AppendTag(r.out, f.number, protowire.VarintType), n)
			return true
		}
	}
	return false
}

// errorPrefix matches protojson's place in a text that the caller never saw.
var errorPrefix = regexp.MustCompile(`^proto:.?(syntax error )?(\(line \d+:\d+\): )?`)

// delegate has protojson read a message with only this field.
func (r *reader) delegate(l *layout, f *field, key, text []byte) (err error) {
	if f.time && !f.list && protojson.Unmarshal(text, new(timestamppb.Timestamp)) != nil {
		return BadTime(r.pathTo(key), string(text))
	}
	alone := dynamicpb.NewMessage(l.descriptor)
	if err := protojson.Unmarshal(slices.Concat([]byte(`{"`+f.name+`":`), text, []byte("}")), alone); err != nil {
		return errors.New(errorPrefix.ReplaceAllString(err.Error(), ""))
	}
	r.out, err = proto.MarshalOptions{}.MarshalAppend(r.out, alone)
	return err
}

// BadTime is the error for a field whose value, as it was written, is not a time.
func BadTime(field, value string) error {
	return fmt.Errorf(`%s must be a time in the form of RFC 3339, such as "2027-01-05T10:42:00Z", not %.100s`, field, value)
}

// pathTo names a key, or the message itself if that is nil.
func (r *reader) pathTo(key []byte) string {
	path := r.path
	if key != nil {
		path = append(slices.Clone(path), key)
	}
	return string(bytes.Join(path, []byte(".")))
}

func (l *layout) names() string {
	names := make([]string, len(l.fields))
	for i, f := range l.fields {
		names[i] = f.name
	}
	return strings.Join(names, ", ")
}

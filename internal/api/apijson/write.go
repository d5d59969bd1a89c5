package apijson

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// writer turns a message's binary form, as this program has just encoded it, into JSON.
type writer struct {
	out []byte
	// values is a stack of the fields of the messages that are being written.
	values []value
	err    error
}

// value is a field's value, or one item of its list.
type value struct {
	field  *field
	number uint64
	bytes  []byte
}

func (w *writer) message(l *layout, wire []byte) {
	base := len(w.values)
	w.gather(l, wire)
	values := w.values[base:]
	slices.SortStableFunc(values, func(a, b value) int {
		if a.field == b.field && a.field.pairs {
			return bytes.Compare(a.half(1).bytes, b.half(1).bytes)
		}
		return a.field.index - b.field.index
	})
	w.out = append(w.out, '{')
	for i, v := range values {
		f := v.field
		if i > 0 {
			w.out = append(w.out, ',')
		}
		if f.data {
			w.data(v.bytes)
			continue
		}
		if i == 0 || values[i-1].field != f {
			if w.key(f.name); f.list {
				w.out = append(w.out, '[')
			} else if f.pairs {
				w.out = append(w.out, '{')
			}
		}
		w.value(v)
		if last := i == len(values)-1 || values[i+1].field != f; last && f.list {
			w.out = append(w.out, ']')
		} else if last && f.pairs {
			w.out = append(w.out, '}')
		}
	}
	w.out, w.values = append(w.out, '}'), w.values[:base]
}

// gather pushes the values of the fields that it knows.
func (w *writer) gather(l *layout, wire []byte) {
	for len(wire) > 0 {
		number, form, size := protowire.ConsumeTag(wire)
		if size < 0 {
			return
		}
		f := l.byNumber[number]
		v, rest := cutValue(f, number, form, wire[size:])
		switch wire = rest; {
		case f == nil:
		case form == f.wireType():
			w.values = append(w.values, v)
		case f.list && form == protowire.BytesType:
			for packed := v.bytes; len(packed) > 0; w.values = append(w.values, v) {
				v, packed = cutValue(f, number, f.wireType(), packed)
			}
		}
	}
}

func cutValue(f *field, number protowire.Number, form protowire.Type, wire []byte) (v value, rest []byte) {
	var size int
	switch v.field = f; form {
	case protowire.VarintType:
		v.number, size = protowire.ConsumeVarint(wire)
	case protowire.Fixed64Type:
		v.number, size = protowire.ConsumeFixed64(wire)
	case protowire.Fixed32Type:
		var n uint32
		n, size = protowire.ConsumeFixed32(wire)
		v.number = uint64(n)
	case protowire.BytesType:
		v.bytes, size = protowire.ConsumeBytes(wire)
	default:
		size = protowire.ConsumeFieldValue(number, form, wire)
	}
	if size < 0 {
		return value{field: f}, nil // Only unknown fields, which were never checked, can be cut short.
	}
	return v, wire[size:]
}

// half is the key of a map's item, which has the number 1, or its value.
func (v value) half(wanted protowire.Number) value {
	for wire := v.bytes; len(wire) > 0; {
		number, form, size := protowire.ConsumeTag(wire)
		if size < 0 {
			break
		}
		var half value
		if half, wire = cutValue(v.field, number, form, wire[size:]); number == wanted {
			return half
		}
	}
	return value{field: v.field}
}

func (w *writer) key(name string) { w.out = append(append(append(w.out, '"'), name...), `":`...) }

func (w *writer) value(v value) {
	switch f := v.field; f.kind {
	case protoreflect.MessageKind:
		switch {
		case f.time:
			w.time(v)
		case f.pairs:
			w.text(v.half(1))
			w.out = append(w.out, ':')
			w.text(v.half(2))
		default:
			w.message(f.message, v.bytes)
		}
	case protoreflect.StringKind:
		w.text(v)
	case protoreflect.BytesKind:
		w.base64(v.bytes)
	case protoreflect.BoolKind:
		w.out = strconv.AppendBool(w.out, v.number != 0)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		w.out = append(strconv.AppendUint(append(w.out, '"'), v.number, 10), '"')
	case protoreflect.Int64Kind:
		w.out = append(strconv.AppendInt(append(w.out, '"'), int64(v.number), 10), '"')
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind, protoreflect.Int32Kind:
		w.out = strconv.AppendInt(w.out, int64(v.number), 10)
	case protoreflect.Sint32Kind:
		w.out = strconv.AppendInt(w.out, protowire.DecodeZigZag(v.number), 10)
	case protoreflect.EnumKind:
		if named := f.descriptor.Enum().Values().ByNumber(protoreflect.EnumNumber(v.number)); named != nil {
			w.out = append(append(append(w.out, '"'), named.Name()...), '"')
		} else {
			w.out = strconv.AppendInt(w.out, int64(v.number), 10)
		}
	default:
		w.err = fmt.Errorf("%s is of a kind that has no JSON form here", f.descriptor.FullName())
	}
}

func (w *writer) base64(data []byte) {
	w.out = append(base64.StdEncoding.AppendEncode(append(w.out, '"'), data), '"')
}

func (w *writer) data(data []byte) {
	switch s := (scanner{text: data}); {
	case !s.holdsJSON():
		w.key(base64Key)
		w.base64(data)
	case s.spaced:
		w.key(base64Key)
		w.base64(data)
		w.out = append(w.out, ',')
		w.key(inlineKey)
		w.out = appendCompact(w.out, data)
	default:
		w.key(inlineKey)
		w.out = append(w.out, data...)
	}
}

var shortEscapes = map[byte]byte{'"': '"', '\\': '\\', '\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't'}

func (w *writer) text(v value) {
	if !utf8.Valid(v.bytes) {
		w.err = fmt.Errorf("%s is not valid UTF-8", v.field.descriptor.FullName())
	}
	w.out = append(w.out, '"')
	for _, c := range v.bytes {
		if plain[c] {
			w.out = append(w.out, c)
		} else if short := shortEscapes[c]; short != 0 {
			w.out = append(w.out, '\\', short)
		} else {
			w.out = fmt.Appendf(w.out, `\u%04x`, c)
		}
	}
	w.out = append(w.out, '"')
}

// time gives 0, 3, 6 or 9 digits after the second.
func (w *writer) time(v value) {
	var at timestamppb.Timestamp
	for wire := v.bytes; len(wire) > 0; {
		number, form, size := protowire.ConsumeTag(wire)
		if size < 0 {
			break
		}
		var part value
		if part, wire = cutValue(nil, number, form, wire[size:]); number == 1 {
			at.Seconds = int64(part.number)
		} else if number == 2 {
			at.Nanos = int32(part.number)
		}
	}
	if !at.IsValid() {
		w.err = fmt.Errorf("%s is not a valid time", v.field.descriptor.FullName())
	}
	w.out = at.AsTime().AppendFormat(append(w.out, '"'), "2006-01-02T15:04:05.000000000")
	for _, zeros := range []string{"000", "000", ".000"} {
		w.out = bytes.TrimSuffix(w.out, []byte(zeros))
	}
	w.out = append(w.out, `Z"`...)
}

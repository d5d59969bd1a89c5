package apijson

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// layout is what the codec needs of a message's descriptor, whose own methods are slow.
type layout struct {
	descriptor protoreflect.MessageDescriptor
	fields     []*field
	byNumber   map[protowire.Number]*field
	// byName has both forms of each name.
	byName map[string]*field
}

type field struct {
	descriptor protoreflect.FieldDescriptor
	number     protowire.Number
	index      int
	name       string
	kind       protoreflect.Kind
	// data says that it is shown inline if it holds JSON.
	list, data, time bool
	// pairs says that it is a map, which is always of texts.
	pairs bool
	// message is nil for a scalar and for a time.
	message *layout
}

// layouts holds only whole ones, by the message's name.
var layouts sync.Map

func layoutOf(message protoreflect.MessageDescriptor) *layout {
	if known, found := layouts.Load(message.FullName()); found {
		return known.(*layout)
	}
	l := build(message, map[protoreflect.FullName]*layout{})
	layouts.Store(message.FullName(), l)
	return l
}

func build(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*layout) *layout {
	if l := begun[message.FullName()]; l != nil {
		return l
	}
	l := &layout{descriptor: message, byNumber: map[protowire.Number]*field{}, byName: map[string]*field{}}
	begun[message.FullName()] = l
	for i := range message.Fields().Len() {
		d := message.Fields().Get(i)
		f := &field{descriptor: d, number: d.Number(), index: i, name: d.TextName(), kind: d.Kind(), list: d.IsList(), pairs: d.IsMap()}
		f.data = f.name == inlineKey && f.kind == protoreflect.BytesKind && !f.list
		if f.time = d.Message() != nil && d.Message().FullName() == "google.protobuf.Timestamp"; d.Message() != nil && !f.time {
			f.message = build(d.Message(), begun)
		}
		l.fields, l.byNumber[f.number], l.byName[f.name], l.byName[d.JSONName()] = append(l.fields, f), f, f, f
		if f.data {
			l.byName[base64Key] = f
		}
	}
	return l
}

// wireType is that of one value, in a list or not.
func (f *field) wireType() protowire.Type {
	switch f.kind {
	case protoreflect.Fixed64Kind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind:
		return protowire.Fixed32Type
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	}
	return protowire.VarintType
}

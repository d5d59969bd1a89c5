package schema

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Strip clears the fields that a version lacks, or that hold a value which it lacks, at any depth. It enters neither maps nor encoded messages.
func Strip(message proto.Message, version uint32) {
	m := message.ProtoReflect()
	m.Range(func(f protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case FieldSince(f) > version, f.Enum() != nil && newestValue(f, value) > version:
			m.Clear(f)
		case f.Message() == nil || f.IsMap():
		case f.IsList():
			for i := range value.List().Len() {
				Strip(value.List().Get(i).Message().Interface(), version)
			}
		default:
			Strip(value.Message().Interface(), version)
		}
		return true
	})
}

// newestValue is the latest version that added a value which a field of an enum holds.
func newestValue(f protoreflect.FieldDescriptor, held protoreflect.Value) (newest uint32) {
	note := func(v protoreflect.Value) {
		if known := f.Enum().Values().ByNumber(v.Enum()); known != nil {
			newest = max(newest, ValueSince(known))
		}
	}
	if !f.IsList() {
		note(held)
		return newest
	}
	for i := range held.List().Len() {
		note(held.List().Get(i))
	}
	return newest
}

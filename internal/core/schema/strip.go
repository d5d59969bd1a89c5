package schema

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Strip clears the fields that a version lacks, at any depth. It enters neither maps nor encoded messages.
func Strip(message proto.Message, version uint32) {
	m := message.ProtoReflect()
	m.Range(func(f protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case FieldSince(f) > version:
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

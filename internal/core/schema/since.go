// Package schema knows which version added each field and enum value of Tessel's messages,
// and finds those in an encoded message that an earlier version lacks.
package schema

import (
	"cmp"
	_ "embed" // For released.
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
)

//go:embed released.txt
var releasedText string

type part struct {
	of     protoreflect.FullName
	number int32
}

// released has the parts from before the marks of since.proto. It never changes.
var released = sync.OnceValue(func() map[part]uint32 {
	parts := map[part]uint32{}
	for line := range strings.Lines(releasedText) {
		if words := strings.Fields(line); words[0] != "#" {
			for _, number := range words[2:] {
				parts[part{protoreflect.FullName(words[0]), int32(mustNumber(number))}] = uint32(mustNumber(words[1]))
			}
		}
	}
	return parts
})

func mustNumber(word string) int {
	number, err := strconv.Atoi(word)
	if err != nil {
		panic(err)
	}
	return number
}

// isOwn is false for well-known types, and for a map's key and value, which are as old as what holds them.
func isOwn(d protoreflect.Descriptor) bool {
	message, _ := d.(protoreflect.MessageDescriptor)
	return d.ParentFile().Package().Parent() == "tessel" && (message == nil || !message.IsMapEntry())
}

func mark(d protoreflect.Descriptor, option protoreflect.ExtensionType) uint32 {
	return proto.GetExtension(d.Options(), option).(uint32)
}

// FieldSince returns the version that added a field, or 0 if nothing says.
func FieldSince(f protoreflect.FieldDescriptor) uint32 {
	of := f.ContainingMessage()
	if !isOwn(of) {
		return version.First
	}
	return cmp.Or(released()[part{of.FullName(), int32(f.Number())}], mark(f, tesselv1.E_Since), mark(of, tesselv1.E_MessageSince))
}

// ValueSince is FieldSince for a value of an enum.
func ValueSince(v protoreflect.EnumValueDescriptor) uint32 {
	of := v.Parent()
	if !isOwn(of) {
		return version.First
	}
	return cmp.Or(released()[part{of.FullName(), int32(v.Number())}], mark(v, tesselv1.E_ValueSince), mark(of, tesselv1.E_EnumSince))
}

// Since returns the version that added the field or value that a Screen has named.
func Since(name protoreflect.FullName) uint32 {
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if value, is := found.(protoreflect.EnumValueDescriptor); is {
		return ValueSince(value)
	}
	return FieldSince(found.(protoreflect.FieldDescriptor))
}

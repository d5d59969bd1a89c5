package schema

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// encoded names the fields of bytes that hold a message.
var encoded = map[protoreflect.FullName]proto.Message{
	"tessel.cluster.Batch.commands":     new(pb.Command),
	"tessel.cluster.Ask.commands":       new(pb.Command),
	"tessel.cluster.Step.entry":         new(tesselv1.Entry),
	"tessel.cluster.Upload.entries":     new(tesselv1.Entry),
	"tessel.cluster.SpooledStep.entry":  new(tesselv1.Entry),
	"tessel.v1.JournalEntry.raw":        new(tesselv1.Entry),
	"tessel.cluster.LogEntries.batches": new(pb.Batch),
}

// A Screen finds what a version lacks in encoded messages of one type, at any depth. It enters only
// the fields that can hold some, so the newest version's costs nothing. A nil Screen finds nothing.
type Screen struct {
	// fields is indexed by number.
	fields []*field
}

// field is one that is too new, or that can hold what is.
type field struct {
	// newer names it, if it is too new itself.
	newer  protoreflect.FullName
	values map[uint64]protoreflect.FullName
	inner  *Screen
}

// ForLog returns the screen for what replicas of a version must all apply alike.
func ForLog(of proto.Message, version uint32) *Screen {
	return builder{version, false, map[protoreflect.FullName]*Screen{}}.screen(of.ProtoReflect().Descriptor())
}

// ForHost returns the screen for what a host of a version is given. It passes advisory fields.
func ForHost(of proto.Message, version uint32) *Screen {
	return builder{version, true, map[protoreflect.FullName]*Screen{}}.screen(of.ProtoReflect().Descriptor())
}

type builder struct {
	version        uint32
	passesAdvisory bool
	built          map[protoreflect.FullName]*Screen
}

func (b builder) screen(of protoreflect.MessageDescriptor) *Screen {
	if s, met := b.built[of.FullName()]; met {
		return s
	}
	s := new(Screen)
	b.built[of.FullName()] = s // A type may hold itself.
	for i := range of.Fields().Len() {
		d := of.Fields().Get(i)
		if f := b.field(d); f != nil {
			s.fields = append(s.fields, make([]*field, max(0, int(d.Number())+1-len(s.fields)))...)
			s.fields[d.Number()] = f
		}
	}
	if s.fields == nil {
		b.built[of.FullName()] = nil
	}
	return b.built[of.FullName()]
}

func (b builder) field(d protoreflect.FieldDescriptor) *field {
	f := field{values: map[uint64]protoreflect.FullName{}}
	switch {
	case b.passesAdvisory && proto.GetExtension(d.Options(), tesselv1.E_Advisory).(bool):
	case FieldSince(d) > b.version:
		f.newer = d.FullName()
	case encoded[d.FullName()] != nil:
		f.inner = b.screen(encoded[d.FullName()].ProtoReflect().Descriptor())
	case d.Message() != nil:
		f.inner = b.screen(d.Message())
	case d.Enum() != nil:
		for i := range d.Enum().Values().Len() {
			value := d.Enum().Values().Get(i)
			if passes := b.passesAdvisory && proto.GetExtension(value.Options(), tesselv1.E_ValueAdvisory).(bool); !passes && ValueSince(value) > b.version {
				f.values[uint64(value.Number())] = value.FullName()
			}
		}
	}
	if f.newer == "" && f.inner == nil && len(f.values) == 0 {
		return nil
	}
	return &f
}

// Newer names the first field or value that the screen's version lacks, or returns "".
// What does not parse is left to the decoder, which every version refuses alike.
func (s *Screen) Newer(message []byte) protoreflect.FullName {
	return s.newer(message, protowire.DefaultRecursionLimit)
}

func (s *Screen) newer(message []byte, depth int) protoreflect.FullName {
	for s != nil && len(message) > 0 && depth > 0 {
		number, wire, tagSize := protowire.ConsumeTag(message)
		if tagSize < 0 {
			break
		}
		size := protowire.ConsumeFieldValue(number, wire, message[tagSize:])
		if size < 0 {
			break
		}
		if int(number) < len(s.fields) && s.fields[number] != nil {
			if name := s.fields[number].find(wire, message[tagSize:tagSize+size], depth); name != "" {
				return name
			}
		}
		message = message[tagSize+size:]
	}
	return ""
}

func (f *field) find(wire protowire.Type, value []byte, depth int) protoreflect.FullName {
	if f.newer != "" {
		return f.newer
	}
	if wire == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	if f.inner != nil {
		return f.inner.newer(value, depth-1)
	}
	for len(value) > 0 { // A list of values is packed.
		number, size := protowire.ConsumeVarint(value)
		if size < 0 || f.values[number] != "" {
			return f.values[number]
		}
		value = value[size:]
	}
	return ""
}

// FirstScreened is the oldest version that a site has run beside a later format. Its logs are judged by what that was given.
const FirstScreened = 4

// Screens has a Screen for each version from FirstScreened on.
type Screens [version.Current + 1]*Screen

// Each makes them with ForLog or ForHost.
func Each(build func(proto.Message, uint32) *Screen, of proto.Message) (all Screens) {
	for v := uint32(FirstScreened); v < version.Current; v++ {
		all[v] = build(of, v)
	}
	return all
}

// Of takes a version that is older or newer than all for the nearest.
func (s *Screens) Of(v uint32) *Screen { return s[min(max(v, FirstScreened), version.Current)] }

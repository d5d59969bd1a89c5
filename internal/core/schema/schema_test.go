package schema

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestEveryFieldAndValueHasItsFirstVersion(t *testing.T) {
	known := func(since uint32) bool { return since >= version.First && since <= version.Current }
	met := map[part]bool{}
	protoregistry.GlobalTypes.RangeMessages(func(m protoreflect.MessageType) bool {
		for i := range m.Descriptor().Fields().Len() {
			f := m.Descriptor().Fields().Get(i)
			met[part{m.Descriptor().FullName(), int32(f.Number())}] = true
			assert.True(t, known(FieldSince(f)), "mark %s with [(tessel.v1.since) = %d], or its message with (tessel.v1.message_since)", f.FullName(), version.Current)
		}
		for i := range m.Descriptor().ReservedRanges().Len() {
			span := m.Descriptor().ReservedRanges().Get(i)
			for number := span[0]; number < span[1] && isOwn(m.Descriptor()); number++ {
				met[part{m.Descriptor().FullName(), int32(number)}] = true
			}
		}
		return true
	})
	protoregistry.GlobalTypes.RangeEnums(func(e protoreflect.EnumType) bool {
		for i := range e.Descriptor().Values().Len() {
			v := e.Descriptor().Values().Get(i)
			met[part{e.Descriptor().FullName(), int32(v.Number())}] = true
			assert.True(t, known(ValueSince(v)), "mark %s with [(tessel.v1.value_since) = %d], or its enum with (tessel.v1.enum_since)", v.FullName(), version.Current)
		}
		return true
	})
	for gone := range released() {
		assert.True(t, met[gone], "%s has lost number %d; reserve it, or a later field would pass for a released one", gone.of, gone.number)
	}
}

func TestEachEncodedFieldExists(t *testing.T) {
	for name := range encoded {
		d, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
		require.NoError(t, err, name)
		require.Equal(t, protoreflect.BytesKind, d.(protoreflect.FieldDescriptor).Kind(), name)
	}
}

func step(entry *tesselv1.Entry) []byte {
	return pb.Encode(&pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Subject: "yard/log/a", Entry: pb.Encode(entry)}}})
}

func TestAScreenFindsWhatIsNewerAtAnyDepth(t *testing.T) {
	trial := &pb.Command{Command: &pb.Command_Trial{Trial: &pb.Trial{Input: pb.TrialInput_LINGERING_INPUT}}}
	for name, command := range map[protoreflect.FullName][]byte{
		"tessel.cluster.Command.archive_marked": pb.Encode(&pb.Command{Command: &pb.Command_ArchiveMarked{ArchiveMarked: 1}}),
		"tessel.v1.Entry.echo_until_unix_ms":    step(&tesselv1.Entry{Position: 1, EchoUntilUnixMs: 1}),
		"tessel.cluster.LINGERING_INPUT":        pb.Encode(trial),
	} {
		require.Equal(t, name, ForLog(new(pb.Command), 3).Newer(command))
		require.Empty(t, ForLog(new(pb.Command), 4).Newer(command), name)
	}
	require.Empty(t, ForLog(new(pb.Command), version.First).Newer(step(&tesselv1.Entry{Position: 1})))
}

func TestAHostMayIgnoreAnAdvisoryField(t *testing.T) {
	presence := pb.Encode(&pb.Presence{ActiveFormat: 5})
	require.NotEmpty(t, ForLog(new(pb.Presence), 4).Newer(presence))
	require.Empty(t, ForHost(new(pb.Presence), 4).Newer(presence))
}

func FuzzAScreenTakesAnyBytes(f *testing.F) {
	f.Add(step(&tesselv1.Entry{Position: 1, EchoUntilUnixMs: 1}))
	first, newest := ForLog(new(pb.Command), version.First), ForLog(new(pb.Command), version.Current)
	f.Fuzz(func(t *testing.T, command []byte) {
		first.Newer(command)
		require.Empty(t, newest.Newer(command))
	})
}

func BenchmarkScreen(b *testing.B) {
	command := step(&tesselv1.Entry{
		Position: 1000, Epoch: 2, Run: 1 << 60, Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "lane", Sequence: 7}},
		Events: []*tesselv1.Event{{Data: make([]byte, 100)}}, Commitments: []*tesselv1.CommitmentChange{{Id: "c-1"}},
	})
	for name, format := range map[string]uint32{"three": 3, "previous": FirstScreened, "current": version.Current} {
		b.Run(name, func(b *testing.B) {
			s := ForLog(new(pb.Command), format)
			for b.Loop() {
				s.Newer(command)
			}
		})
	}
}

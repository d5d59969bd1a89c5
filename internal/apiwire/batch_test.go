package apiwire_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
)

func TestADecodedBatchKeepsNothingOfItsBuffer(t *testing.T) {
	// Every field of text or bytes is set, so that one added later is tried too.
	full := new(tesselv1.SendRequest).ProtoReflect()
	for fields, i := full.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		if field := fields.Get(i); field.Kind() == protoreflect.StringKind {
			full.Set(field, protoreflect.ValueOfString(string(field.Name())))
		} else if field.Kind() == protoreflect.BytesKind {
			full.Set(field, protoreflect.ValueOfBytes([]byte(field.Name())))
		}
	}
	sent := &tesselv1.SendBatch{Requests: []*tesselv1.SendRequest{full.Interface().(*tesselv1.SendRequest), {Command: "alone"}, {}}, Tags: []uint64{7, 8, 9}}
	encoded, err := sent.MarshalVT()
	require.NoError(t, err)

	got := new(tesselv1.SendBatch)
	require.NoError(t, apiwire.Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, got))
	clear(encoded)
	require.True(t, proto.Equal(sent, got), "%v", got)
}

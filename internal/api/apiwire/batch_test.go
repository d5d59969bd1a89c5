package apiwire_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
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

// Whatever the codec accepts is what the generated decoder makes of it, and outlasts its buffer.
func FuzzBatch(f *testing.F) {
	requests := []*tesselv1.SendRequest{{Subject: "s/k/a", Command: "run", Data: []byte("small")}, {Data: make([]byte, 2<<10)}, {}}
	seed, err := (&tesselv1.SendBatch{Requests: requests, Tags: []uint64{1, 2, 3}, HeardMs: 4}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, wire []byte) {
		want, got, buffer := new(tesselv1.SendBatch), new(tesselv1.SendBatch), append(mem.SliceBuffer(nil), wire...)
		if (apiwire.Codec{}).Unmarshal(mem.BufferSlice{buffer}, got) != nil {
			return
		}
		clear(buffer)
		require.NoError(t, want.UnmarshalVT(wire))
		require.True(t, proto.Equal(want, got), "%v", got)
	})
}

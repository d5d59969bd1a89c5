package pb_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func FuzzARecordedEntryHasTheEventsOfTheWholeOne(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{0x3a, 0x05})
	f.Add(pb.Encode(&tesselv1.Entry{
		Position: 7, Epoch: 2, Run: 9, Time: &timestamppb.Timestamp{Seconds: 5, Nanos: 6}, NewForm: true, Takes: 3,
		Request: &tesselv1.Handled{Digest: 4}, Events: []*tesselv1.Event{{Type: "a", Version: 2, Data: []byte("x")}, {Type: "b"}},
	}))
	f.Add(pb.Encode(&tesselv1.Entry{Position: 8, Retires: &tesselv1.Retirement{}}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		whole, part := new(tesselv1.Entry), &tesselv1.Entry{Position: 1, NewForm: true, Events: []*tesselv1.Event{{Type: "earlier"}}}
		err := pb.DecodeRecorded(part, raw)
		if proto.Unmarshal(raw, whole) != nil || new(tesselv1.Entry).UnmarshalVT(raw) != nil {
			return
		}
		require.NoError(t, err)
		part.Time = nil
		want := &tesselv1.Entry{Position: whole.Position, Run: whole.Run, NewForm: whole.NewForm, Events: whole.Events}
		if whole.Retires != nil {
			want.Retires = &tesselv1.Retirement{}
		}
		require.True(t, proto.Equal(want, part), "%v", part)
	})
}

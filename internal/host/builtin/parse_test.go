package builtin

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestParsingInPlaceAgreesWithTheGeneratedDecoder(t *testing.T) {
	random, room, lent := rand.New(rand.NewPCG(1, 2)), new(callRoom), new(kind.Room)
	parts := []*tesselv1.Append{
		{Events: []*tesselv1.Event{{Type: "moved", Version: 2, Data: []byte("far")}}}, {Events: []*tesselv1.Event{{}}},
		{Commitments: []*tesselv1.Call{{Target: "crane", Key: "k"}}}, {Commitments: []*tesselv1.Call{{Data: []byte("x")}}},
		{ExpectedPosition: new(uint64(7))}, {Retire: true},
	}
	for range 5000 {
		var data []byte
		for range random.IntN(7) {
			data = append(data, pb.Encode(parts[random.IntN(len(parts))])...)
		}
		if len(data) > 0 && random.IntN(3) == 0 {
			data[random.IntN(len(data))] = byte(random.IntN(256))
			data = data[:1+random.IntN(len(data))]
		}
		want, got := new(tesselv1.Append), new(tesselv1.Append)
		wantErr, err := want.UnmarshalVT(data), parse(got, data, &kind.Output{Room: lent}, room)
		if require.Equal(t, wantErr == nil, err == nil, "%x", data); err == nil {
			require.Equal(t, pb.Encode(want), pb.Encode(got), "%x", data)
		}
	}
}

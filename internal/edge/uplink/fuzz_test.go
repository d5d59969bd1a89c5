package uplink

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A call that is put together is within the limit, and survives being split and joined again.
func FuzzJoiner(f *testing.F) {
	for _, size := range []int{1, 2 * compressBytes} {
		up := split(&pb.Call{Call: &pb.Call_Send{Send: &tesselv1.SendRequest{Subject: "a/b/c", Data: bytes.Repeat([]byte("ab"), size)}}}, false)[0]
		f.Add(up.Body[:3], up.Body[3:], up.Compressed)
	}
	f.Fuzz(func(t *testing.T, first, second []byte, compressed bool) {
		var joiner Joiner
		_, _, _ = joiner.Add(&pb.Up{Body: first, More: true})
		call, size, err := joiner.Add(&pb.Up{Body: second, Compressed: compressed})
		if err != nil {
			return
		}
		require.LessOrEqual(t, size, MaxCallBytes)
		var again *pb.Call
		for _, piece := range split(call, false) {
			again, _, err = joiner.Add(piece)
			require.NoError(t, err)
		}
		require.Equal(t, pb.Encode(call), pb.Encode(again))
	})
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

func TestAnUnknownCommandCostsItsBatchNothing(t *testing.T) {
	known := func(run uint64) []byte {
		return pb.Encode(&pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: run}}})
	}
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 9999, protowire.BytesType), nil)
	var got []*pb.Result
	s := screen([][]byte{known(1), unknown, unknown, known(2), unknown, known(3)}, func(results []*pb.Result) { got = results }, shard.BatchFormat, new(tenure).putOff)
	require.Equal(t, [][]byte{known(1), known(2), known(3)}, s.commands)

	s.done([]*pb.Result{{Epoch: 1}, {Epoch: 2}, {Epoch: 3}})
	require.Len(t, got, 6)
	for i, epoch := range []uint64{1, 0, 0, 2, 0, 3} {
		require.Equal(t, epoch, got[i].Epoch)
		require.Equal(t, epoch == 0, got[i].Verdict == pb.Verdict_REFUSED)
	}
	s.done(nil)
	require.Nil(t, got, "an unknown outcome is unknown for all")
}

package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

var (
	knownCommand = pb.Encode(&pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: 1}}})
	// laterCommands are what a later version might send: new kinds, and an old kind with a new condition.
	laterCommands = [][]byte{withField(nil, 200), withField(nil, 5000), withField(knownCommand, 200)}
)

func withField(command []byte, number protowire.Number) []byte {
	return protowire.AppendBytes(protowire.AppendTag(append([]byte{}, command...), number, protowire.BytesType), nil)
}

func TestAnUnknownCommandStopsTheMachine(t *testing.T) {
	for _, command := range laterCommands {
		r := newRig(t)
		_, err := r.machine.Apply(r.tables, []*pb.Batch{{Format: shard.BatchFormat, Commands: [][]byte{command}}}, 0)
		require.ErrorContains(t, err, "which this version does not know")
	}
}

func TestTheFirstRulesRefuseAnUnknownCommand(t *testing.T) {
	r := newRig(t)
	applied, err := r.machine.Apply(r.tables, []*pb.Batch{{Format: shard.FirstFormat, Commands: laterCommands[:1]}}, 0)
	require.NoError(t, err)
	require.Equal(t, pb.Verdict_REFUSED, applied.Results[0][0].Verdict)
}

func TestALeaderScreensOutWhatItsRulesLack(t *testing.T) {
	for _, command := range laterCommands {
		require.Equal(t, pb.Verdict_REFUSED, shard.Screen(command, shard.BatchFormat).GetVerdict())
	}
	newer := pb.Encode(&pb.Command{Command: &pb.Command_Unpark{Unpark: new(pb.Unpark)}})
	require.NotNil(t, shard.Screen(newer, shard.FirstFormat))
	require.Nil(t, shard.Screen(newer, shard.BatchFormat))
	require.Nil(t, shard.Screen(knownCommand, shard.FirstFormat))
}

func FuzzWhatALeaderLetsThroughStopsNoMachine(f *testing.F) {
	for _, command := range append(laterCommands, knownCommand, nil, []byte{0xff}, append(withField(nil, 200), 0xff)) {
		f.Add(command)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		if shard.Screen(command, shard.BatchFormat) == nil {
			r := newRig(t)
			_, err := r.machine.Apply(r.tables, []*pb.Batch{{Format: shard.BatchFormat, Commands: [][]byte{command}}}, 0)
			require.NoError(t, err)
		}
	})
}

func TestAShardRemembersItsRules(t *testing.T) {
	r := newRig(t)
	_, err := r.machine.Apply(r.tables, []*pb.Batch{{Format: shard.BatchFormat}, {Format: shard.FirstFormat}}, 0)
	require.NoError(t, err)
	reopened, err := shard.Open(r.tables)
	require.NoError(t, err)
	require.EqualValues(t, shard.BatchFormat, reopened.Rules())

	r.tables.Put([]byte("V"), []byte{7: shard.BatchFormat + 1})
	_, err = shard.Open(r.tables)
	require.ErrorContains(t, err, "follows rules of format")
}

func TestAReleasesCommandsPassTheScreenOfItsFormat(t *testing.T) {
	for command, since := range map[*pb.Command]uint32{
		{Command: &pb.Command_Archived{Archived: 1}}:             3,
		{Command: &pb.Command_Sending{Sending: new(pb.Sending)}}: 3,
		{Command: &pb.Command_ArchiveMarked{ArchiveMarked: 1}}:   4,
	} {
		require.Nil(t, shard.Screen(pb.Encode(command), since), command)
		require.NotNil(t, shard.Screen(pb.Encode(command), since-1), command)
	}
}

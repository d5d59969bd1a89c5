package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestALeaderScreensOutANewerFieldInsideAnEntry(t *testing.T) {
	open := &tesselv1.CommitmentChange_Open{Open: &tesselv1.Promise{Action: "lift", Destination: "north"}}
	entry := pb.Encode(&tesselv1.Entry{Commitments: []*tesselv1.CommitmentChange{{Id: "c", Change: open}}})
	step := pb.Encode(&pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Entry: entry}}})
	upload := pb.Encode(&pb.Command{Command: &pb.Command_Upload{Upload: &pb.Upload{Entries: [][]byte{entry}}}})
	for _, command := range [][]byte{step, upload} {
		require.Contains(t, Screen(command, schema.FirstScreened).GetRefusal().GetReason(), "Promise.destination")
		require.Nil(t, Screen(command, version.Current))
	}
	require.Equal(t, step, ListOnly(step, schema.FirstScreened))

	var listed pb.Command
	require.NoError(t, listed.UnmarshalVT(ListOnly(upload, schema.FirstScreened)))
	require.Nil(t, Screen(pb.Encode(&listed), schema.FirstScreened))
	require.NotNil(t, listed.GetUpload().Forbidden, "what was changed must never be saved")
}

func TestAnUploadIsListedWithoutItsNewerValues(t *testing.T) {
	for _, basis := range []tesselv1.Basis{tesselv1.Basis_OUTSIDE_REPORT, tesselv1.Basis_GIVEN_UP} {
		settle := &tesselv1.CommitmentChange_Settle{Settle: &tesselv1.Settlement{State: tesselv1.CommitmentState_CANCELLED, Basis: basis}}
		entry := pb.Encode(&tesselv1.Entry{Commitments: []*tesselv1.CommitmentChange{{Id: "c", Change: settle}}})
		upload := pb.Encode(&pb.Command{Command: &pb.Command_Upload{Upload: &pb.Upload{Entries: [][]byte{entry}}}})
		require.NotNil(t, Screen(upload, schema.FirstScreened), basis)
		require.Nil(t, Screen(ListOnly(upload, schema.FirstScreened), schema.FirstScreened), basis)
	}
}

package edge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestATractorShowsAHandedBackCommitmentAsItsShardDoes(t *testing.T) {
	inYard(t, 22, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id := tr.released("lift")
		tr.takeOver()
		y.await("it is handed back", func() bool { return tr.commitment(id).GetHandedBack() })
		tr.undock()
		tr.awaitHolding()
		y.await("it is released again", func() bool { return tr.commitment(id).GetRelease() != nil })
		onBoard, err := tr.ownAPI().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true})
		require.NoError(t, err)
		require.True(t, onBoard.Owes[0].HandedBack)
	})
}

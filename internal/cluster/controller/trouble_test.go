package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestLostCopiesDoNotHideAWaitForAnotherAbandonment(t *testing.T) {
	trouble := groupTrouble(&tesselv1.ShardStatus{Replicas: []string{"a", "b", "c"}, LostCopies: []string{"a", "c"}, AwaitsAbandon: true})
	require.Contains(t, trouble, "a, c have lost their copies")
	require.Contains(t, trouble, "run server abandon again")
}

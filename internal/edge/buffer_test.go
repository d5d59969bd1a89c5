package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestACallerOnBoardMayReuseItsRequest(t *testing.T) {
	inYard(t, 5, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		sent := tr.request("sent", &tesselv1.Call{Target: "crane", Data: []byte("sent")})
		_, err := tr.Send(tr.ctx, sent)
		require.NoError(t, err)
		tracked := tr.request("tracked", &tesselv1.Call{Target: "crane", Data: []byte("tracked")})
		tr.Track(tracked, func(*tesselv1.Receipt) {})
		time.Sleep(time.Second)
		clear(sent.Data)
		clear(tracked.Data)
		tr.heal()
		y.await("both jobs have started", func() bool { return y.crane.started("sent") == 1 && y.crane.started("tracked") == 1 })
	})
}

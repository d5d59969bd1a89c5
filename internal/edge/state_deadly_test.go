package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

func TestATractorRestsAReadThatKeepsKillingIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, deaths := y.tractor("t1"), 0
		for alive := false; !alive; {
			kinds, entered, answered := tr.kinds(), make(chan struct{}, 1), make(chan error, 1)
			kinds[0].Show = func(data []byte) []byte {
				entered <- struct{}{}
				time.Sleep(time.Second)
				return data
			}
			if deaths == 0 {
				tr.kill()
			}
			tr.startWith(kinds...)
			time.Sleep(5 * time.Second)
			go func(api tesselv1.SubjectsClient) {
				_, err := api.GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject, Provisional: true})
				answered <- err
			}(tr.ownAPI())
			select {
			case <-entered:
				tr.crash()
				time.Sleep(2 * time.Second)
				deaths++
				require.LessOrEqual(t, deaths, limits.Trials)
			case err := <-answered:
				require.ErrorContains(t, err, "set aside")
				alive = true
			}
		}
		tr.record(saved, "sound")
	})
}

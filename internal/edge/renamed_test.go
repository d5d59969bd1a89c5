package edge_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// hoists is a kind whose action, which makes one call at a time, has a name and perhaps an earlier one.
func hoists(t *testing.T, do func(), name string, earlier ...tessel.Option) (kind.Hosted, func(*tractor)) {
	k := tessel.Define[struct{}]("hoist")
	action := tessel.Action[struct{}, int](k, name, nil, earlier...)
	owe := tessel.Command(k, "owe", func(d *tessel.Decision, _ struct{}, n int) error {
		action.Owe(d, n)
		return nil
	})
	bound, err := k.Bind(action.With(tessel.Performer[int]{MaxCalls: 1, Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
		do()
		return nil, nil
	}}))
	require.NoError(t, err)
	return bound.Hosted(), func(tr *tractor) {
		_, _, err := owe.Send(tr.ctx, tr, tr.subject, 1)
		require.NoError(t, err)
	}
}

func TestARenamedActionHasOneLimitUnderAllItsNames(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		var underWay, alone atomic.Int32
		do := func() {
			if underWay.Add(1) == 1 {
				alone.Add(1)
			}
			time.Sleep(time.Second)
			underWay.Add(-1)
		}
		before, oweLift := hoists(t, do, "lift")
		after, oweHoist := hoists(t, do, "hoist", tessel.Alias("lift"))
		tr := y.park("t1")
		tr.subject = "yard/hoist/t1"
		tr.startWith(before).awaitHolding().goOffline()
		oweLift(tr)
		tr.kill()
		oweHoist(tr.startWith(after))
		tr.heal()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 2, alone.Load())
	})
}

package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

func TestSettlingAnOldCommitmentMakesNoRoomForANewOne(t *testing.T) {
	h := new(Host)
	a := &Subject{shard: &Shard{Host: h}, Kind: new(kinds.Kind), work: new(work)}
	save := func(change *commitment.Change) {
		var counted Turnover
		var step InFlight
		step.keep([]*commitment.Change{change})
		a.countSettling(&counted, step.changes)
		h.Settling.Add(counted)
	}
	open := func() string {
		id := commitment.WithOrigin(fmt.Sprint("77-", a.NewNumber()), "yard/box/1", 5)
		save(commitment.Promise(id, new(tesselv1.Promise)))
		return id
	}
	settle := func(id string) {
		save(&commitment.Change{Id: id, Change: &tesselv1.CommitmentChange_Settle{Settle: new(tesselv1.Settlement)}})
	}
	old := open()
	h.Settling.Age(false)
	middling := open()
	require.EqualValues(t, 2, h.Settling.Young())
	h.Settling.Age(false)
	young := open()
	require.EqualValues(t, 2, h.Settling.Young())
	settle(old)
	require.EqualValues(t, 2, h.Settling.Young())
	settle(middling)
	require.EqualValues(t, 1, h.Settling.Young())
	settle(young)
	require.Zero(t, h.Settling.Young())

	open()
	for range 2 * busySpanTicks {
		require.EqualValues(t, 1, h.Settling.Young(), "one that waits for a core still counts")
		h.Settling.Age(true)
	}
	require.Zero(t, h.Settling.Young())
}

package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// steadyCrane ends every call alike, and cannot be asked.
type steadyCrane struct {
	muteCrane
	ending          kind.Ending
	calls, spelling atomic.Uint32
}

func (c *steadyCrane) Do(context.Context, *tesselv1.Commitment) kind.Result {
	c.calls.Add(1)
	return kind.Result{Ending: c.ending}
}

func (*steadyCrane) CanCheck() bool        { return false }
func (c *steadyCrane) KeySpelling() uint32 { return c.spelling.Load() }

// owedAcrossARestart returns a commitment to the crane, whose spelling rises by one in a restart of the site.
func (c *steadyCrane) owedAcrossARestart(t *testing.T, repeat tesselv1.Repeat) (owed *tesselv1.Commitment) {
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": {URL: "http://crane.invalid", Repeat: repeat, RemembersKeys: time.Hour}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": c}
			cfg.Kinds = []kind.Hosted{hosted}
		}
		_, err := s.Found().Client().Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
		require.NoError(t, err)
		time.Sleep(time.Second)
		s.Kill("s1", "s2", "s3")
		c.spelling.Add(1)
		s.Start("s1", "s2", "s3")
		time.Sleep(20 * time.Second)
		owed = describe(t, s.Client(), "s/log/a").Owes[0]
	})
	return owed
}

func TestAcceptedWorkThatCannotReportIsInDoubtAndNeverRepeated(t *testing.T) {
	t.Parallel()
	for _, repeat := range []tesselv1.Repeat{tesselv1.Repeat_DEDUPLICATED, tesselv1.Repeat_HARMLESS} {
		crane := &steadyCrane{ending: kind.Accepted}
		require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, crane.owedAcrossARestart(t, repeat).State)
		require.EqualValues(t, 1, crane.calls.Load())
	}
}

func TestARepeatKeepsTheSpellingOfItsKey(t *testing.T) {
	t.Parallel()
	crane := new(steadyCrane)
	crane.spelling.Store(1)
	owed := crane.owedAcrossARestart(t, tesselv1.Repeat_DEDUPLICATED)
	require.Greater(t, owed.Repeats, uint32(2))
	require.EqualValues(t, 1, owed.KeySpelling)
}

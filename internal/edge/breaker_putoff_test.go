package edge_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
)

// moody does with each call what its data says. It cannot be asked about one.
type moody struct {
	kind.Performer
	// wait is what a crane that is away asks for.
	wait           atomic.Int64
	underWay, most atomic.Int32
}

func (*moody) CanCheck() bool { return false }

func (m *moody) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	m.most.Store(max(m.most.Load(), m.underWay.Add(1)))
	defer m.underWay.Add(-1)
	switch string(c.Promise.Data) {
	case "fails":
		return kind.Result{Ending: kind.Unknown}
	case "slowly away":
		time.Sleep(3 * time.Second)
		fallthrough
	case "away":
		return kind.Result{Ending: kind.NotSent, RetryAfter: time.Duration(m.wait.Load())}
	}
	return m.Performer.Do(ctx, c)
}

func (y *yard) tractorWithMoodyGate(callsAtOnce int) (*tractor, *moody) {
	m := &moody{Performer: y.crane}
	hosted := builtin.Log(map[string]builtin.Target{"gate": {URL: "http://gate.invalid"}}).Hosted()
	hosted.Performers, hosted.CallsAtOnce = map[string]kind.Performer{"gate": m}, callsAtOnce
	return y.park("t1").startWith(hosted).awaitHolding(), m
}

// hiccup opens the gate's breaker and closes it again.
func (tr *tractor) hiccup() {
	for i := range 3 {
		tr.awaitState(tr.oweGate(fmt.Sprint("fails ", i), "fails", 1)[0], tesselv1.CommitmentState_IN_DOUBT)
	}
	tr.awaitState(tr.oweGate("mended", "mended", 1)[0], fulfilled)
}

func TestCallsThatATractorPutsOffHoldUpNoOtherAfterAnOutage(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, _ := y.tractorWithMoodyGate(0)
		tr.hiccup()
		tr.oweGate("away", "away", 20)
		sound := tr.oweGate("sound", "sound", 1)[0]
		time.Sleep(5 * time.Second)
		require.Equal(t, fulfilled, tr.commitment(sound).State)
	})
}

func TestCallsThatATractorPutsOffCountAgainstItsCallsAtOnce(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, gate := y.tractorWithMoodyGate(5) // One is for checks.
		tr.hiccup()
		tr.oweGate("away", "slowly away", 20)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 4, gate.most.Load())
	})
}

func TestACallThatWaitedForATractorsLinkHeedsAWaitThatCameMeanwhile(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, gate := y.tractorWithMoodyGate(0)
		tr.oweGate("away", "away", 1)
		time.Sleep(2 * time.Second)
		tr.cut()
		tr.record(provisional, "sound", &tesselv1.Call{Target: "gate", Data: []byte("sound")})
		gate.wait.Store(int64(20 * time.Second))
		time.Sleep(4 * time.Second)
		tr.heal()
		time.Sleep(14 * time.Second)
		require.Zero(t, y.crane.started("sound"))
		// The other is put off again and again, and this one still has its turn.
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, y.crane.started("sound"))
	})
}

func TestACraneThatIsAwayHoldsUpNoOtherWhileATractorsBreakerIsOpen(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, _ := y.tractorWithMoodyGate(0)
		for i := range 3 {
			tr.awaitState(tr.oweGate(fmt.Sprint("fails ", i), "fails", 1)[0], tesselv1.CommitmentState_IN_DOUBT)
		}
		tr.oweGate("away", "away", 4)
		sound := tr.oweGate("sound", "sound", 1)[0]
		time.Sleep(time.Minute)
		require.Equal(t, fulfilled, tr.commitment(sound).State, "it waits behind the crane that is away")
	})
}

func TestATractorsReleasesGoOneAtATimeWhileTheirBreakerIsOpen(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, target := y.tractorWithGate(kind.Result{Reason: "no reply"})
		ids := tr.oweGate("jobs", "", 100)
		time.Sleep(25 * time.Second)
		require.Less(t, target.tries.Load(), int32(20))
		target.open.Store(true)
		time.Sleep(40 * time.Second)
		done := 0
		for _, id := range ids {
			if tr.commitment(id).State == fulfilled {
				done++
			}
		}
		require.Greater(t, done, 80)
	})
}

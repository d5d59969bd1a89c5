package edge_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// sharedWrongClock is wrong alike on every server of a site.
type sharedWrongClock struct {
	env.Clock
	ahead *atomic.Int64
}

func (c sharedWrongClock) Now() time.Time { return c.Clock.Now().Add(time.Duration(c.ahead.Load())) }

const (
	misdatedSpan = time.Minute
	setBackBy    = 48 * time.Hour
)

// inYardWithClocks runs a test whose site's clocks are ahead at first, and again with one whose clocks fall behind later.
// The test calls setBack once its work is accepted.
func inYardWithClocks(t *testing.T, test func(t *testing.T, y *yard, tr *tractor, setBack func())) {
	for name, first := range map[string]time.Duration{"were ahead": setBackBy, "are behind": 0} {
		t.Run(name, func(t *testing.T) {
			var ahead atomic.Int64
			set := func(to time.Duration) {
				ahead.Store(int64(to))
				time.Sleep(10 * time.Second)
			}
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				set(first)
				test(t, y, tr, func() { set(first - setBackBy) })
			}, func(y *yard) {
				usual := y.Adjust
				y.reportWithin = misdatedSpan
				y.Adjust = func(cfg *node.Config) {
					usual(cfg)
					cfg.Env.Clock = sharedWrongClock{cfg.Env.Clock, &ahead}
				}
			})
		})
	}
}

func TestWorkThatWasAcceptedWhileTheSitesClocksWereAheadIsStillDoubted(t *testing.T) {
	inYardWithClocks(t, func(t *testing.T, y *yard, tr *tractor, setBack func()) {
		began, work := time.Now(), map[*tractor]string{}
		for _, holder := range []*tractor{tr, y.park("job")} {
			work[holder], _ = holder.accepted("job", "")
		}
		setBack()
		time.Sleep(time.Until(began.Add(misdatedSpan - time.Second)))
		for holder, id := range work {
			require.Equal(t, open, holder.commitment(id).State)
		}
		time.Sleep(misdatedSpan / 2)
		for holder, id := range work {
			require.Contains(t, holder.commitment(id).Doubt, "no report came within 1m0s")
			journal := holder.journal()
			require.Greater(t, holder.commitment(id).Acceptance.ReportBy.AsTime().Sub(journal[len(journal)-1].Time.AsTime()), time.Hour, "its date has not come")
		}
	})
}

func TestATractorInALaneDoubtsWorkThatIsDatedInTheFuture(t *testing.T) {
	inYardWithClocks(t, func(t *testing.T, _ *yard, tr *tractor, setBack func()) {
		id := tr.record(saved, "on board", &tesselv1.Call{Target: "coast"}).Commitments[0]
		tr.awaitAccepted(id)
		due := tr.commitment(id).Acceptance.ReportBy.AsTime().Add(-setBackBy)
		setBack()
		tr.awaitHolding().goOffline()
		time.Sleep(2 * misdatedSpan)
		tr.heal()
		tr.awaitState(id, inDoubt)
		journal := tr.journal()
		doubt := slices.IndexFunc(journal, func(e *tesselv1.Entry) bool { return len(e.Commitments) > 0 && e.Commitments[0].GetDoubt() != "" })
		require.WithinRange(t, journal[doubt].Time.AsTime(), due, due.Add(misdatedSpan/2))
	})
}

func TestAWaitThatWasDatedFarAheadKeepsNoLaterOneFromBeingSaved(t *testing.T) {
	inYardWithClocks(t, func(_ *testing.T, y *yard, tr *tractor, setBack func()) {
		p := &puppet{calls: make(chan question)}
		tr.rebootWith("drive", p)
		id := tr.call("owe", &tesselv1.Call{Target: "drive"}).Commitments[0]
		busy := kind.Result{Ending: kind.NotSent, Reason: "it is busy", RetryAfter: time.Minute}
		(<-p.calls).answer <- busy
		y.await("its wait is saved", func() bool { return tr.commitment(id).NotBefore != nil })
		first := tr.commitment(id).NotBefore.AsTime()
		setBack()
		(<-p.calls).answer <- busy
		y.await("the next wait is saved", func() bool { return tr.commitment(id).NotBefore.AsTime().Before(first) })
	})
}

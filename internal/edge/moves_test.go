package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
)

// underWay starts a job that ends only when the test says so.
func (tr *tractor) underWay(job string) (id string, finish func()) {
	tr.crane.set(func() { tr.crane.slow[job] = true })
	id = tr.promise(saved, job)
	tr.await("the job starts", func() bool { return tr.crane.started(job) == 1 })
	return id, func() { tr.crane.set(func() { tr.crane.slow[job] = false }) }
}

func (tr *tractor) requireNoDoubt() {
	for _, entry := range tr.journal() {
		for _, change := range entry.Commitments {
			require.Empty(tr.T, change.GetDoubt())
		}
	}
}

// longestWait keeps sending on board during a move, and returns the longest wait for a saved step.
func (tr *tractor) longestWait(name string, move func()) (ids []string, longest time.Duration) {
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(time.Millisecond):
			}
			began, id := time.Now(), fmt.Sprint(name, len(ids))
			if receipt, err := tr.Send(tr.ctx, tr.request(id)); err != nil || receipt.Status != saved {
				tr.T.Errorf("%s: %v, %v", id, receipt, err)
			}
			ids, longest = append(ids, id), max(longest, time.Since(began))
		}
	}()
	time.Sleep(20 * time.Millisecond)
	move()
	time.Sleep(300 * time.Millisecond)
	close(stop)
	<-stopped
	return ids, longest
}

func TestDockingAndUndockingPutNothingInDoubt(t *testing.T) {
	inYard(t, 11, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		for _, server := range y.Servers() {
			y.Net.SetDelay(tr.machine, server, 5*time.Millisecond)
			y.Net.SetDelay(server, tr.machine, 5*time.Millisecond)
		}
		onTractor, finishOnTractor := tr.underWay("on the tractor")
		notYet := tr.released("not yet")

		docking, pause := tr.longestWait("docking", tr.dock)
		t.Log("docking paused the subject for", pause)
		require.Less(t, pause, 250*time.Millisecond, "on fake time, with a round trip of 10 ms")
		tr.awaitAshore()
		require.Equal(t, open, tr.commitment(onTractor).State)
		onServer, finishOnServer := tr.underWay("on the server")
		finishOnTractor()
		require.Equal(t, "t1", tr.awaitState(onTractor, fulfilled).Settlement.By)

		undocking, pause := tr.longestWait("undocking", tr.undock)
		t.Log("undocking paused the subject for", pause)
		require.Less(t, pause, 250*time.Millisecond, "on fake time, with a round trip of 10 ms")
		tr.awaitHolding()
		finishOnServer()
		y.crane.set(func() { y.crane.early["not yet"] = false })
		require.Contains(t, y.Servers(), tr.awaitState(onServer, fulfilled).Settlement.By)
		require.Equal(t, "t1", tr.awaitState(notYet, fulfilled).Settlement.By)

		require.Equal(t, map[string]int{"on the tractor": 1, "on the server": 1, "not yet": 1}, y.crane.starts)
		require.Equal(t, slices.Concat([]string{"on the tractor", "not yet"}, docking, []string{"on the server"}, undocking), tr.events())
		require.Empty(t, tr.rejectedEvents())
		tr.requireNoDoubt()
	})
}

func TestADockedTractorRecordsNothingEvenAfterAReboot(t *testing.T) {
	inYard(t, 12, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job, _ := tr.underWay("job")
		tr.dock()
		tr.awaitAshore()
		forwarded := tr.record(saved, "forwarded")
		require.Equal(t, tr.describe().Epoch, forwarded.Epoch)

		tr.cut()
		tr.reboot()
		_, err := tr.Send(y.ctx, tr.request("offline"))
		require.True(t, refusal.Is(err, refusal.Offline), err)

		tr.heal()
		// The run that died had the job, and its successor on that disk says so at once.
		tr.awaitState(job, inDoubt)
		time.Sleep(5 * time.Second)
		require.Equal(t, tesselv1.HostClass_SERVER, tr.describe().Holder.Class)
		tr.undock()
		tr.awaitHolding().goOffline()
		require.Equal(t, forwarded.Position, tr.record(saved, "forwarded").Position)
	})
}

func TestDeathDuringAHandOffEndsInDoubtAndThenByEvidence(t *testing.T) {
	inYard(t, 13, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job, _ := tr.underWay("job")
		tr.reboot()
		tr.awaitState(job, inDoubt)
		tr.awaitState(tr.promise(saved, "next"), fulfilled)
		y.crane.set(func() { y.crane.answers = true })
		require.Equal(t, tesselv1.Basis_LOOKUP, tr.awaitState(job, fulfilled).Settlement.Basis)
		require.Equal(t, 1, y.crane.started("job"))
	})
}

func TestTwoTractorsWithOneKeyCallTheCraneOnce(t *testing.T) {
	inYard(t, 14, func(t *testing.T, y *yard) {
		both := []*tractor{y.tractor("t1"), y.tractor("t2")}
		var ids []string
		for _, tr := range both {
			tr.goOffline()
			ids = append(ids, tr.record(provisional, "job", &tesselv1.Call{Target: "crane", Data: []byte("job"), Key: "K-4471"}).Commitments[0])
		}
		y.Net.HealAll()
		var states []tesselv1.CommitmentState
		for i, tr := range both {
			y.await("the commitment is settled", func() bool { return tr.commitment(ids[i]).GetState().Settled() })
			c := tr.commitment(ids[i])
			if states = append(states, c.State); c.State == cancelled {
				require.Contains(t, c.Settlement.Reason, both[1-i].subject)
			}
		}
		require.ElementsMatch(t, []tesselv1.CommitmentState{fulfilled, cancelled}, states)
		require.Equal(t, 1, y.crane.started("job"))
	})
}

func TestAnUndockNeedsNoServerThatHasTheKind(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		tr.call("ashore")
		servers := y.Servers()
		y.Kill(servers...)
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = nil, 1 }
		y.Start(servers...)
		y.await("nobody holds it", func() bool { d := tr.describe(); return d.Position > 0 && d.Holder == nil })
		tr.undock()
		tr.awaitHolding().record(saved, "on board")
		require.Equal(t, []string{"ashore", "on board"}, tr.events())
	})
}

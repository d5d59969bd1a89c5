package edge_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// abandon goes on from yard3 alone.
func (y *yard) abandon() {
	y.abandonedAt = time.Now()
	_, err := y.Client().Admin().AbandonServers(y.ctx, &tesselv1.AbandonRequest{Servers: []string{"yard1", "yard2"}, Yes: true})
	require.NoError(y.T, err)
}

// loseWhatFollows has two of three servers save some work, and abandons them.
func (y *yard) loseWhatFollows(work func()) {
	time.Sleep(time.Second)
	y.Kill("yard3")
	time.Sleep(time.Second)
	work()
	time.Sleep(time.Second)
	y.Kill("yard1", "yard2")
	y.Start("yard3")
	time.Sleep(3 * time.Second)
	y.abandon()
}

func (tr *tractor) requireNewWorkGoesOn() {
	tr.awaitHolding()
	tr.awaitState(tr.promise(tesselv1.Status_SAVED, "new"), fulfilled)
}

func TestATractorsUnsyncedStepsOutlastAnAbandonmentAndStartNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*tractor){
		"as they are":    func(*tractor) {},
		"after a reboot": (*tractor).reboot,
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				// It has yet to notice the cut, so this step releases its commitment, under a lease that still runs.
				tr.cut()
				id := tr.promise(tesselv1.Status_PROVISIONAL, "lift")
				y.loseWhatFollows(func() {
					tr.takeOver()
					tr.call("lift", &tesselv1.Call{Target: "crane", Data: []byte("lift")})
					y.await("a server has lifted", func() bool { return y.crane.started("lift") == 1 })
				})
				meanwhile(tr)
				tr.record(tesselv1.Status_PROVISIONAL, "later")
				tr.heal()
				time.Sleep(10 * time.Second)
				require.Equal(t, 1, y.crane.started("lift"))
				require.True(t, tr.awaitState(id, inDoubt).Reopened)
				tr.requireNewWorkGoesOn()
				require.Equal(t, []string{"lift", "later", "new"}, tr.events())
				require.Empty(t, tr.rejectedEvents())
			})
		})
	}
}

func TestATractorDoesNotRepeatWhatItDidInAbandonedSteps(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		queued := tr.request("queued", &tesselv1.Call{Target: "crane", Data: []byte("queued")})
		queued.QueueSeconds = 3600
		_, err := y.client.Send(y.ctx, queued)
		require.NoError(t, err)
		y.loseWhatFollows(func() {
			tr.heal()
			y.await("it has lifted", func() bool { return y.crane.started("queued") == 1 })
		})
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, y.crane.started("queued"))
		receipt, err := tr.Send(y.ctx, queued)
		require.NoError(t, err)
		require.True(t, tr.awaitState(receipt.Commitments[0], inDoubt).Reopened)
		tr.requireNewWorkGoesOn()
	})
}

func TestATractorThatNeverPausesTakesItsSubjectUpAfterAnAbandonment(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		y.Kill("yard1", "yard2")
		time.Sleep(3 * time.Second)
		y.Net.SetDelay(tr.machine, fault.Anyone, 100*time.Millisecond)
		ctx, stop := context.WithCancel(y.ctx)
		var senders sync.WaitGroup
		defer senders.Wait()
		defer stop()
		senders.Go(func() {
			for i := 0; syncx.Sleep(ctx, 20*time.Millisecond); i++ {
				senders.Go(func() { _, _ = tr.Send(ctx, tr.request(fmt.Sprint(i))) })
			}
		})
		y.abandon()
		time.Sleep(10 * time.Second)
		tr.awaitState(tr.promise(tesselv1.Status_SAVED, "new"), fulfilled)
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestATractorGoesOnAfterStepsThatItUploadedWereAbandoned(t *testing.T) {
	for name, meanwhile := range map[string]func(*tractor){
		"steps":   func(*tractor) {},
		"offline": func(*tractor) {},
		"reboot":  func(tr *tractor) { tr.reboot(); tr.awaitHolding() },
		"dock":    func(tr *tractor) { tr.dock(); tr.awaitAshore() },
		"redock":  func(tr *tractor) { tr.dock(); tr.awaitAshore(); tr.undock(); tr.awaitHolding() },
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.call("kept")
				time.Sleep(time.Second)
				y.Kill("yard3")
				time.Sleep(time.Second)
				meanwhile(tr)
				retry := tr.request("given up 0")
				if name == "dock" { // It ran on a server, so only its date can show that.
					retry.FirstSentUnixMs = time.Now().UnixMilli()
				}
				for i := range 3 {
					tr.call(fmt.Sprint("given up ", i))
				}
				time.Sleep(5 * time.Second)
				y.Kill("yard1", "yard2")
				y.Start("yard3")
				time.Sleep(3 * time.Second)
				if name == "offline" {
					tr.record(tesselv1.Status_PROVISIONAL, "offline")
				}
				y.abandon()
				time.Sleep(20 * time.Second)
				require.Equal(t, tesselv1.Status_SAVED, tr.call("afterwards").Status)
				// What was given up does not run again, and is not answered with a position that is now another step's.
				_, err := tr.Send(tr.ctx, retry)
				require.True(t, refusal.Is(err, refusal.Superseded), err)
				_, err = tr.Send(tr.ctx, tr.request("kept"))
				require.NoError(t, err)
				time.Sleep(time.Second)
				require.Equal(t, []string{"kept", "afterwards"}, tr.events())
				require.Equal(t, "t1", tr.describe().Holder.GetName())
			})
		})
	}
}

func TestAClientsRetryThroughADockedTractorDoesNotRunAgainAfterAnAbandonment(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		caller := tr.calledFrom("caller")
		// unheard has the first attempt go on a link that is then cut.
		unheard := func(event, from, to string) <-chan *tesselv1.Receipt {
			time.Sleep(3 * time.Second)
			y.Net.Cut(from, to)
			req, answer := tr.request(event), make(chan *tesselv1.Receipt, 1)
			req.RequestId = ""
			caller.SendAsync(req, time.Now().Add(time.Hour), func(receipt *tesselv1.Receipt) { answer <- receipt })
			time.Sleep(10 * time.Second)
			return answer
		}
		_, err := caller.Send(y.ctx, tr.request("kept"))
		require.NoError(t, err)
		var answer <-chan *tesselv1.Receipt
		y.loseWhatFollows(func() {
			answer = unheard("lost", tr.machine, "caller")
			require.Equal(t, []string{"kept", "lost"}, tr.events())
		})
		y.Net.HealAll()
		require.Equal(t, tesselv1.Status_UNKNOWN, (<-answer).Status)

		answer = unheard("later", "caller", tr.machine)
		y.Net.HealAll()
		require.Equal(t, tesselv1.Status_SAVED, (<-answer).Status, "its retries run again")
		require.Equal(t, []string{"kept", "later"}, tr.events())
	})
}

func TestATractorNeitherRunsNorConfirmsALostRequestWhereverItsSubjectIs(t *testing.T) {
	stay, dock := func(*tractor) {}, func(tr *tractor) { tr.dock(); tr.awaitAshore() }
	takeOver := func(tr *tractor) { tr.takeOver() }
	for name, c := range map[string]struct{ first, lost, afterwards func(*tractor) }{
		"taken over afterwards": {stay, stay, takeOver},
		"docked afterwards":     {stay, stay, dock},
		"docked":                {dock, dock, stay},
		"taken over":            {dock, takeOver, stay},
		"back after many requests": {dock, dock, func(tr *tractor) {
			var senders sync.WaitGroup
			for i := range 3000 {
				senders.Go(func() { _, _ = tr.client.Send(tr.ctx, tr.request(fmt.Sprintf("%0100d", i))) })
				if i%100 == 0 {
					senders.Wait()
				}
			}
			senders.Wait()
			tr.undock()
			tr.awaitHolding()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				kept := tr.record(tesselv1.Status_SAVED, "kept")
				c.first(tr)
				y.loseWhatFollows(func() {
					if !tr.Status().Holds {
						tr.undock()
						tr.awaitHolding()
					}
					tr.record(tesselv1.Status_SAVED, "lost")
					c.lost(tr)
				})
				time.Sleep(10 * time.Second)
				c.afterwards(tr)
				for range 2 {
					time.Sleep(5 * time.Second)
					_, err := tr.Send(y.ctx, tr.request("lost"))
					require.True(t, refusal.Is(err, refusal.Superseded), err)
					receipt, err := tr.Send(y.ctx, tr.request("kept"))
					require.NoError(t, err)
					require.Equal(t, kept.Position, receipt.Position)
					_, err = tr.ownAPI().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: "lost"})
					refused, _ := apiwire.FromStatus(err)
					require.EqualValues(t, refusal.Superseded, refused.GetCode())
					tr.reboot()
				}
				require.NotContains(t, tr.events(), "lost")
			})
		})
	}
}

func TestADockedTractorThatIsLinkedToASurvivorHearsOfAnAbandonmentAtOnce(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		y.Net.Cut("t1", "yard1")
		y.Net.Cut("t1", "yard2")
		tr := y.tractor("t1")
		tr.record(tesselv1.Status_SAVED, "earlier")
		tr.dock()
		tr.awaitAshore()
		time.Sleep(5 * time.Second)
		y.Kill("yard1", "yard2")
		y.Disks["yard1"], y.Disks["yard2"] = nil, nil
		y.Start("yard1", "yard2")
		time.Sleep(3 * time.Second)
		_, err := y.client.Admin().AbandonServers(y.ctx, &tesselv1.AbandonRequest{Yes: true})
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		tr.goOffline()
		_, err = tr.Send(y.ctx, tr.request("earlier"))
		require.True(t, refusal.Is(err, refusal.Offline), "only the site knows whether that step is left: %v", err)
	})
}

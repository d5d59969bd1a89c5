package edge_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

const reportWithin = 5 * time.Minute

// vehicle accepts each drive, unless its job is "no reply". A job is a commitment's data.
type vehicle struct {
	mu     sync.Mutex
	tokens map[string][]string
	// finds is what a check is told.
	finds kind.Ending
}

func (v *vehicle) Do(_ context.Context, c *tesselv1.Commitment) kind.Result {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tokens[c.Id] = append(v.tokens[c.Id], commitment.TokenOf(c))
	if string(c.Promise.Data) == "no reply" {
		return kind.Result{}
	}
	return kind.Result{Ending: kind.Accepted}
}

func (v *vehicle) Check(context.Context, *tesselv1.Commitment) kind.Result {
	v.mu.Lock()
	defer v.mu.Unlock()
	return kind.Result{Ending: v.finds}
}

func (v *vehicle) answerChecks(ending kind.Ending) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.finds = ending
}

func (v *vehicle) calls(id string) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.tokens[id])
}

// drive opens a long action, and waits until the vehicle has its token.
func (tr *tractor) drive(job, key string) (id, token string) {
	tr.T.Helper()
	id = tr.call(job, &tesselv1.Call{Target: "drive", Data: []byte(job), Key: key}).Commitments[0]
	tr.await("the vehicle is called", func() bool { return len(tr.vehicle.calls(id)) > 0 })
	return id, tr.vehicle.calls(id)[0]
}

func (tr *tractor) accepted(job, key string) (id, token string) {
	tr.T.Helper()
	id, token = tr.drive(job, key)
	tr.awaitAccepted(id)
	return id, token
}

func (tr *tractor) awaitAccepted(id string) {
	tr.T.Helper()
	tr.await("the drive is accepted", func() bool { return commitment.Accepted.Has(tr.commitment(id)) })
}

// requireOneCalmCall checks that a commitment was called and settled once, and never doubted.
func (tr *tractor) requireOneCalmCall(id string) {
	tr.T.Helper()
	var settlements, doubts int
	for _, entry := range tr.journal() {
		for _, change := range entry.Commitments {
			if change.Id == id && change.GetSettle() != nil {
				settlements++
			} else if change.Id == id && change.GetDoubt() != "" {
				doubts++
			}
		}
	}
	require.Equal(tr.T, []int{1, 1, 0}, []int{len(tr.vehicle.calls(id)), settlements, doubts})
}

func (y *yard) told(answer *client.Reported, err error) *client.Reported {
	y.T.Helper()
	require.NoError(y.T, err)
	return answer
}

func (y *yard) refusalOf(_ *client.Reported, err error) refusal.Code {
	y.T.Helper()
	require.Error(y.T, err)
	return refusal.Code(refusal.From(err).Code)
}

func TestAcceptedWorkOutlastsEveryServerAndIsSettledOnce(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		id, token := ashore.accepted("to the crane", "")
		for _, server := range y.Servers() {
			y.Kill(server)
			time.Sleep(3 * time.Second)
			y.Start(server)
			y.AwaitHealth()
			require.Equal(t, open, ashore.commitment(id).State)
		}
		for range 2 {
			require.Equal(t, fulfilled, y.told(y.client.ReportDone(y.ctx, token, []byte("there"))).State)
		}
		require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportWorking(y.ctx, token, "")))
		require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportFailed(y.ctx, token, "no, stuck")))
		y.await("the contradiction shows", func() bool { return ashore.commitment(id).Contradiction.GetReason() == "no, stuck" })
		require.Equal(t, "there", string(ashore.awaitState(id, fulfilled).Settlement.Data))
		ashore.requireOneCalmCall(id)
	})
}

func TestSilenceIsADoubtThatAnyWordEnds(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		id, token := ashore.accepted("to the crane", "")
		for range 3 {
			time.Sleep(2 * time.Second)
			require.False(t, y.told(y.client.ReportWorking(y.ctx, token, "half way")).Pending)
		}
		require.Empty(t, ashore.commitment(id).Doubt)
		require.Contains(t, ashore.awaitState(id, inDoubt).Doubt, "no report came within 3s")
		require.Equal(t, open, y.told(y.client.ReportWorking(y.ctx, token, "")).State)
		ashore.awaitState(id, inDoubt)
		y.vehicle.answerChecks(kind.Accepted)
		ashore.awaitAccepted(id)

		// Only a closed key lets it go again, and the first call's token then counts for nothing.
		y.vehicle.answerChecks(kind.Failed)
		y.await("it goes on under a fresh key", func() bool { return len(y.vehicle.calls(id)) == 2 })
		y.vehicle.answerChecks(kind.Unknown)
		require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportFailed(y.ctx, token, "closed")))
		y.await("the stray shows", func() bool { return ashore.commitment(id).StrayReport.GetReason() == "closed" })
		ashore.awaitState(id, inDoubt)
		require.Equal(t, fulfilled, y.told(y.client.ReportDone(y.ctx, y.vehicle.calls(id)[1], nil)).State)
	}, func(y *yard) { y.reportWithin = 3 * time.Second })
}

func TestACancelReachesAcceptedWorkWhoseFailureFreesNoKey(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		id, token := ashore.accepted("first", "box")
		_, err := y.client.API().CancelCommitment(y.ctx, &tesselv1.CancelCommitmentRequest{Subject: ashore.subject, Id: id})
		require.NoError(t, err)
		require.True(t, y.told(y.client.ReportWorking(y.ctx, token, "")).CancelRequested)
		requireKeyHeld := func(job string) {
			other := ashore.call(job, &tesselv1.Call{Target: "drive", Key: "box"}).Commitments[0]
			require.Contains(t, ashore.awaitState(other, cancelled).Settlement.Reason, "is held by commitment "+id)
		}
		requireKeyHeld("second")
		require.Equal(t, cancelled, y.told(y.client.ReportFailed(y.ctx, token, "stopped")).State)
		requireKeyHeld("third")
	})
}

func TestAReportSettlesACallWhoseAnswerWasLost(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		id, token := ashore.drive("no reply", "")
		ashore.awaitState(id, inDoubt)
		require.Equal(t, refusal.Invalid, y.refusalOf(y.client.ReportDone(y.ctx, token[:len(token)-4], nil)))
		require.Equal(t, fulfilled, y.told(y.client.ReportDone(y.ctx, token, nil)).State)
	})
}

func TestAReportOnBoardStartsWhatFollowsWithNoLink(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.accepted("to the crane", "")
		lift := tr.record(saved, "lift", &tesselv1.Call{Target: "crane", Data: []byte("lift"), After: id}).Commitments[0]
		tr.awaitHolding().goOffline()
		cab := tr.onBoard()
		require.True(t, y.told(cab.ReportWorking(y.ctx, token, "")).Provisional)
		require.Zero(t, y.crane.started("lift"))
		for range 2 {
			answer := y.told(cab.ReportDone(y.ctx, token, nil))
			require.Equal(t, []any{fulfilled, true, false}, []any{answer.State, answer.Provisional, answer.Pending})
		}
		y.await("the lift starts", func() bool { return y.crane.started("lift") == 1 })
		tr.heal()
		tr.awaitState(lift, fulfilled)
		tr.requireOneCalmCall(id)
	})
}

func TestAcceptedWorkOutlastsARebootInALane(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		first, onBoard := tr.accepted("first", "")
		second, atTheSite := tr.accepted("second", "")
		tr.awaitHolding().goOffline()
		tr.reboot()
		require.Equal(t, fulfilled, y.told(tr.onBoard().ReportDone(y.ctx, onBoard, nil)).State)
		require.True(t, y.told(y.client.ReportDone(y.ctx, atTheSite, nil)).Pending)
		require.True(t, y.told(y.client.ReportFailed(y.ctx, onBoard, "stuck")).Pending)
		tr.reboot()
		tr.heal()
		for _, id := range []string{first, second} {
			tr.awaitState(id, fulfilled)
			tr.requireOneCalmCall(id)
		}
		y.await("the contradiction shows", func() bool { return tr.commitment(first).Contradiction != nil })
	})
}

func TestATakeoverWaitsForNoAcceptedWorkAndLosesNoReport(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.accepted("to the crane", "")
		tr.awaitHolding().goOffline()
		tr.takeOver()
		tr.awaitState(tr.call("lift", &tesselv1.Call{Target: "crane"}).Commitments[0], fulfilled)
		require.Equal(t, open, tr.commitment(id).State)
		require.True(t, y.told(tr.onBoard().ReportDone(y.ctx, token, []byte("there"))).Provisional)
		tr.heal()
		require.Equal(t, "there", string(tr.awaitState(id, fulfilled).Settlement.Data))
		tr.requireOneCalmCall(id)
	})
}

func TestAnAcceptanceInARejectedStepEndsTheDoubt(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		first, token := tr.accepted("first", "")
		second := tr.record(saved, "second", &tesselv1.Call{Target: "drive", After: first}).Commitments[0]
		tr.awaitHolding().goOffline()
		y.told(tr.onBoard().ReportDone(y.ctx, token, nil))
		y.await("the second starts", func() bool { return len(y.vehicle.calls(second)) == 1 })
		tr.takeOver()
		tr.awaitState(second, inDoubt)
		tr.heal()
		tr.awaitAccepted(second)
	})
}

func TestADockedTractorPassesReportsOnOrKeepsThem(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		own, passed := tr.accepted("its own", "")
		tr.dock()
		tr.awaitAshore()
		servers, kept := tr.accepted("a server's", "")
		require.Equal(t, fulfilled, y.told(tr.onBoard().ReportDone(y.ctx, passed, nil)).State)
		tr.goOffline()
		answer := y.told(tr.onBoard().ReportDone(y.ctx, kept, nil))
		require.True(t, answer.Pending && answer.Provisional)
		tr.reboot()
		tr.heal()
		tr.awaitState(servers, fulfilled)
		tr.requireOneCalmCall(own)
	})
}

func TestARestoreKeepsAcceptedWorkAndShowsReportsOnWhatItLost(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		first, done := ashore.accepted("first", "")
		second, failed := ashore.accepted("second", "")
		waiting := ashore.call("waiting", &tesselv1.Call{Target: "drive", After: first}).Commitments[0]
		file := y.Backup()
		y.told(y.client.ReportDone(y.ctx, done, nil))
		ashore.awaitAccepted(waiting)
		_, unknown := ashore.accepted("after the backup", "")
		y.Restore(file)
		y.client = y.Client()

		require.Equal(t, open, ashore.commitment(first).State)
		require.Equal(t, fulfilled, y.told(y.client.ReportDone(y.ctx, done, nil)).State)
		require.Equal(t, refusal.NotFound, y.refusalOf(y.client.ReportDone(y.ctx, unknown, nil)))
		require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportDone(y.ctx, y.vehicle.calls(waiting)[0], nil)))
		require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportFailed(y.ctx, failed, "")))
		for _, id := range []string{waiting, second} {
			y.await("the stray shows", func() bool { return ashore.commitment(id).StrayReport != nil })
			require.False(t, ashore.commitment(id).State.Settled())
			require.Len(t, y.vehicle.calls(id), 1)
		}
	})
}

// setReportWithin restarts the servers with another setting.
func (y *yard) setReportWithin(span time.Duration) {
	y.reportWithin = span
	for _, server := range y.Servers() {
		y.Kill(server)
		y.Start(server)
		y.AwaitHealth()
	}
}

func TestAnActionThatWasPromisedAsLongIsLongOnEveryHost(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		id := ashore.call("job", &tesselv1.Call{Target: "drive"}).Commitments[0]
		promise := ashore.commitment(id).Promise
		require.NotEmpty(t, schema.ForHost(promise, schema.FirstScreened).Newer(pb.Encode(promise)), "an older tractor could be given it")
		y.vehicle = &vehicle{tokens: map[string][]string{}}
		y.setReportWithin(0)
		y.await("it is released", func() bool { return ashore.commitment(id).Release != nil })
		require.EqualValues(t, reportWithin.Milliseconds(), ashore.commitment(id).ReportWithinMs)
	}, func(y *yard) { y.vehicle = nil })
}

func TestTheSiteShowsSilenceWhileTheTractorIsAway(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		reported, done := tr.accepted("reported", "")
		onBoard := tr.record(saved, "on board", &tesselv1.Call{Target: "coast"}).Commitments[0]
		tr.awaitAccepted(onBoard)
		silent, token := tr.accepted("silent", "")
		tr.awaitHolding().goOffline()
		y.told(y.client.ReportDone(y.ctx, done, nil))
		require.Contains(t, tr.awaitState(silent, inDoubt).Doubt, "no report came within 20s")
		require.Equal(t, open, tr.commitment(reported).State)
		require.Equal(t, open, tr.commitment(onBoard).State)

		require.Equal(t, open, y.told(y.client.ReportWorking(y.ctx, token, "")).State)
		tr.awaitState(silent, inDoubt)
		tr.heal()
		tr.awaitState(reported, fulfilled)
		tr.requireOneCalmCall(reported)
	}, func(y *yard) { y.reportWithin = 20 * time.Second })
}

func TestAReportThatOvertakesAnOfflineReleaseIsNotRefusedForGood(t *testing.T) {
	for name, takenOver := range map[string]bool{"synced": false, "taken over": true} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, later := y.tractor("t1"), within("later", 20*time.Second, 0)
				later.Target = "coast"
				known := tr.record(saved, "known", later).Commitments[0]
				tr.awaitHolding().goOffline()
				unknown := tr.record(provisional, "unknown", &tesselv1.Call{Target: "coast"}).Commitments[0]
				finals := map[string]refusal.Code{known: refusal.WrongState, unknown: refusal.NotFound}
				outcomes := map[string]tesselv1.ReportCommitmentRequest_Outcome{known: tesselv1.ReportCommitmentRequest_FAILED, unknown: tesselv1.ReportCommitmentRequest_DONE}
				report := func(id string) error {
					y.await("it starts offline", func() bool { return len(y.vehicle.calls(id)) > 0 })
					_, err := y.direct().ReportCommitment(y.ctx, &tesselv1.ReportCommitmentRequest{Token: y.vehicle.calls(id)[0], Outcome: outcomes[id]})
					return err
				}
				for id := range finals {
					require.ErrorContains(t, report(id), string(refusal.Unavailable)+": tractor t1 has not synced")
				}
				if takenOver {
					tr.takeOver()
					for id, final := range finals {
						require.ErrorContains(t, report(id), string(final))
					}
					return
				}
				tr.heal()
				y.await("the steps are saved", func() bool { return tr.describe().OwesCount == 2 })
				for id := range finals {
					tr.awaitAccepted(id)
					require.NoError(t, report(id))
				}
				require.Nil(t, tr.awaitState(known, cancelled).StrayReport)
				require.Nil(t, tr.awaitState(unknown, fulfilled).StrayReport)
			})
		})
	}
}

func TestDoneThatOvertakesAnOfflineReleaseIsKept(t *testing.T) {
	for name, then := range map[string]func(*tractor){"synced": func(tr *tractor) { tr.heal() }, "taken over": func(tr *tractor) { tr.takeOver() }} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				id := tr.startInALane("coast")
				y.await("it starts offline", func() bool { return len(y.vehicle.calls(id)) > 0 })
				require.True(t, y.told(y.client.ReportDone(y.ctx, y.vehicle.calls(id)[0], []byte("there"))).Pending)
				then(tr)
				c := tr.awaitState(id, fulfilled)
				require.Equal(t, "there", string(c.Settlement.Data))
				require.Nil(t, c.StrayReport)
				require.Len(t, y.vehicle.calls(id), 1)
			})
		})
	}
}

func TestAcceptedWorkOutlastsAnAbandonmentThatLosesItsReport(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		owners := []*tractor{y.park("job"), y.tractor("t1")}
		var ids, tokens [2]string
		for i, owner := range owners {
			ids[i], tokens[i] = owner.accepted("to the crane", "")
		}
		reportAll := func() {
			for _, token := range tokens {
				y.told(y.client.ReportDone(y.ctx, token, nil))
			}
		}
		y.loseWhatFollows(reportAll)
		reportAll()
		for i, owner := range owners {
			owner.awaitState(ids[i], fulfilled)
			owner.requireOneCalmCall(ids[i])
		}
	})
}

func TestAReportersCredentialDoesNothingElse(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		agv := y.Client(client.WithCredential(pkitest.File(t, y.Authority.Issue(pki.Identity{Role: pki.Report, Systems: pki.AnySystem, Name: "agv"}))))
		for name, through := range map[string]*client.Client{"agv": agv, "t1": tr.onBoard()} {
			id, token := tr.accepted(name, "")
			y.told(through.ReportDone(y.ctx, token, nil))
			require.Equal(t, name, tr.awaitState(id, fulfilled).Settlement.By)
		}
		_, err := agv.Send(y.ctx, tr.request("sent"))
		require.True(t, refusal.Is(err, refusal.Forbidden), err)
		_, err = agv.API().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject})
		require.True(t, refusal.Is(err, refusal.Forbidden), err)
	}, withTLS)
}

func TestAReporterSettlesOnlyItsOwnSystemsWork(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		id, token := tr.accepted("job", "")
		reporterOf := func(system string) *client.Client {
			return y.Client(client.WithCredential(pkitest.File(t, y.Authority.Issue(pki.Identity{Role: pki.Report, Systems: pki.SystemsOf(system), Name: "agv"}))))
		}
		action := tr.commitment(id).Promise.Action
		for _, other := range []string{"scales", "elsewhere/log/" + action} {
			_, err := reporterOf(other).ReportFailed(y.ctx, token, "it is not mine")
			require.True(t, refusal.Is(err, refusal.Forbidden), err)
		}
		y.told(reporterOf(y.Name+"/log/"+action).ReportDone(y.ctx, token, nil))
		require.Nil(t, tr.awaitState(id, fulfilled).Contradiction)
	}, withTLS)
}

func TestADockedTractorWithANewDiskKeepsReports(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		tr.kill()
		tr.disk = y.park("spare").disk
		tr.start()
		id, token := tr.accepted("a server's", "")
		time.Sleep(3 * time.Second)
		tr.goOffline()
		require.True(t, y.told(tr.onBoard().ReportDone(y.ctx, token, nil)).Pending)
		tr.reboot()
		tr.heal()
		tr.awaitState(id, fulfilled)
	})
}

func TestDoneWhoseStepBringsACheckpointIsAnsweredWithItsState(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		var tokens []string
		for i := range 4 {
			_, token := tr.accepted(fmt.Sprint("job ", i), "")
			tokens = append(tokens, token)
		}
		tr.awaitHolding().goOffline()
		for _, token := range tokens {
			require.Equal(t, fulfilled, tr.told(tr.onBoard().ReportDone(tr.ctx, token, make([]byte, 1<<20))).State)
		}
	})
}

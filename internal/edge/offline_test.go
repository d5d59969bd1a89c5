package edge_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

const (
	saved       = tesselv1.Status_SAVED
	provisional = tesselv1.Status_PROVISIONAL
)

func TestALongSilenceWithARebootSavesEverythingInOrderOnce(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		want := tr.recordMany(saved, "before", 3)
		tr.goOffline()
		var jobs []string
		var receipts []*tesselv1.Receipt
		for half := range 2 {
			jobs = append(jobs, tr.promise(provisional, fmt.Sprint("job", half)))
			want = append(want, fmt.Sprint("job", half))
			for i := range 3000 {
				want = append(want, fmt.Sprint("half", half, "-", i))
				receipts = append(receipts, tr.record(provisional, want[len(want)-1]))
				time.Sleep(100 * time.Millisecond)
			}
			if half == 0 {
				tr.reboot()
			}
		}
		require.Equal(t, receipts[0].String(), tr.record(provisional, "half0-0").String(), "a retry gets the first result across the reboot")
		require.Zero(t, y.crane.started("job0")+y.crane.started("job1"), "a provisional commitment starts nothing")
		require.NotNil(t, tr.describe().Tractor.GetSilentSince())
		require.Len(t, tr.events(), 3)

		tr.heal()
		for i, id := range jobs {
			require.Empty(t, tr.awaitState(id, fulfilled).Doubt)
			require.Equal(t, 1, y.crane.started(fmt.Sprint("job", i)))
		}
		tr.awaitHolding()
		require.Equal(t, want, tr.events())
		require.Empty(t, tr.rejectedEvents())
		for _, receipt := range []*tesselv1.Receipt{receipts[0], receipts[len(receipts)-1]} {
			verdict, err := tr.Await(y.ctx, receipt)
			require.NoError(t, err)
			require.Equal(t, saved, verdict.Status)
		}
		require.Equal(t, receipts[0].Position, tr.call("half0-0").Position, "the id has travelled to the shard")

		tr.cut()
		tr.reboot()
		require.Equal(t, receipts[0].Position, tr.record(saved, "half0-0").Position, "the checkpoint has the id")
		require.Equal(t, `{"events":6006}`, string(tr.appendJSON().Data), "the state is restored from the disk")
	})
}

func (tr *tractor) appendJSON() *tesselv1.Receipt {
	receipt, err := tr.Send(tr.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append", Data: []byte(`{"events":[{"type":"json"}]}`)})
	require.NoError(tr.T, err)
	return receipt
}

func TestAReleasedActionStartsOfflineButOnlyWithinTheLease(t *testing.T) {
	inYard(t, 2, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.lease = 20 * time.Second
		tr.start().awaitHolding()
		inTime, tooLate := tr.released("in time"), tr.released("too late")
		tr.goOffline()
		time.Sleep(10 * time.Second)
		y.crane.set(func() { y.crane.early["in time"] = false })
		y.await("the job starts", func() bool { return y.crane.started("in time") == 1 })
		// Steps that only the tractor has accepted do not extend its lease.
		for i := range 10 {
			tr.record(provisional, fmt.Sprint("work", i))
			time.Sleep(time.Second)
		}
		y.crane.set(func() { y.crane.early["too late"] = false })
		tr.awaitState(tooLate, inDoubt)
		require.Equal(t, inDoubt, tr.commitment(inTime).State)
		tr.awaitState(tr.call("ashore", &tesselv1.Call{Target: "crane", Data: []byte("ashore")}).Commitments[0], fulfilled)
		require.Equal(t, tesselv1.HostClass_SERVER, tr.describe().Holder.Class)

		require.Zero(t, y.crane.started("too late"))
		tr.heal()
		require.Equal(t, tesselv1.Basis_REPORT, tr.awaitState(inTime, fulfilled).Settlement.Basis)
		require.Greater(t, tr.awaitState(tooLate, fulfilled).Release.Epoch, tr.commitment(inTime).Release.Epoch, "it runs only under a new release")
		require.Equal(t, 1, y.crane.started("too late"))
		tr.awaitHolding()
		require.Len(t, tr.rejectedEvents(), 10)
		tr.record(saved, "given back")
	})
}

func TestNobodyIsTakenOverDuringAnOutage(t *testing.T) {
	inYard(t, 3, func(t *testing.T, y *yard) {
		const lease = 10 * time.Second
		var fleet []*tractor
		for i := range 4 {
			tr := y.park(fmt.Sprint("t", i))
			tr.lease = lease
			fleet = append(fleet, tr.start().awaitHolding())
		}
		for _, tr := range fleet {
			tr.goOffline()
			tr.record(provisional, "in the dark")
		}
		time.Sleep(3 * lease)
		status := y.Await("the outage", func(status *tesselv1.SiteStatus) bool { return len(status.Problems) > 0 })
		require.Contains(t, status.Problems[0], "4 of 4 tractors are silent")
		require.Len(t, status.Tractors, 4)
		for _, tr := range fleet[1:] {
			tr.heal()
		}
		ended := time.Now()
		for _, tr := range fleet[1:] {
			require.Equal(t, []string{"in the dark"}, tr.awaitHolding().events())
		}
		y.await("the last one loses its subject", func() bool { return !fleet[0].describe().Holder.IsTractor() })
		require.GreaterOrEqual(t, time.Since(ended), lease-time.Second, "its time starts again when the outage ends")
	})
}

func TestRequestsFromTheSitePassThroughTheInbox(t *testing.T) {
	inYard(t, 4, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		online := tr.call("online")
		require.Equal(t, saved, online.Status)
		require.NotZero(t, tr.journal()[online.Position-1].Takes)

		tr.cut()
		require.Equal(t, tesselv1.Status_QUEUED, tr.call("as the link dies").Status)
		y.await("the silence is known", func() bool { return tr.describe().Tractor.GetSilentSince() != nil })
		send := func(req *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
			defer func(began time.Time) { require.Less(t, time.Since(began), 250*time.Millisecond) }(time.Now())
			return y.direct().Send(y.ctx, req)
		}
		_, err := send(tr.request("refused"))
		require.ErrorContains(t, err, string(refusal.Offline))
		again, err := send(tr.request("online"))
		require.NoError(t, err)
		require.Equal(t, online.Position, again.Position)
		for _, id := range []string{"queued", "both ways"} {
			req := tr.request(id)
			req.QueueSeconds = 600
			receipt, err := send(req)
			require.NoError(t, err)
			require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
		}
		onBoard := tr.record(provisional, "both ways")

		tr.heal()
		y.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })
		require.Equal(t, []string{"online", "both ways", "as the link dies", "queued"}, tr.events())
		outcome, err := y.client.API().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: "both ways"})
		require.NoError(t, err)
		require.Equal(t, onBoard.Position, outcome.Position)
	})
}

func TestAFullSpoolRefusesStepsAndLosesNone(t *testing.T) {
	inYard(t, 5, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.spoolBytes = limits.MinSpoolBytes
		tr.start().awaitHolding()
		job := tr.released("job")
		tr.goOffline()
		want, verdicts := []string{"job"}, make(chan *tesselv1.Receipt, 1000)
		for {
			id := fmt.Sprint("e", len(want))
			tr.Track(tr.request(id), func(receipt *tesselv1.Receipt) { verdicts <- receipt })
			if first := <-verdicts; first.Status != provisional {
				require.True(t, refusal.Is(first.Refusal, refusal.SpoolFull) && first.Refusal.Retryable(), first)
				break
			}
			want = append(want, id)
		}
		before := tr.Status().Position
		y.crane.set(func() { y.crane.early["job"] = false })
		y.await("a settlement is still recorded", func() bool { return tr.Status().Position > before })

		tr.heal()
		for range want[1:] {
			require.Equal(t, saved, (<-verdicts).Status)
		}
		tr.awaitState(job, fulfilled)
		tr.record(saved, "room again")
		require.Equal(t, append(want, "room again"), tr.events())
	})
}

func TestATractorChangesServerWithinASecond(t *testing.T) {
	inYard(t, 6, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		y.await("its link is known", func() bool { return tr.describe().Tractor.GetServer() != "" })
		first := tr.describe().Tractor.Server
		y.Net.CutBoth(tr.machine, first)
		began := time.Now()
		receipt, err := tr.Send(y.ctx, tr.request("across"))
		require.NoError(t, err)
		receipt, err = tr.Await(y.ctx, receipt)
		require.NoError(t, err)
		require.Equal(t, saved, receipt.Status)
		require.Less(t, time.Since(began), time.Second)
		y.await("the site knows the new link", func() bool { return !slices.Contains([]string{"", first}, tr.describe().Tractor.GetServer()) })
	})
}

func TestALargeStepIsUploadedInPieces(t *testing.T) {
	inYard(t, 7, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		req := tr.request("large")
		req.Data = largeAppend(1_000_000)
		receipt, err := tr.Send(y.ctx, req)
		require.NoError(t, err)
		require.Len(t, tr.awaitHolding().journal()[receipt.Position-1].Events[0].Data, 1_000_000)
	})
}

func TestANewTractorIsGivenTheSubjectThatAServerBegan(t *testing.T) {
	inYard(t, 8, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		first := tr.call("early")
		tr.cut()
		_, err := tr.start().Send(y.ctx, tr.request("too early"))
		require.True(t, refusal.Is(err, refusal.Offline), err)
		tr.heal()
		tr.awaitHolding().goOffline()
		require.Equal(t, first.Position, tr.record(saved, "early").Position, "the id has travelled to the tractor")
		require.Equal(t, `{"events":2}`, string(tr.appendJSON().Data))
	})
}

func TestAFleetSyncsAFewAtATime(t *testing.T) {
	longtest.Only(t)
	inYard(t, 9, func(t *testing.T, y *yard) {
		const steps = 2000
		var fleet []*tractor
		for i := range 12 {
			tr := y.tractor(fmt.Sprint("t", i))
			tr.goOffline()
			for n := range steps {
				tr.Track(tr.request(fmt.Sprint("e", n)), func(*tesselv1.Receipt) {})
			}
			y.await("all is recorded", func() bool { return tr.Status().Backlog == steps })
			for _, server := range y.Servers() {
				y.Net.SetDelay(server, tr.machine, 40*time.Millisecond)
			}
			fleet = append(fleet, tr)
		}
		y.Net.HealAll()
		mostAtOnce := 0
		for done := 0; done < len(fleet); time.Sleep(10 * time.Millisecond) {
			uploading := 0
			done = 0
			for _, tr := range fleet {
				if backlog := tr.Status().Backlog; backlog == 0 {
					done++
				} else if backlog < steps {
					uploading++
				}
			}
			mostAtOnce = max(mostAtOnce, uploading)
		}
		require.Less(t, mostAtOnce, len(fleet))
		for _, tr := range fleet {
			require.EqualValues(t, steps+1, tr.describe().Position)
		}
	})
}

func TestARequestThatRanOnBoardDoesNotRunAgainFromTheInboxAshore(t *testing.T) {
	inYard(t, 15, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.dock()
		req := tr.request("both ways")
		req.QueueSeconds = 600
		receipt, err := y.client.Send(y.ctx, req)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
		tr.record(provisional, "both ways")
		tr.heal()
		tr.awaitAshore()
		y.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })
		require.Equal(t, []string{"both ways"}, tr.events())

		// A new disk learns the first result, and not the refusal by which the copy left the inbox.
		tr.kill()
		tr.disk = vfs.NewCrashableMem()
		tr.start()
		time.Sleep(5 * time.Second)
		tr.undock()
		tr.awaitHolding().record(saved, "both ways")
	})
}

// forgetful is the built-in kind under code that can read no snapshot.
type forgetful struct{ kind.Kind }

func (forgetful) Restore(uint32, []byte) (kind.State, error) {
	return nil, errors.New("unknown version")
}

func TestASnapshotThatDoesNotRestoreFallsBackToTheSite(t *testing.T) {
	inYard(t, 16, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.recordMany(provisional, "e", 900)
		tr.kill()
		cfg := tr.config()
		cfg.Kinds[0].Kind = forgetful{cfg.Kinds[0].Kind}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.heal()
		require.Equal(t, `{"events":901}`, string(tr.appendJSON().Data))
	})
}

// upgraded is the built-in kind under code that reads only the snapshots that it took itself. They outweigh its journal, so none falls due.
type upgraded struct{ kind.Kind }

type upgradedState struct{ kind.State }

const upgradedVersion, upgradedPadding = 99, 1 << 20

func (k upgraded) New() kind.State { return upgradedState{k.Kind.New()} }

func (k upgraded) Restore(version uint32, data []byte) (kind.State, error) {
	if version != upgradedVersion {
		return nil, errors.New("unknown version")
	}
	state, err := k.Kind.Restore(1, data[upgradedPadding:])
	return upgradedState{state}, err
}

func (s upgradedState) Snapshot() (uint32, []byte, error) {
	_, data, err := s.State.Snapshot()
	return upgradedVersion, append(make([]byte, upgradedPadding), data...), err
}

func TestATractorThatPassedASnapshotOverStartsOfflineAfterOneLink(t *testing.T) {
	inYard(t, 16, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(saved, "e", 900)
		tr.dock()
		tr.awaitAshore()
		tr.call("ashore")
		tr.undock()
		tr.awaitHolding()
		startUpgraded := func() {
			tr.kill()
			cfg := tr.config()
			cfg.Kinds[0].Kind = upgraded{cfg.Kinds[0].Kind}
			var err error
			tr.Tractor, err = edge.Start(cfg)
			require.NoError(t, err)
		}
		startUpgraded()
		tr.awaitHolding()
		time.Sleep(5 * time.Second)
		tr.goOffline()
		startUpgraded()
		tr.record(provisional, "offline")
	})
}

func TestAWaitForAVerdictEndsWithItsTractor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		receipt := tr.record(provisional, "step")
		ctx, cancel := context.WithTimeout(y.ctx, time.Minute)
		defer cancel()
		stopped := make(chan error)
		time.AfterFunc(time.Second, func() { stopped <- tr.Stop() })
		for _, when := range []string{"as it stops", "afterwards"} {
			_, err := tr.Await(ctx, receipt)
			assert.True(t, refusal.Is(err, refusal.Unavailable), "%s: %v", when, err)
			assert.NoError(t, ctx.Err(), when)
		}
		require.NoError(t, <-stopped)
	})
}

func TestAProvisionalRefusalNamesTheIDThatItsRequestWasGiven(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		request := &tesselv1.SendRequest{Subject: tr.subject, Command: "append", Data: []byte(`{"expected_position": 99, "events": [{"type": "e"}]}`)}
		receipt, err := tr.Send(y.ctx, request)
		require.Error(t, err)
		require.NotZero(t, receipt.ProvisionalRun, receipt)
		require.NotEmpty(t, receipt.RequestId)
		tr.syncBacklog()
		verdict, err := tr.ownAPI().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: receipt.RequestId, Sequence: receipt.Sequence})
		require.NoError(t, err)
		require.Equal(t, receipt.Refusal.Code, verdict.Refusal.GetCode())
		require.Zero(t, verdict.ProvisionalRun)
	})
}

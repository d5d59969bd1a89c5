package node_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestARequestWithFiveSecondsToLiveDoesNotRunTenMinutesLater(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const subject = "s/log/gate"
		cutOff, well := clientOf(t, s, "c1", "s3"), clientOf(t, s, "c2", "s1", "s2")
		isolate(s, "s3")

		req := nodetest.Append(subject, "open the gate")
		req.RequestId, req.QueueSeconds = "open", 5
		sent := time.Now()
		receipt, _ := cutOff.Send(within(t, 2*time.Second), req)
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
		require.NoError(t, cutOff.Close())

		time.Sleep(10 * time.Minute)
		_, err := well.API().GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: "open"})
		require.True(t, refusal.Is(err, refusal.NotFound), err)

		s.Net.HealAll()
		time.Sleep(15 * time.Second)
		require.Empty(t, nodetest.Events(t, well, subject), "queue_seconds was 5, and it was sent %v ago", time.Since(sent))
	})
}

type countingCrane struct{ starts atomic.Int32 }

func (c *countingCrane) Do(context.Context, *tesselv1.Commitment) kind.Result {
	c.starts.Add(1)
	return kind.Result{Ending: kind.Done}
}
func (*countingCrane) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

// The caller retries once, within seconds. It is the cut-off server that sends the request again, two days later.
func TestARequestThatWasSavedDoesNotRunAgainWhenALongCutHeals(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/tractor"
		s, skipper, crane := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), new(fault.Skipper), new(countingCrane)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": {URL: "http://crane.invalid"}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": crane}
			cfg.Kinds, cfg.Env.Clock = []kind.Hosted{hosted}, skipper.Wrap(cfg.Env.Clock)
		}
		s.Found()
		cutOff, well := clientOf(t, s, "c1", "s3"), clientOf(t, s, "c2", "s1", "s2")
		isolate(s, "s3")

		req := &tesselv1.SendRequest{Subject: subject, Command: "append.proto", RequestId: "job-89", QueueSeconds: 5, Data: pb.Encode(&tesselv1.Append{
			Events: []*tesselv1.Event{{Type: "assigned"}}, Commitments: []*tesselv1.Call{{Target: "crane"}},
		})}
		receipt, _ := cutOff.Send(within(t, 2*time.Second), req)
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
		require.NoError(t, cutOff.Close())
		receipt, err := well.Send(t.Context(), client.Again(req, receipt))
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 1, crane.starts.Load())

		skipper.Skip(49 * time.Hour)
		time.Sleep(5 * time.Second)
		s.Net.HealAll()
		time.Sleep(15 * time.Second)
		t.Log(nodetest.Events(t, well, subject))
		require.EqualValues(t, 1, crane.starts.Load(), "starts of the action")
	})
}

// The operator is given a final refusal, and nobody asks again.
func TestARemovalThatWasRefusedDoesNotHappen(t *testing.T) {
	inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
		ops := clientOf(t, s, "ops", "s1", "s2", "s3", "s4")
		isolate(s, "s1")
		// The client's first attempt goes to s1, and its second to a server that can answer.
		_, err := ops.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s4"})
		t.Log("remove:", err)
		require.True(t, refusal.Is(err, refusal.WrongState), err)

		time.Sleep(10 * time.Second)
		s.Net.HealAll()
		time.Sleep(time.Minute)
		status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
		require.Equal(t, tesselv1.ServerState_ACTIVE.String(), nodetest.Host(status, "s4").State.String())
	})
}

// Both calls are acknowledged.
func TestARemovalThatWasCalledOffStaysCalledOff(t *testing.T) {
	longtest.Only(t)
	inSite(t, 6, func(t *testing.T, s *nodetest.Site) {
		first, second := clientOf(t, s, "ops1", "s1", "s2"), clientOf(t, s, "ops2", "s2")
		isolate(s, "s1")
		_, err := first.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s6"})
		require.NoError(t, err)
		status, err := second.Admin().UndrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s6"})
		require.NoError(t, err)
		require.Equal(t, tesselv1.ServerState_ACTIVE, nodetest.Host(status, "s6").State)

		time.Sleep(10 * time.Second)
		s.Net.HealAll()
		time.Sleep(time.Minute)
		status = s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
		require.Equal(t, tesselv1.ServerState_ACTIVE.String(), nodetest.Host(status, "s6").State.String())
	})
}

// Both calls are acknowledged, and the server is said to be safe to stop.
func TestADrainLastsUntilTheNextUndrain(t *testing.T) {
	longtest.Only(t)
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		first, second := clientOf(t, s, "ops1", "s1", "s2"), clientOf(t, s, "ops2", "s2")
		isolate(s, "s1")
		_, err := first.Admin().UndrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s5"})
		require.NoError(t, err)
		status, err := second.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s5"})
		for i := 0; err == nil && !nodetest.Host(status, "s5").SafeToStop && i < 600; i++ {
			time.Sleep(200 * time.Millisecond)
			status, err = second.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
		}
		require.NoError(t, err)
		require.True(t, nodetest.Host(status, "s5").SafeToStop)

		s.Net.HealAll()
		time.Sleep(time.Minute)
		host := nodetest.Host(s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }), "s5")
		require.Equal(t, tesselv1.ServerState_DRAINING.String(), host.State.String(), "it leads %d shards", host.Leads)
	})
}

func TestARequestForAnotherSiteDoesNotRunWhenTheLinkIsBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "west/log/gate"
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3).Found()
		east.Adjust = func(cfg *node.Config) {
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards}}
		}
		caller := east.Found().Client()
		for _, from := range east.Servers() {
			for _, to := range west.Servers() {
				net.CutBoth(from, to)
			}
		}
		req := nodetest.Append(subject, "open the gate")
		req.QueueSeconds = 5
		receipt, err := caller.Send(within(t, 5*time.Second), req)
		t.Log(receipt.Status, err)
		time.Sleep(3 * time.Minute)
		net.HealAll()
		time.Sleep(15 * time.Second)
		require.Empty(t, nodetest.Events(t, west.Client(), subject), "queue_seconds was 5, and it was sent three minutes ago")
	})
}

// The link to the first server stalls at each moment of the call, either way, and delivers what it holds after later decisions.
func TestADecisionTakesEffectOnceWhereverItsLinkStalls(t *testing.T) {
	longtest.Only(t)
	for name, link := range map[string][2]string{"the call": {"ops", "s1"}, "the answer": {"s1", "ops"}} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
				const subject = "s/log/a"
				well := clientOf(t, s, "well", "s2")
				save(t, well, "e", subject)
				s.Net.SetDelay("ops", "s1", 20*time.Millisecond)
				s.Net.SetDelay("s1", "ops", 20*time.Millisecond)
				stalled := func(after time.Duration, decide func(tesselv1.AdminClient) error) {
					ops := clientOf(t, s, "ops", "s1", "s3")
					defer ops.Close()
					time.Sleep(time.Second)
					var cutting sync.WaitGroup
					defer cutting.Wait()
					cutting.Go(func() {
						time.Sleep(after)
						s.Net.Cut(link[0], link[1])
					})
					require.NoError(t, decide(ops.Admin()))
				}
				heal := func() {
					s.Net.Heal(link[0], link[1])
					time.Sleep(2 * time.Second)
				}
				for after := 5 * time.Millisecond; after < 110*time.Millisecond; after += 20 * time.Millisecond {
					server := &tesselv1.ServerRequest{Server: "s4"}
					stalled(after, func(admin tesselv1.AdminClient) error {
						status, err := admin.DrainServer(t.Context(), server)
						require.Equal(t, tesselv1.ServerState_DRAINING, nodetest.Host(status, "s4").GetState(), err)
						return err
					})
					_, err := well.Admin().UndrainServer(t.Context(), server)
					require.NoError(t, err)
					heal()
					require.Equal(t, tesselv1.ServerState_ACTIVE, nodetest.Host(s.AwaitHealth(), "s4").State, after)

					time.Sleep(10 * time.Second)
					save(t, well, "e", subject)
					before := describe(t, well, subject).Position
					stalled(after, func(admin tesselv1.AdminClient) error {
						_, err := admin.TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: subject, Reason: after.String()})
						return err
					})
					heal()
					save(t, well, "e", subject)
					page, err := well.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject, After: before})
					require.NoError(t, err)
					taken := slices.DeleteFunc(page.Entries, func(e *tesselv1.JournalEntry) bool { return e.Entry.Begin.GetTakeover() == "" })
					require.Len(t, taken, 1, after)
				}
			})
		})
	}
}

func TestATakeoverThatIsRepeatedWithoutAnEpochIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const subject = "s/log/a"
		c := s.Client()
		save(t, c, "e", subject)
		web := &http.Client{Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return s.Net.Boot("web").Dial(ctx, address)
			},
			DisableKeepAlives: true,
		}}
		for _, want := range []int{http.StatusOK, http.StatusConflict} {
			answer, err := web.Post("http://s1:2/v1/takeovers", "application/json", strings.NewReader(`{"subject": "s/log/a", "reason": "it hangs"}`))
			require.NoError(t, err)
			require.NoError(t, answer.Body.Close())
			require.Equal(t, want, answer.StatusCode)
			time.Sleep(time.Second)
			require.EqualValues(t, 2, describe(t, c, subject).Epoch)
		}
	})
}

func TestAServerRefusesABatchThatMayBeOld(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		stream, err := bare(t, s, "s1").SendStream(within(t, time.Minute))
		require.NoError(t, err)
		hello, err := stream.Recv()
		require.NoError(t, err)
		for _, want := range []tesselv1.Status{tesselv1.Status_SAVED, tesselv1.Status_REFUSED} {
			require.NoError(t, stream.Send(&tesselv1.SendBatch{
				Requests: []*tesselv1.SendRequest{nodetest.Append("s/log/a", "e")}, Tags: []uint64{1}, HeardMs: hello.UptimeMs,
			}))
			var answer *tesselv1.ReceiptBatch
			for len(answer.GetReceipts()) == 0 {
				answer, err = stream.Recv()
				require.NoError(t, err)
			}
			require.Equal(t, want, answer.Receipts[0].Status)
			time.Sleep(limits.CommandAge + time.Second)
		}
		require.Len(t, nodetest.Events(t, s.Client(), "s/log/a"), 1)
	})
}

// The server leads the shard as it is cut off, so it can still load the subject and decide the step. No fence knows its run.
func TestTheFirstStepOfARunDoesNotLandAfterALongCut(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		subject := subjectLedBy(s, "s3")
		cutOff, well := clientOf(t, s, "c1", "s3"), clientOf(t, s, "c2", "s1", "s2")
		s.Net.CutBoth("s3", "s1")
		s.Net.CutBoth("s3", "s2")
		receipt, _ := cutOff.Send(within(t, 200*time.Millisecond), nodetest.Append(subject, "open the gate"))
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)

		time.Sleep(2 * time.Minute)
		s.Net.HealAll()
		time.Sleep(15 * time.Second)
		require.Empty(t, nodetest.Events(t, well, subject))
		save(t, cutOff, "e", subject)
	})
}

// The last batch before the gap is committed only after it, so its reading of the shard's clock is old.
func TestAQueuedRequestExpiresThoughItsShardHadNoMajority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/waiting"
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Shards = 1; cfg.Name != "s4" {
				cfg.Kinds = []kind.Hosted{}
			}
		}
		leader := s.Found().AwaitHealth().Shards[0].Leader
		caller := clientOf(t, s, "c", leader)
		req := nodetest.Append(subject, "stale")
		req.QueueSeconds = 20
		receipt, err := caller.Send(t.Context(), req)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)

		for _, from := range s.Servers() {
			for _, to := range s.Servers() {
				s.Net.Cut(from, to)
			}
		}
		_, err = caller.Send(within(t, 200*time.Millisecond), req)
		require.Error(t, err)
		time.Sleep(time.Minute)
		for _, other := range s.Servers() {
			if other != leader { // With only these two, the batch cannot be lost.
				s.Net.HealBoth(leader, other)
				break
			}
		}
		time.Sleep(3 * time.Second)
		s.Net.HealAll()
		s.Start("s4")
		s.Await("the inbox to empty", func(*tesselv1.SiteStatus) bool { return describe(t, caller, subject).InboxCount == 0 })
		require.Empty(t, nodetest.Events(t, caller, subject), "it had 20 s to live, a minute ago")
	})
}

// ponderous takes 25 s over a command with "ponder" in it.
type ponderous struct{ kind.Kind }

type ponderousState struct{ kind.State }

func (k ponderous) New() kind.State { return ponderousState{k.Kind.New()} }

func (s ponderousState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if strings.Contains(string(in.Data), "ponder") {
		time.Sleep(25 * time.Second)
	}
	return s.State.Decide(in, out)
}

func TestALookupDoesNotDenyARequestThatIsStillWithItsHost(t *testing.T) {
	for name, held := range map[string]bool{"its subject is held": true, "it takes its subject up": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const subject = "s/log/gate"
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					hosted := builtin.Log(nil).Hosted()
					hosted.Kind = ponderous{hosted.Kind}
					cfg.Kinds = []kind.Hosted{hosted}
				}
				if c := s.Found().Client(); held {
					_, err := c.Send(t.Context(), nodetest.Append(subject, "first"))
					require.NoError(t, err)
				}
				req := nodetest.Append(subject, "ponder")
				req.RequestId, req.QueueSeconds = "slow", 2
				_, err := s.Direct("s1").Send(t.Context(), req)
				require.Error(t, err)

				lookUp := func(server, id string) (*tesselv1.Receipt, *tesselv1.Refusal) {
					receipt, err := s.Direct(server).GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: id})
					refused, _ := apiwire.FromStatus(err)
					return receipt, refused
				}
				for _, server := range s.Servers() {
					_, refused := lookUp(server, "slow")
					require.EqualValues(t, refusal.Unavailable, refused.GetCode())
				}
				time.Sleep(25 * time.Second)
				receipt, _ := lookUp("s2", "slow")
				require.Equal(t, tesselv1.Status_SAVED, receipt.GetStatus())
				_, refused := lookUp("s2", "never sent")
				require.EqualValues(t, refusal.NotFound, refused.GetCode())
			})
		})
	}
}

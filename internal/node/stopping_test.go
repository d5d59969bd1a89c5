package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// stop does what SIGTERM does, and returns how long that took.
func stop(t *testing.T, s *nodetest.Site, name string) time.Duration {
	began := time.Now()
	require.NoError(t, s.Running[name].Leave(within(t, time.Minute)))
	s.Kill(name)
	return time.Since(began)
}

func entriesOf(t *testing.T, c *client.Client, subject string) (entries []*tesselv1.Entry) {
	page, err := c.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject})
	require.NoError(t, err)
	require.Len(t, page.Entries, int(describe(t, c, subject).Position))
	for _, e := range page.Entries {
		entries = append(entries, e.Entry)
	}
	return entries
}

func TestAStopWritesNothingInJournals(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c := s.Client()
		for i := range 100 {
			_, err := c.Send(t.Context(), nodetest.Append(fmt.Sprint("s/log/idle", i), "before"))
			require.NoError(t, err)
		}
		load := s.StartLoad(30, 10*time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		require.Less(t, stop(t, s, "s1"), 500*time.Millisecond)
		require.Less(t, load.Verify(), 100*time.Millisecond)

		list, err := c.API().ListSubjects(t.Context(), new(tesselv1.ListSubjectsRequest))
		require.NoError(t, err)
		require.NotEmpty(t, list.Subjects)
		for _, listed := range list.Subjects {
			require.NotEqual(t, "s1", describe(t, c, listed.Subject).Holder.GetName())
			for _, entry := range entriesOf(t, c, listed.Subject) {
				require.Nil(t, entry.HandOver, listed.Subject)
			}
		}
	})
}

// Fake time counts a stop's rounds and pauses, but not the processor's work.
func TestAStopTakesNoLongerWithManySubjects(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	stopWith := func(subjects int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			const callers = 300
			s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3).Found()
			c := s.Client()
			var calling sync.WaitGroup
			for first := range callers {
				calling.Go(func() {
					for i := first; i < subjects; i += callers {
						_, err := c.Send(t.Context(), nodetest.Append(fmt.Sprint("s/log/", i), "before"))
						assert.NoError(t, err)
					}
				})
			}
			calling.Wait()
			took = stop(t, s, "s1")
		})
		return took
	}
	few, many := stopWith(30), stopWith(30_000)
	require.Less(t, many, min(few+100*time.Millisecond, 500*time.Millisecond))
}

func TestAStopPassesPinsOn(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c := s.Client()
		pin := func(subject, to string) {
			_, err := c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: subject, To: to})
			require.NoError(t, err)
			time.Sleep(time.Second)
			require.Equal(t, to, describe(t, c, subject).PinnedTo)
		}
		for _, subject := range []string{"s/log/pinned", "s/log/unpinned"} {
			_, err := c.Send(t.Context(), nodetest.Append(subject, "first"))
			require.NoError(t, err)
			pin(subject, "s1")
			awaitHolder(t, c, subject, "s1")
		}
		// A takeover tells the holder nothing.
		_, err := c.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: "s/log/unpinned", To: "s2"})
		require.NoError(t, err)
		awaitHolder(t, c, "s/log/unpinned", "s2")
		pin("s/log/unpinned", "")

		stop(t, s, "s1")
		time.Sleep(time.Second)
		now := describe(t, c, "s/log/pinned")
		require.Contains(t, []string{"s2", "s3"}, now.PinnedTo)
		require.Equal(t, now.PinnedTo, now.Holder.GetName())
		require.Empty(t, describe(t, c, "s/log/unpinned").PinnedTo)
	})
}

// timedCrane takes as long over a call as its data says. It cannot be asked about one, so doubt would last.
type timedCrane struct {
	mu     sync.Mutex
	starts map[string][]time.Time
}

func (c *timedCrane) Do(ctx context.Context, owed *tesselv1.Commitment) kind.Result {
	c.mu.Lock()
	c.starts[owed.Id] = append(c.starts[owed.Id], time.Now())
	c.mu.Unlock()
	takes, _ := time.ParseDuration(string(owed.Promise.Data))
	select {
	case <-time.After(takes):
		return kind.Result{Ending: kind.Done}
	case <-ctx.Done():
		return kind.Result{}
	}
}

func (*timedCrane) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

func TestAStopLetsActionsEndAndHoldsNoneUp(t *testing.T) {
	for name, test := range map[string]struct {
		slow, each time.Duration
		minCalls   int
	}{
		"quick ones": {0, 3 * time.Millisecond, 1024}, "beside slow ones": {3 * time.Second, 3 * time.Millisecond, 1024}, "all slow": {0, 700 * time.Millisecond, 1024},
		"quick ones by default": {0, 3 * time.Millisecond, 0}, "beside slow ones by default": {3 * time.Second, 3 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				crane := &timedCrane{starts: map[string][]time.Time{}}
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					hosted := builtin.Log(map[string]builtin.Target{"crane": {MinCalls: test.minCalls}}).Hosted()
					hosted.Performers = map[string]kind.Performer{"crane": crane}
					cfg.Kinds = []kind.Hosted{hosted}
				}
				c := s.Found().Client()
				var asked sync.Map
				var callers sync.WaitGroup
				var subjects []string
				for i := range 60 {
					subject, takes, count := fmt.Sprint("s/log/", i), test.each, 10
					if i < 20 {
						takes, count = test.slow, 1
					}
					subjects = append(subjects, subject)
					order := pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "crane", Data: []byte(takes.String())}}})
					callers.Go(func() {
						time.Sleep(time.Duration(i) * 5 * time.Millisecond)
						for range count {
							at := time.Now()
							if receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: subject, Command: "append.proto", Data: order}); assert.NoError(t, err) {
								asked.Store(receipt.Commitments[0], at)
							}
							time.Sleep(200 * time.Millisecond)
						}
					})
				}
				time.Sleep(500 * time.Millisecond)
				require.Less(t, stop(t, s, "s1"), max(test.slow, test.each)+500*time.Millisecond)
				callers.Wait()
				var queued time.Duration
				if test.minCalls == 0 {
					queued = 20 / 4 * test.slow // A host begins with four calls at once.
				}
				time.Sleep(queued + 2*time.Second)

				for _, subject := range subjects {
					require.Empty(t, describe(t, c, subject).Owes, subject)
					for _, entry := range entriesOf(t, c, subject) {
						for _, change := range entry.Commitments {
							require.Empty(t, change.GetDoubt(), subject)
							require.NotEqual(t, tesselv1.CommitmentState_CANCELLED, change.GetSettle().GetState(), subject)
						}
					}
				}
				crane.mu.Lock()
				defer crane.mu.Unlock()
				for id, at := range asked.Range {
					starts := crane.starts[id.(string)]
					require.Len(t, starts, 1, id)
					require.Less(t, starts[0].Sub(at.(time.Time)), queued+150*time.Millisecond, id)
				}
			})
		})
	}
}

func TestAServerThatReturnsLeadsNothingUntilAllItsReplicasHaveCaughtUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rate, size = 128 << 10, 3 << 20
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget, cfg.CopyRate = 16<<10, rate }
		stop(t, s.Found(), "s1")
		pad(t, s, "s/log/large", size/(32<<10))
		s.Disks["s1"] = vfs.NewCrashableMem()
		s.Start("s1")
		began := time.Now()
		s.Await("its first leader", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").GetLeads() > 0 })
		require.Greater(t, time.Since(began), size/rate*time.Second, "one of its shards was still being copied")
	})
}

func TestAStopSharesItsLeadersOut(t *testing.T) {
	for _, name := range []string{"s1", "s2", "s3"} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				time.Sleep(15 * time.Second) // Founding may leave the leaders uneven.
				stop(t, s, name)
				time.Sleep(time.Second)
				status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
				stay := s.Servers()
				require.InDelta(t, nodetest.Host(status, stay[0]).Leads, nodetest.Host(status, stay[1]).Leads, 1)
			})
		})
	}
}

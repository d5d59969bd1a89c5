package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// slowConn takes in 50 KB a second.
type slowConn struct {
	net.Conn
	carried *atomic.Int64
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1000)])
	time.Sleep(time.Duration(n) * 20 * time.Microsecond)
	c.carried.Add(int64(n))
	return n, err
}

func TestALargePageCrossesASlowLinkOnce(t *testing.T) {
	const size = 500_000
	ask := &tesselv1.ReadJournalRequest{Subject: tractor}
	for name, read := range map[string]func(context.Context, *client.Client) error{
		"a read": func(ctx context.Context, c *client.Client) error {
			_, err := c.API().ReadJournal(ctx, ask)
			return err
		},
		"a read whose timeout is shorter than its answer": func(ctx context.Context, c *client.Client) error {
			_, err := paging.Call(ctx, 2*time.Second, c.API().ReadJournal, ask)
			return err
		},
		"a follower": func(ctx context.Context, c *client.Client) error {
			for _, err := range c.Follow(ctx, ask) {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				var carried atomic.Int64
				network := c.net.Boot("client")
				slow, err := client.New(addresses, client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := network.Dial(ctx, address)
					return slowConn{conn, &carried}, err
				}))
				require.NoError(c, err)
				for _, server := range c.servers {
					server.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
						if q.GetJournal().GetAfter() > 0 {
							return gatewaytest.NoQuorum(ctx, shard, q)
						}
						entry := &tesselv1.Entry{Position: 1, Events: []*tesselv1.Event{{Data: make([]byte, size)}}}
						page := &tesselv1.JournalPage{Head: 1, Entries: []*tesselv1.JournalEntry{{Entry: entry, Hash: make([]byte, 32)}}}
						return &pb.Answer{Answer: &pb.Answer_Journal{Journal: page}}, nil
					})
				}
				err = read(c.within(time.Minute), slow)
				require.NoError(c, slow.Close())
				time.Sleep(time.Second)
				require.NoError(c, err)
				require.Less(c, carried.Load(), int64(size*1.2))
			})
		})
	}
}

func TestAReadLeavesAServerThatIsCutOffThoughItsLinkIsBusy(t *testing.T) {
	inCluster(t, func(c *cluster) {
		busy := c.connect(addresses)
		c.grow(1)
		c.servers[0].OnQuery(gatewaytest.NoQuorum)
		sending := c.within(2 * time.Second)
		go func() {
			for sending.Err() == nil {
				_, _ = busy.Send(sending, &tesselv1.SendRequest{Subject: tractor, Command: "c"})
			}
		}()
		_, err := busy.API().Describe(c.within(1100*time.Millisecond), &tesselv1.DescribeRequest{Subject: tractor})
		require.NoError(c, err)
		time.Sleep(2 * time.Second)
	})
}

// slowUplink sends 50 KB a second.
type slowUplink slowConn

func (c slowUplink) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, 1000) {
		time.Sleep(time.Duration(len(piece)) * 20 * time.Microsecond)
		n, err := c.Conn.Write(piece)
		c.carried.Add(int64(n))
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *cluster) connectBySlowUplink() (_ *client.Client, carried *atomic.Int64) {
	carried, network := new(atomic.Int64), c.net.Boot("client")
	slow, err := client.New(addresses, client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := network.Dial(ctx, address)
		return slowUplink{conn, carried}, err
	}))
	require.NoError(c, err)
	time.Sleep(time.Second)
	return slow, carried
}

func TestALargeReportCrossesASlowLinkOnce(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const size = 500_000
		slow, carried := c.connectBySlowUplink()
		_, err := slow.ReportDone(c.Context(), "no call's", make([]byte, size))
		require.NoError(c, slow.Close())
		time.Sleep(10 * time.Second)
		require.ErrorContains(c, err, "token is not one that a call gave")
		require.Less(c, carried.Load(), int64(size*1.1))
	})
}

func TestTheLargestRequestCrossesASlowLinkOnce(t *testing.T) {
	inCluster(t, func(c *cluster) {
		slow, carried := c.connectBySlowUplink()
		_, err := slow.Send(c.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: make([]byte, limits.RequestBytes)})
		require.NoError(c, slow.Close())
		time.Sleep(time.Second)
		require.NoError(c, err)
		require.Less(c, carried.Load(), int64(limits.RequestBytes*11/10))
	})
}

func TestABurstOfSmallRequestsCrossesASlowLinkOnce(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const requests = 400
		slow, carried := c.connectBySlowUplink()
		answers, counts := make(chan tesselv1.Status, requests), map[tesselv1.Status]int{}
		for range requests {
			slow.SendAsync(&tesselv1.SendRequest{Subject: tractor, Command: "c", Data: make([]byte, 2000)}, time.Time{}, func(r *tesselv1.Receipt) { answers <- r.Status })
		}
		for range requests {
			counts[<-answers]++
		}
		require.NoError(c, slow.Close())
		time.Sleep(10 * time.Second)
		require.Equal(c, map[tesselv1.Status]int{tesselv1.Status_SAVED: requests}, counts)
		require.Less(c, carried.Load(), int64(requests*2200))
	})
}

func TestOtherCallsAnswersDoNotKeepARefusedReadGoing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		busy := c.connect(addresses[:1], client.WithGivenAddressesOnly())
		c.servers[0].OnQuery(gatewaytest.NoQuorum)
		c.onSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1, Data: make([]byte, 10_000)})
		})
		sending, began := c.within(time.Minute), time.Now()
		go func() {
			for ; sending.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = busy.Send(sending, &tesselv1.SendRequest{Subject: tractor, Command: "c"})
			}
		}()
		_, err := paging.Call(c.Context(), 5*time.Second, busy.API().Describe, &tesselv1.DescribeRequest{Subject: tractor})
		require.True(c, refusal.Is(err, refusal.Unavailable), err)
		require.Less(c, time.Since(began), 10*time.Second)
		time.Sleep(time.Minute)
	})
}

// bufferedUplink takes all that is written at once, as a proxy may, and passes it on slowly.
type bufferedUplink struct {
	net.Conn
	waiting chan func()
	carried *atomic.Int64
}

func (c bufferedUplink) Write(p []byte) (int, error) {
	kept := slices.Clone(p)
	c.waiting <- func() { _, _ = slowUplink{c.Conn, c.carried}.Write(kept) } // The reader learns of a failure.
	return len(p), nil
}

func (c *cluster) connectByBufferedUplink() (_ *client.Client, carried *atomic.Int64) {
	carried, network := new(atomic.Int64), c.net.Boot("client")
	waiting := make(chan func(), 10_000) // All of its connections share the line.
	go func() {
		for {
			select {
			case write := <-waiting:
				write()
			case <-c.Context().Done():
				return
			}
		}
	}()
	slow, err := client.New(addresses, client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := network.Dial(ctx, address)
		return bufferedUplink{conn, waiting, carried}, err
	}))
	require.NoError(c, err)
	time.Sleep(time.Second)
	return slow, carried
}

func TestABurstOfLargeCallsCrossesASlowLinkOnce(t *testing.T) {
	const calls, size = 14, 100_000
	for link, connect := range map[string]func(*cluster) (*client.Client, *atomic.Int64){
		"plain": (*cluster).connectBySlowUplink, "buffered": (*cluster).connectByBufferedUplink,
	} {
		for sort, succeeds := range map[string]func(context.Context, *client.Client) bool{
			"requests": func(ctx context.Context, c *client.Client) bool {
				_, err := c.Send(ctx, &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: make([]byte, size)})
				return err == nil
			},
			"reports": func(ctx context.Context, c *client.Client) bool {
				_, err := c.ReportDone(ctx, "no call's", make([]byte, size))
				return refusal.Is(err, refusal.Invalid)
			},
		} {
			t.Run(link+" "+sort, func(t *testing.T) {
				inCluster(t, func(c *cluster) {
					slow, carried := connect(c)
					var answered atomic.Int64
					var all sync.WaitGroup
					for range calls {
						all.Go(func() {
							if succeeds(c.Context(), slow) {
								answered.Add(1)
							}
						})
					}
					all.Wait()
					require.NoError(c, slow.Close())
					time.Sleep(time.Minute)
					require.EqualValues(c, calls, answered.Load())
					require.Less(c, carried.Load(), int64(calls*size*1.1))
				})
			})
		}
	}
}

func TestABurstForSeveralServersCrossesOneSlowLineOnce(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const requests, size = 200, 10_000
		for i, server := range c.servers {
			spread := routes(i, 0)
			for shard := range spread.Leaders {
				spread.Leaders[shard] = int32(shard % len(c.servers))
			}
			server.SetRoutes(spread)
		}
		slow, carried := c.connectByBufferedUplink()
		answers, counts := make(chan tesselv1.Status, requests), map[tesselv1.Status]int{}
		for i := range requests {
			req := &tesselv1.SendRequest{Subject: fmt.Sprint(tractor, i), Command: "c", Data: make([]byte, size)}
			slow.SendAsync(req, time.Now().Add(70*time.Second), func(r *tesselv1.Receipt) { answers <- r.Status })
		}
		for range requests {
			counts[<-answers]++
		}
		require.NoError(c, slow.Close())
		time.Sleep(5 * time.Minute)
		require.Equal(c, map[tesselv1.Status]int{tesselv1.Status_SAVED: requests}, counts)
		require.Less(c, carried.Load(), int64(requests*size*1.1))
	})
}

func TestABurstOfSmallReportsCrossesASlowLineOnce(t *testing.T) {
	for _, size := range []int{3000, 10_000} {
		inCluster(t, func(c *cluster) {
			const bytes = 1_800_000
			slow, carried := c.connectByBufferedUplink()
			var answered atomic.Int64
			var all sync.WaitGroup
			ctx := c.within(70 * time.Second)
			for range bytes / size {
				all.Go(func() {
					if _, err := slow.ReportDone(ctx, "no call's", make([]byte, size)); refusal.Is(err, refusal.Invalid) {
						answered.Add(1)
					}
				})
			}
			all.Wait()
			require.NoError(c, slow.Close())
			time.Sleep(5 * time.Minute)
			require.EqualValues(c, bytes/size, answered.Load())
			require.Less(c, carried.Load(), int64(bytes*1.1))
		})
	}
}

func TestSmallReportsThatAreSlowToBeAnsweredDoNotShutOutALargeOne(t *testing.T) {
	inCluster(t, func(c *cluster) {
		for _, server := range c.servers {
			server.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
				time.Sleep(time.Second)
				return nil, refusal.New(refusal.WrongState, "heard")
			})
		}
		reporter, ctx := c.connect(addresses), c.within(time.Minute)
		token := commitment.TokenOf(&tesselv1.Commitment{Subject: tractor, Id: "c", Release: &tesselv1.Release{Run: 1, Epoch: 1, Position: 1}, ReportWithinMs: 1})
		var all sync.WaitGroup
		defer all.Wait()
		report := func(bytes int) {
			began := time.Now()
			_, err := reporter.ReportDone(ctx, token, make([]byte, bytes))
			assert.ErrorContains(c, err, "heard")
			assert.Less(c, time.Since(began), 4*time.Second)
		}
		for i := range 100 {
			if all.Go(func() { report(1200) }); i == 4 {
				all.Go(func() { report(300_000) })
			}
			time.Sleep(400 * time.Millisecond)
		}
	})
}

func TestANewClientsLargeRequestStaysWithTheServerThatForwardsIt(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*cluster)
		want      string
	}{
		"the leader is found": {func(*cluster) {}, "1 b SAVED"},
		"and then changes":    {func(c *cluster) { c.servers[2].SetRoutes(routes(2, 2)) }, "1 b unanswered"},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				const size = 900_000
				c.net.SetDelay("a", "client", 50*time.Millisecond)
				c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
					receipt := c.site.Run(req)
					time.AfterFunc(limits.RoundTrip(size), func() { done(receipt) })
				})
				time.AfterFunc(2*time.Second, func() { test.meanwhile(c) })
				_, err := c.dial([]string{"b:1"}).Send(c.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: make([]byte, size)})
				require.NoError(c, err)
				require.Equal(c, test.want, c.tried()[0])
			})
		})
	}
}

func TestReportsThatAreAnsweredAsPendingDoNotPassForASlowLine(t *testing.T) {
	inCluster(t, func(c *cluster) {
		working := &tesselv1.Commitment{
			Subject: tractor, Id: "c", State: tesselv1.CommitmentState_OPEN, Promise: new(tesselv1.Promise),
			Release: &tesselv1.Release{Run: 1, Epoch: 1, Position: 1}, ReportWithinMs: 1,
		}
		all, servers := slices.Concat(addresses, []string{"d:1", "e:1"}), c.servers[:]
		for i := len(addresses); i < len(all); i++ {
			servers = append(servers, c.serve(all[i], c.site, &tesselv1.Routes{Cluster: "test", Site: "north", Servers: all, Self: int32(i), Era: 1, Leaders: routes(0, 0).Leaders}))
		}
		for _, server := range servers {
			server.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
				return &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: working.CloneVT()}}, nil
			})
			server.OnCommand(func(*pb.Command) (*pb.Result, error) { return &pb.Result{Verdict: pb.Verdict_ACCEPTED}, nil })
		}
		reporter, ctx := c.connect(all), c.within(10*time.Second)
		var reports sync.WaitGroup
		defer reports.Wait()
		for range 80 {
			reports.Go(func() {
				answer, err := reporter.ReportDone(ctx, commitment.TokenOf(working), make([]byte, 30_000))
				assert.NoError(c, err)
				assert.True(c, answer.GetPending())
			})
		}
	})
}

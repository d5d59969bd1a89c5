package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestARequestLeavesAFailedServer(t *testing.T) {
	for name, test := range map[string]struct {
		fail  func(*cluster)
		limit time.Duration
	}{
		"killed":     {func(c *cluster) { c.net.Kill("a") }, 20 * time.Millisecond},
		"silent":     {func(c *cluster) { c.net.CutBoth("a", "client") }, 500 * time.Millisecond},
		"overtaken":  {func(c *cluster) { c.servers[1].SetRoutes(routes(1, 1)) }, 300 * time.Millisecond},
		"unanswered": {func(*cluster) {}, 3100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				cl := c.connect(addresses[:1])
				c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
					if req.Retry {
						done(c.site.Run(req))
					}
				})
				c.servers[0].OnSend(c.runUnanswered)
				time.AfterFunc(10*time.Millisecond, func() { test.fail(c) })
				_, err := cl.Send(c.within(test.limit), request())
				require.NoError(c, err)
				require.Equal(c, 1, c.site.Length(tractor))
				tried := c.tried()
				require.Len(c, tried, 2)
				require.Equal(c, "1 a unanswered", tried[0])
			})
		})
	}
}

func TestTheOnlyServerIsWaitedFor(t *testing.T) {
	inCluster(t, func(c *cluster) {
		cl := c.connect(addresses[:1], client.WithGivenAddressesOnly())
		c.net.CutBoth("a", "client")
		time.AfterFunc(2*time.Second, c.net.HealAll)
		_, err := cl.Send(c.Context(), request())
		require.NoError(c, err)
		require.Equal(c, []string{"1 a SAVED"}, c.tried())

		c.net.Kill("a")
		time.Sleep(time.Minute)
		receipt, err := cl.Send(c.within(time.Second), request())
		requireCode(c, refusal.Unavailable, err)
		require.Contains(c, receipt.Refusal.Reason, "a:1")

		c.serve("a:1", c.site, routes(0, 0))
		_, err = cl.Send(c.within(1100*time.Millisecond), request())
		require.NoError(c, err)
	})
}

func TestRouting(t *testing.T) {
	for name, test := range map[string]struct {
		before  func(*cluster)
		options []client.Option
		want    string
	}{
		"to the learned leader": {func(*cluster) {}, nil, "1 a SAVED"},
		"given addresses only":  {func(*cluster) {}, []client.Option{client.WithGivenAddressesOnly()}, "1 b SAVED"},
		"others out of reach": {func(c *cluster) {
			c.net.CutBoth("a", "client")
			c.net.Kill("c")
		}, nil, "1 b SAVED"},
		"others of another cluster": {func(c *cluster) {
			for _, i := range []int{0, 2} {
				foreign := routes(i, 0)
				foreign.Cluster = "other"
				c.servers[i].SetRoutes(foreign)
			}
		}, nil, "1 b SAVED"},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				test.before(c)
				_, err := c.connect([]string{"b:1"}, test.options...).Send(c.within(5*time.Millisecond), request())
				require.NoError(c, err)
				require.Equal(c, []string{test.want}, c.tried())
			})
		})
	}
}

func TestSeveralSites(t *testing.T) {
	inCluster(t, func(c *cluster) {
		south := gatewaytest.NewSite()
		c.serve("s:1", south, &tesselv1.Routes{Site: "south", Self: -1})
		c.net.SetDelay("s", "client", 100*time.Millisecond)
		cl := c.dial([]string{"a:1", "s:1"})
		send := func(subject string) error {
			_, err := cl.Send(c.within(2*time.Second), &tesselv1.SendRequest{Subject: subject, Command: "move"})
			return err
		}
		require.NoError(c, send("south/tractor/1"), "the slower site was not waited for")
		c.tried()
		require.NoError(c, send("south/tractor/1"))
		require.NoError(c, send(tractor))
		require.Equal(c, []string{"1 s SAVED", "1 a SAVED"}, c.tried())
		require.Equal(c, 2, south.Length("south/tractor/1"))
		requireCode(c, refusal.UnknownSite, send("west/tractor/1"))

		c.net.Kill("s")
		time.Sleep(time.Second)
		requireCode(c, refusal.Unavailable, send("south/tractor/1"))
	})
}

// Each request has a subject of its own, so the journal's length says how often it ran.
func TestEveryAnswerIsTrueUnderFaults(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const requests = 4000
		random := rand.New(rand.NewPCG(1, 2))
		cl := c.connect(addresses)
		receipts := make([]*tesselv1.Receipt, requests)
		var waiting sync.WaitGroup
		for i := range requests {
			if i%100 == 0 {
				c.strike(random)
			}
			waiting.Add(1)
			deadline := time.Now().Add(time.Duration(random.IntN(1000)) * time.Millisecond)
			cl.SendAsync(&tesselv1.SendRequest{Subject: fmt.Sprint("north/job/", i), Command: "do"}, deadline, func(r *tesselv1.Receipt) {
				receipts[i] = r
				waiting.Done()
			})
			time.Sleep(5 * time.Millisecond)
		}
		waiting.Wait()
		c.net.HealAll()
		time.Sleep(10 * time.Second)

		allowed := map[tesselv1.Status][]int{tesselv1.Status_SAVED: {1}, tesselv1.Status_REFUSED: {0}, tesselv1.Status_UNKNOWN: {0, 1}}
		seen := map[tesselv1.Status]int{}
		for i, receipt := range receipts {
			require.Contains(c, allowed[receipt.Status], c.site.Length(fmt.Sprint("north/job/", i)), "request %d: %v", i, receipt)
			seen[receipt.Status]++
		}
		require.Len(c, seen, len(allowed), "the faults must lead to every status")
	})
}

func (c *cluster) strike(random *rand.Rand) {
	i := random.IntN(len(addresses))
	name := addresses[i][:1]
	switch random.IntN(8) {
	case 0:
		c.net.Cut(name, "client")
	case 1:
		c.net.Cut("client", name)
	case 2:
		c.net.Kill(name)
		c.servers[i] = c.serve(addresses[i], c.site, routes(i, i))
	case 3:
		c.script(refusal.Moving)
	case 4: // A request that ran is then refused, until its deadline.
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			code := refusal.Moving
			if !req.Retry {
				c.site.Run(req)
				code = refusal.Unknown
			}
			done(refusal.Receipt(refusal.New(code, "as scripted")))
		})
	default:
		c.net.HealAll()
		c.script("")
	}
}

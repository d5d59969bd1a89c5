package edge_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// chaos breaks links and kills either end at random points of uploads, docks and undocks.
type chaos struct {
	*tractor
	*rand.Rand
	sent int
	// accepted holds the requests that were saved, queued or provisional, and jobs their commitments.
	accepted map[string]bool
	jobs     map[string]string
}

func TestBreaksAndKillsDuringUploadsDocksAndUndocks(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inYard(t, seed, func(_ *testing.T, y *yard) {
				c := &chaos{tractor: y.tractor("t1"), Rand: rand.New(rand.NewPCG(seed, 0)), accepted: map[string]bool{}, jobs: map[string]string{}}
				for range 12 {
					c.round()
				}
				c.check()
			})
		})
	}
}

func (c *chaos) round() {
	c.work(c.IntN(5))
	switch c.IntN(3) {
	case 0:
		c.goOffline()
		c.work(c.IntN(600))
		c.heal()
		c.await("the upload begins", func() bool { return c.Status().Online })
	case 1:
		c.tryMove(&tesselv1.MoveSubjectRequest{ToAnyServer: true})
	default:
		c.tryMove(&tesselv1.MoveSubjectRequest{To: c.name})
	}
	// A move takes a few milliseconds here, and an upload a few more.
	time.Sleep(time.Duration(c.Int64N(int64(time.Millisecond) << c.IntN(5))))
	server := c.Servers()[c.IntN(3)]
	away := time.Duration(c.Int64N(int64(4 * time.Second)))
	switch c.IntN(5) {
	case 0:
		c.cut()
		c.work(c.IntN(5))
		time.Sleep(away)
	case 1:
		c.Net.Cut(server, c.machine)
		c.work(c.IntN(5))
		time.Sleep(away)
	case 2:
		c.kill()
		time.Sleep(away)
		c.start()
	case 3:
		c.cut()
		c.reboot()
		c.work(c.IntN(5))
	default:
		c.Kill(server)
		c.work(c.IntN(5))
		time.Sleep(away)
		c.Start(server)
		c.AwaitHealth()
	}
	c.Net.HealAll()
}

func (c *chaos) tryMove(req *tesselv1.MoveSubjectRequest) {
	c.await("the tractor is online", func() bool { return c.Status().Online })
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	req.Subject = c.subject
	// The answer comes too late for a fault to meet the move's first steps.
	go func() {
		defer cancel()
		_, _ = c.client.Admin().MoveSubject(ctx, req)
	}()
}

func (c *chaos) work(steps int) {
	for range steps {
		id := fmt.Sprint("e", c.sent)
		var calls []*tesselv1.Call
		if c.IntN(10+steps/3) == 0 {
			calls = append(calls, &tesselv1.Call{Target: "crane", Data: []byte(id)})
		}
		c.sent++
		receipt, err := c.Send(c.ctx, c.request(id, calls...))
		if err != nil {
			continue
		}
		if c.accepted[id] = true; len(receipt.Commitments) > 0 {
			c.jobs[id] = receipt.Commitments[0]
		}
	}
}

func (c *chaos) check() {
	c.crane.set(func() { c.crane.answers = true })
	c.await("the tractor has its subject back", func() bool {
		c.tryMove(&tesselv1.MoveSubjectRequest{To: c.name})
		time.Sleep(time.Second)
		now := c.describe()
		return now.Holder.IsTractor() && now.InboxCount == 0 && now.OwesCount == 0
	})
	c.awaitHolding()
	require.Empty(c.T, c.rejectedEvents())

	// Only a request that waited in the inbox, or whose answer was lost, may be out of order.
	times, last := map[string]int{}, -1
	for _, entry := range c.journal() {
		for _, event := range entry.Events {
			times[event.Type]++
			require.Equal(c.T, 1, times[event.Type], event.Type)
			var n int
			if _, _ = fmt.Sscanf(event.Type, "e%d", &n); entry.Takes == 0 && c.accepted[event.Type] {
				require.Greater(c.T, n, last)
				last = n
			}
		}
	}
	for id := range c.accepted {
		require.Equal(c.T, 1, times[id], id)
	}
	for job, id := range c.jobs {
		require.Equal(c.T, map[tesselv1.CommitmentState]int{fulfilled: 1}[c.commitment(id).State], c.crane.started(job), job)
	}
	require.Equal(c.T, fmt.Sprintf(`{"events":%d}`, len(times)+1), string(c.appendJSON().Data), "the tractor's state is that of the journal")
}

package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	subjects = 1000
	inFlight = 4096
	patience = 50 * time.Second
)

// keyOf looks random, and is as long as a UUID.
func keyOf(number int) string {
	return fmt.Sprintf("%.18x", sha256.Sum256(fmt.Append(nil, number)))
}

// claim opens commitments under every few keys from one on, and counts how they end.
func (s *site) claim(ctx context.Context, first, count, every int) (map[string]int, error) {
	c, err := client.New(s.cluster.Addresses())
	if err != nil {
		return nil, err
	}
	defer c.Close()
	var mu sync.Mutex
	ends, slots := map[string]int{}, make(chan struct{}, inFlight)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		call := &tesselv1.Call{Target: "counter", Key: keyOf(first + i*every), Data: fmt.Appendf(nil, "%016d", i)}
		slots <- struct{}{}
		c.SendAsync(&tesselv1.SendRequest{
			Subject: fmt.Sprint(devcluster.Site, "/log/job-", i%subjects), Command: "append.proto", AwaitSettlementMs: uint32(patience.Milliseconds()),
			Data: pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{call}}),
		}, time.Now().Add(2*patience), func(r *tesselv1.Receipt) {
			end := r.Status.String() + " " + r.Refusal.GetCode()
			for _, settled := range r.Settlements {
				end = settled.State.String()
			}
			mu.Lock()
			defer mu.Unlock()
			ends[end]++
			<-slots
		})
	}
	for range inFlight {
		slots <- struct{}{}
	}
	return ends, ctx.Err()
}

// useKeys allows for a failover on a starved machine, which leaves a few in doubt.
func (s *site) useKeys(ctx context.Context, count int) error {
	ends, err := s.claim(ctx, s.used, count, 1)
	if s.used += count; err == nil && (ends["CANCELLED"] > 0 || ends["FULFILLED"] < count*95/100) {
		err = fmt.Errorf("commitments with new keys ended as %v", ends)
	}
	return err
}

// reuseKeys claims keys of every age again, and looks up the commitment that has the oldest.
func (s *site) reuseKeys(ctx context.Context) error {
	ends, err := s.claim(ctx, 0, s.reused, s.used/s.reused)
	if err != nil {
		return err
	}
	if ends["CANCELLED"] != s.reused {
		return fmt.Errorf("commitments with used keys ended as %v", ends)
	}
	c, err := client.New(s.cluster.Addresses())
	if err != nil {
		return err
	}
	defer c.Close()
	page, err := c.API().ListCommitments(ctx, &tesselv1.ListCommitmentsRequest{Key: keyOf(0)})
	if s.checks++; err == nil && len(page.Commitments) != 1+s.checks {
		err = fmt.Errorf("the oldest key was claimed %d times, and lists %v", 1+s.checks, page)
	}
	return err
}

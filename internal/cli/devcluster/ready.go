package devcluster

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	readyTimeout = 2 * time.Minute
	probeTimeout = 5 * time.Second
	probeGap     = 50 * time.Millisecond
)

// AwaitReady waits until every shard answers through every server. It gives up
// at once if a server has ended.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, s := range c.Servers {
		for err := s.probe(ctx); err != nil; err = s.probe(ctx) {
			if ended := c.Obituary(); ended != nil {
				return ended
			}
			if !syncx.Sleep(ctx, probeGap) {
				return fmt.Errorf("%s is not ready: %w", s.Name, err)
			}
		}
	}
	return nil
}

// Obituary tells of the first server that is not running, or is nil.
func (c *Cluster) Obituary() error {
	for _, s := range c.Servers {
		if err := s.Obituary(); err != nil {
			return err
		}
	}
	return nil
}

// Dial connects to this server alone, with none of the client's failover.
func (s *Server) Dial() (*grpc.ClientConn, error) {
	return apiwire.Dial(env.Real().Net, s.keys, s.API)
}

// probe lists the site's commitments in doubt, which takes an answer from every shard.
func (s *Server) probe(ctx context.Context) error {
	conn, err := s.Dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	reader := paging.Reader{API: tesselv1.NewSubjectsClient(conn), Timeout: probeTimeout}
	for _, err := range reader.Commitments(ctx, &tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{tesselv1.CommitmentState_IN_DOUBT}}) {
		if err != nil {
			return err
		}
	}
	return nil
}

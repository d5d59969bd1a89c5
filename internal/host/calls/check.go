package calls

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

const checkTimeout = time.Minute

// AnyHost asks Shard.Inquire about all other hosts at once.
const AnyHost = ""

// Check asks the outside system about a commitment in doubt.
type Check struct {
	Owner      Owner
	Commitment *tesselv1.Commitment
	Action     *kinds.Action
	Permit     executor.Call
	// OwnEpoch says that the release was of the epoch that checks it.
	OwnEpoch bool
	// Hold may be nil. It asks the shard first: a check writes no step, so a host that was taken over would otherwise go on with them for ever.
	Hold *pb.Confirm
	// Probe may be nil.
	Probe *crashguard.CallProbe

	// Result is nil if nothing was asked. Denial is the shard's answer to Hold, if that was no.
	Result *kind.Result
	Denial *pb.Result
}

// Check starts one, and does not wait.
func (s *Shard) Check(check *Check) { s.Goroutines.Go(func() { s.check(check) }) }

func (s *Shard) check(check *Check) {
	c, noted := check.Commitment, check.Probe.Begin(s.Ctx)
	ctx, cancel := context.WithTimeout(s.Ctx, checkTimeout)
	defer cancel()
	ask := &pb.AskAtWork{Subject: c.Subject, Commitment: c.Id, Run: c.Release.GetRun(), Repeated: c.Repeats > 0}
	if !noted || !s.stillHolds(ctx, check) || (!check.OwnEpoch || ask.Repeated) && s.StillAtWork(ctx, ask) {
		check.Probe.End(false)
		check.Owner.Checked(check)
		return
	}
	call := func(ctx context.Context, c *tesselv1.Commitment) kind.Result {
		return s.weighLookup(ctx, c, &check.Action.System, check.Action.Check(ctx, c))
	}
	check.Permit.Do(ctx, executor.Performance{Commitment: c, Call: call}, func(result kind.Result) {
		check.Probe.End(true)
		check.Result = &result
		check.Owner.Checked(check)
	})
}

func (s *Shard) stillHolds(ctx context.Context, check *Check) bool {
	if check.Hold == nil {
		return true
	}
	result := s.Confirm(ctx, check.Hold)
	if result != nil && result.Verdict != pb.Verdict_ACCEPTED {
		check.Denial = result
	}
	return result != nil && check.Denial == nil
}

// StillAtWork reports whether a host that had a release is heard, and has not ended its call. A check could then close a key that is in use.
func (s *Shard) StillAtWork(ctx context.Context, ask *pb.AskAtWork) bool {
	here := make(chan bool, 1)
	s.AtWork(ask.Subject, ask.Commitment, func(atWork bool) { here <- atWork })
	switch {
	case base.Await(ctx, here):
		return true
	case ask.Run == 0:
		return false
	case s.Policy.Provisional:
		// A tractor hears others only through its site, and so hears none while it is offline.
		answer, _ := s.Cluster.Query(ctx, s.Number, &pb.Query{Query: &pb.Query_AtWork{AtWork: ask}})
		return answer.GetAtWork() || ctx.Err() != nil
	case s.Inquire == nil:
		return false
	case ask.Repeated:
		return s.Inquire(ctx, AnyHost, ask.Subject, ask.Commitment) || ctx.Err() != nil
	default:
		answer, err := s.Cluster.Query(ctx, s.Number, &pb.Query{Relaxed: true, Query: &pb.Query_Run{Run: ask.Run}})
		other := answer.GetRun().GetHost()
		return err != nil || other != nil && other.Name != s.Self.Name && s.Inquire(ctx, other.Name, ask.Subject, ask.Commitment)
	}
}

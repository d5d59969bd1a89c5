package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// mostExcerptRounds allows for an upload that lacks entries, then its snapshot's, and for a head that moves meanwhile.
	mostExcerptRounds = 4
	// repairGap is how long after a repair's last piece saves are usual again.
	repairGap = 100 * time.Millisecond
)

// IsCurrent says that the replica votes, and so has had the live state since it last joined.
func (r *Replica) IsCurrent() bool {
	status := r.group.Status()
	return !status.Recovering && !r.state.Importing() && slices.Contains(status.Voters, r.Self)
}

// MaySeal says that the replica leads.
func (r *Replica) MaySeal() bool { return r.tenure.Load() != nil }

// Seal proposes a segment, and waits for the outcome. The shard's list then shows whether it was taken.
func (r *Replica) Seal(ctx context.Context, info segment.Info) {
	t, answered := r.tenure.Load(), make(chan struct{})
	if t == nil || !r.queueUp(t, submission{seal: store.Seal(info), done: func([]*pb.Result) { close(answered) }}) {
		return
	}
	select {
	case <-answered:
	case <-ctx.Done():
	}
}

// supplyLacks takes over the submissions that have a command which lacked old entries.
func (r *Replica) supplyLacks(p *proposal) {
	for i, s := range p.submissions {
		if s.again {
			continue
		}
		p.submissions[i].done = func(results []*pb.Result) {
			if !slices.ContainsFunc(results, lacks) {
				s.done(results)
				return
			}
			results = slices.Clone(results)
			if started := r.tasks.Go(func(ctx context.Context) { s.done(r.supplyAll(ctx, s.commands, results)) }); !started {
				s.done(nil)
			}
		}
	}
}

func lacks(result *pb.Result) bool { return len(result.GetLacks()) > 0 || result.GetLacksFinding() }

// supplyAll returns nil if the outcome of some command is still unknown.
func (r *Replica) supplyAll(ctx context.Context, commands [][]byte, results []*pb.Result) []*pb.Result {
	var supplying sync.WaitGroup
	for i, result := range results {
		if lacks(result) {
			supplying.Go(func() { results[i] = r.supply(ctx, commands[i], result) })
		}
	}
	if supplying.Wait(); slices.Contains(results, nil) {
		return nil
	}
	return results
}

// supply proposes a command again with what it lacked, until it lacks nothing.
func (r *Replica) supply(ctx context.Context, command []byte, result *pb.Result) *pb.Result {
	s := submission{commands: [][]byte{command}, bytes: len(command), again: true}
	for round := 0; lacks(result); round++ {
		if round == mostExcerptRounds {
			return unsupplied(command, result)
		}
		if result.LacksFinding {
			s.findings = []*pb.Finding{r.state.FindOnDisk(command)}
		}
		unread := false
		for _, lack := range result.Lacks {
			excerpt, err := r.excerpt(ctx, lack)
			if refusal.Is(err, refusal.Expired) && isPost(command) {
				return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.From(err)}
			} else if refusal.Is(err, refusal.Expired) { // A tractor's steps must not wait for ever.
				excerpt, err = &pb.Excerpt{Subject: lack.Subject, Commitment: lack.Commitment}, nil
			}
			if unread = unread || err != nil; unread && lack.Row == nil { // A claim's rows are all fetched before its next try.
				break
			}
			s.excerpts, s.bytes = append(s.excerpts, excerpt), s.bytes+excerpt.SizeVT()
		}
		if unread {
			return unsupplied(command, result)
		}
		answer, t := make(chan []*pb.Result, 1), r.tenure.Load()
		if s.done = func(results []*pb.Result) { answer <- results }; t == nil || !r.queueUp(t, s) {
			return nil
		}
		select {
		case results := <-answer:
			if results == nil {
				return nil
			}
			result = results[0]
		case <-r.tasks.Context().Done():
			return nil
		}
	}
	return result
}

func isPost(command []byte) bool {
	var c pb.Command
	return c.UnmarshalVTUnsafe(command) == nil && c.GetPost() != nil
}

// unsupplied answers a command that still lacks entries, since all that its sender sends to the shard waits behind one with no answer.
func unsupplied(command []byte, result *pb.Result) *pb.Result {
	var c pb.Command
	switch {
	case result.Receipt != nil: // The verdict stands, and lacks only that.
		result = result.CloneVT()
		result.Lacks = nil
		return result
	case c.UnmarshalVTUnsafe(command) == nil && (c.GetUpload() != nil || c.GetSnapshot() != nil):
		// Nothing is listed as rejected, so a tractor keeps its steps and sends them again.
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, "it must be compared with old entries, which cannot be read now")}
	case c.GetDeliver() != nil, c.GetClaims() != nil:
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, "it must be compared with sealed keys, which have yet to be read")}
	case c.GetPost() != nil:
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, "its commitment was settled long ago, and cannot be read now")}
	}
	return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unknown, "it may repeat an old entry, which cannot be read now")}
}

// SavesAreSlow says that callers wait longer than they have of late.
func (s *Set) SavesAreSlow(now time.Duration) bool {
	s.saves.mu.Lock()
	defer s.saves.mu.Unlock()
	return s.saves.gauge.Slow() && now-s.saves.lastAt < backlogGap
}

// RepairSlowsSaves says that callers wait longer than they did without a repair, and notes that one is under way.
func (s *Set) RepairSlowsSaves(now time.Duration) bool {
	s.saves.mu.Lock()
	defer s.saves.mu.Unlock()
	s.saves.repairUntil = now + repairGap
	return s.saves.besideRepair.Slow() && now-s.saves.lastAt < backlogGap
}

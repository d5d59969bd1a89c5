package replica

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	tendMailEvery = time.Second
	// tellTime bounds one try to tell senders of refusals, and tellFor all the tries.
	tellTime = 5 * time.Second
	tellFor  = 24 * time.Hour
)

// mailCounts is of the shards that a server has led, while it led them.
type mailCounts struct{ refused, dropped, timeouts, returns atomic.Uint64 }

// Messages counts those that were refused, and those that retired subjects dropped.
func (s *Set) Messages() (refused, dropped uint64) {
	return s.mail.refused.Load(), s.mail.dropped.Load()
}

// Questions counts those that timed out, and the replies that came back to their senders.
func (s *Set) Questions() (timeouts, returns uint64) {
	return s.mail.timeouts.Load(), s.mail.returns.Load()
}

func (r *Replica) countMail(applied *shard.Applied) {
	if applied.RefusedMessages+applied.DroppedMessages+applied.Timeouts+applied.Returns > 0 && r.tenure.Load() != nil {
		r.mail.refused.Add(applied.RefusedMessages)
		r.mail.dropped.Add(applied.DroppedMessages)
		r.mail.timeouts.Add(applied.Timeouts)
		r.mail.returns.Add(applied.Returns)
	}
}

// tendMail is a leader's duty to messages that no subject has acted on.
func (r *Replica) tendMail(ctx context.Context, t *tenure) {
	for {
		if t.format.Load() >= max(shard.ShowsRefusals, shard.DropsLateMessages) {
			r.reviewLateMessageRules()
			r.tellRefusals(ctx)
		}
		if !syncx.Sleep(ctx, tendMailEvery) {
			return
		}
	}
}

// reviewLateMessageRules has a kind drop them only if all its servers and workers say so. A kind that none runs keeps its rule.
func (r *Replica) reviewLateMessageRules() {
	dropping, err := r.state.DroppingKinds()
	if err != nil {
		return // The store reports its own failure.
	}
	declared := map[string]bool{}
	for _, member := range r.Roster.View().Heard {
		for _, code := range member.GetCode().GetKinds() {
			if drops, seen := declared[code.Name]; !seen || drops {
				declared[code.Name] = code.DropsLateMessages
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(declared)) {
		if declared[kind] != slices.Contains(dropping, kind) {
			r.propose(&pb.Command{Command: &pb.Command_LateMessageRule{LateMessageRule: &pb.LateMessageRule{Kind: kind, Drops: declared[kind]}}})
		}
	}
}

func (r *Replica) tellRefusals(ctx context.Context) {
	for after := (*tesselv1.RefusedMessage)(nil); r.TellSenders != nil && ctx.Err() == nil; {
		untold, _ := r.state.Untold(after) // As above.
		if len(untold) == 0 {
			return
		}
		telling, cancel := context.WithTimeout(ctx, tellTime)
		later := r.TellSenders(telling, untold)
		cancel()
		done := &pb.Refusals{Told: true}
		for _, refused := range untold {
			if !later[refused] || r.Clock.Now().Sub(refused.Time.AsTime()) > tellFor {
				done.Messages = append(done.Messages, &tesselv1.RefusedMessage{To: refused.To, ToPosition: refused.ToPosition})
			}
		}
		if len(done.Messages) > 0 {
			r.propose(&pb.Command{Command: &pb.Command_Refusals{Refusals: done}})
		}
		after = untold[len(untold)-1]
	}
}

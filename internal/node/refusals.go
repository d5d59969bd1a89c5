package node

import (
	"context"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// tellSenders is as in replica.Config. A site that is not in the config, or is not upgraded, is never told.
func (n *lifetime) tellSenders(ctx context.Context, refused []*tesselv1.RefusedMessage) (later map[*tesselv1.RefusedMessage]bool) {
	type way struct {
		via   *lifetime
		shard uint32
	}
	later = map[*tesselv1.RefusedMessage]bool{}
	var ways []way
	batches := map[way][]*tesselv1.RefusedMessage{}
	for _, message := range refused {
		via, id, why := n.wayTo(message.From, "")
		if why != nil {
			later[message] = !refusal.Is(why, refusal.UnknownSite)
		} else if to := (way{via, id}); via.roster.Format() >= shard.ShowsRefusals {
			if batches[to] = append(batches[to], message); len(batches[to]) == 1 {
				ways = append(ways, to)
			}
		}
	}
	failed := make([]bool, len(ways))
	var telling sync.WaitGroup
	for i, to := range ways {
		telling.Go(func() {
			result, err := to.via.router.Command(ctx, to.shard, &pb.Command{Command: &pb.Command_Refusals{Refusals: &pb.Refusals{Messages: batches[to]}}})
			failed[i] = err != nil || result.Refusal.Retryable() || refusal.IsAwaitingFinish(result.Refusal)
		})
	}
	telling.Wait()
	for i, to := range ways {
		for _, message := range batches[to] {
			later[message] = failed[i]
		}
	}
	return later
}

package replica

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Now is how this leader would stamp a batch. It is zero if the replica does not lead.
func (r *Replica) Now() shard.Now {
	t := r.tenure.Load()
	if t == nil {
		return shard.Now{}
	}
	return shard.Now{ClockMS: t.clock(r.Clock.Uptime()), UnixMS: r.Clock.Reached().UnixMilli()}
}

// Command logs one of the leader's own, once, and fails unless it is accepted.
func (r *Replica) Command(ctx context.Context, c *pb.Command) error {
	_, err := await(ctx, func(done func(*pb.Result)) {
		if !r.submit(pb.Encode(c), done) {
			done(nil)
		}
	})
	return err
}

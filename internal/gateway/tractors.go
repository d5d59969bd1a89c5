package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/trust"
	"github.com/tessel-freight/tessel/internal/uplink"
)

// serveTractor gives a tractor's link to the relay, if its credential allows, and returns when the link has ended.
func (s *splitter) serveTractor(ctx context.Context, c *conn) {
	wire := uplink.Accepted(c)
	refused := c.proof.allowRole(trust.Tractor, "a tractor's link")
	if refused == nil {
		refused = c.welcome()
	}
	switch {
	case refused != nil:
		wire.Part(refused)
	case s.uplink == nil:
		wire.Part(refusal.New(refusal.Invalid, "this is not a server, so it takes no tractors"))
	default:
		wire.Part(s.uplink(c.proof.introduce(ctx), wire))
	}
}

// WriteNow is for env.WriteNow. TLS cannot stop in the middle of a record, so it takes nothing.
func (c *conn) WriteNow(data []byte) int {
	if c.proof != nil {
		return 0
	}
	return env.WriteNow(c.raw, data)
}

package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// serveTractor gives a tractor's link to the relay, if its credential allows, and returns when the link has ended.
func (s *splitter) serveTractor(ctx context.Context, c *conn) {
	wire := uplink.Accepted(c)
	refused := c.proof.allowRole(pki.Tractor, "a tractor's link")
	if refused == nil {
		refused = c.welcomeAs(true)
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

package uplink

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATractorThatKeepsSendingStillLeavesADeadLink(t *testing.T) {
	l := &link{client: new(Client), owed: true}
	l.ctx, l.end = context.WithCancelCause(t.Context())
	for range pieceBytes/bytesPerTick + hangUpTicks {
		require.NoError(t, l.ctx.Err(), "a piece may still be crossing")
		l.owedBytes += 2 * bytesPerTick
		l.tick()
	}
	require.EqualError(t, context.Cause(l.ctx), "the server is silent")
}

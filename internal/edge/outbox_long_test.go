//go:build long

package edge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node"
)

func TestATractorsUploadWaitsForRoomInItsOutbox(t *testing.T) {
	const messageBytes = 512 << 10
	k := tessel.Define[int]("mail")
	got := tessel.Event(k, "got", func(count *int, _ struct{}) { *count++ })
	take := tessel.Command(k, "take", func(d *tessel.Decision, _ int, _ string) error { got.Record(d, struct{}{}); return nil })
	send := tessel.Command(k, "send", func(d *tessel.Decision, _ int, to string) error {
		take.Tell(d, to, strings.Repeat("x", messageBytes))
		return nil
	})
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, receiver := y.park("t1"), y.park("t2")
		tr.subject, receiver.subject = "yard/mail/t1", "yard/mail/t2"
		tr.startWith(k.Hosted()).awaitHolding()
		receiver.startWith(k.Hosted()).awaitHolding().kill()
		const fit = (limits.OutboxBytes + limits.InboxBytes) / messageBytes
		for range fit + 5 {
			_, _, err := send.Send(y.ctx, tr.Tractor, tr.subject, receiver.subject)
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, tr.Status().Backlog, uint64(5))
		require.LessOrEqual(t, tr.describe().Position, uint64(fit+1))

		receiver.takeOver()
		require.Empty(t, tr.awaitHolding().rejectedEvents())
		y.await("every message is taken", func() bool {
			count, _, _ := k.Load(y.ctx, y.client, receiver.subject)
			return count == fit+5
		})
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{k.Hosted()}, 1 }
	})
}

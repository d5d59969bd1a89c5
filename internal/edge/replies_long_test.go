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

// The steps that take the replies are behind the ones that send, so they must not all wait for the outbox.
func TestABacklogOfMessagesThatAreEachAnsweredIsUploaded(t *testing.T) {
	const messageBytes = 512 << 10
	const total = 2*(limits.OutboxBytes+limits.InboxBytes)/messageBytes + 5
	k := tessel.Define[int]("mail")
	got := tessel.Event(k, "got", func(count *int, _ struct{}) { *count++ })
	reply := tessel.Command(k, "reply", func(d *tessel.Decision, _ int, _ string) error { got.Record(d, struct{}{}); return nil })
	ask := tessel.Command(k, "ask", func(d *tessel.Decision, _ int, text string) error { reply.Tell(d, d.From(), text); return nil })
	send := tessel.Command(k, "send", func(d *tessel.Decision, _ int, to string) error {
		ask.Tell(d, to, strings.Repeat("x", messageBytes))
		return nil
	})
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.subject, tr.spoolBytes = "yard/mail/t1", 1<<30
		tr.startWith(k.Hosted()).awaitHolding()
		tr.goOffline()
		for range total {
			_, _, err := send.Send(y.ctx, tr.Tractor, tr.subject, "yard/mail/office")
			require.NoError(t, err)
		}
		tr.heal()
		for until := time.Now().Add(20 * time.Minute); time.Now().Before(until) && tr.Status().Backlog > 0; {
			time.Sleep(10 * time.Second)
		}
		require.Zero(t, tr.Status().Backlog)
		y.await("every reply is taken", func() bool {
			count, _, _ := k.Load(y.ctx, y.client, tr.subject)
			return count == total
		})
		require.Empty(t, tr.rejectedEvents())
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{k.Hosted()}, 1 }
	})
}

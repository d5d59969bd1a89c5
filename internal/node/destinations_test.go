package node_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// obliging ends each call as its data says, and can never answer a check.
type obliging struct{}

func (obliging) Do(_ context.Context, c *tesselv1.Commitment) kind.Result {
	endings := map[string]kind.Ending{`"done"`: kind.Done, `"barred"`: kind.NotSent, `"gone"`: kind.Failed}
	return kind.Result{Ending: endings[string(c.Promise.Data)], Reason: "it is " + string(c.Promise.Data)}
}

func (obliging) Check(context.Context, *tesselv1.Commitment) kind.Result {
	return kind.Result{Reason: "HTTP 404"}
}

func TestWhatKeepsFailingShowsBeforeAndAfterAnUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/orders"
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"office": {}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"office": obliging{}}
			cfg.Kinds = []kind.Hosted{hosted}
		}
		c := s.Unfinished().Found().Client()
		owe := func(destination, data string) error {
			order := fmt.Appendf(nil, `{"commitments":[{"target":"office","destination":%q,"data":%q}]}`, destination, data)
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: subject, Command: "append", Data: order})
			return err
		}
		require.NoError(t, owe("", "barred"))
		require.NoError(t, owe("", "unclear"))
		s.Await("the calls' warning", warns("calls of log/office keep failing on s"))
		s.Await("the checks' warning", warns("checks of log/office keep failing on s"))
		before := describe(t, c, subject).Owes
		require.Contains(t, before[0].Wait.GetReason(), "barred")

		s.Finish()
		time.Sleep(time.Minute)
		after := describe(t, c, subject)
		require.Equal(t, []string{`it is "barred"`, "its check: HTTP 404"}, []string{after.Owes[0].LastFailure, after.Owes[1].LastFailure})
		for range 10 {
			require.NoError(t, owe("north", "gone"))
		}
		s.Await("the cancellations' warning", warns(`calls of log/office to "north" were refused for good`))
		holder := after.Holder.Name
		_, page := get(t, s, "http://"+holder+":2/metrics")
		for trouble, count := range map[string]int{"calls_fail": 1, "checks_fail": 1, "cancels": 10} {
			require.Contains(t, page, fmt.Sprintf(`tessel_action_trouble{action="office",host=%q,kind="log",trouble=%q} %d`, holder, trouble, count))
		}
	})
}

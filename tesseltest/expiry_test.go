package tesseltest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

func TestOnlyAnActionThatNeverStartedHasExpired(t *testing.T) {
	carts := tessel.Define[tessel.None]("cart")
	ended := tessel.Event(carts, "ended", func(*tessel.None, bool) {})
	note := func(d *tessel.Decision, _ tessel.None, o tessel.Outcome[string]) { ended.Record(d, o.Expired) }
	actions := map[string]*tessel.ActionType[tessel.None, string]{
		"lift": tessel.Action(carts, "lift", note).OnBoard(),
		"halt": tessel.Action(carts, "halt", note).StartsOffline(),
		"horn": tessel.Action(carts, "horn", note).Harmless(),
	}
	owe := tessel.Command(carts, "owe", func(d *tessel.Decision, _ tessel.None, name string) error {
		from := d.Now()
		if name != "horn" {
			from = from.Add(time.Hour)
		}
		actions[name].Owe(d, "", tessel.NotBefore(from), tessel.NotAfter(d.Now().Add(time.Millisecond)))
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{carts}, func(t *testing.T, site *tesseltest.Site) {
		expired := map[string][]bool{}
		for name := range actions {
			cart := "test/cart/" + name
			tesseltest.Send(site, owe, cart, name)
			if site.Advance(time.Second); name == "horn" {
				site.LastCommitment(cart).LoseReply()
				site.LastCommitment(cart).Rule(tessel.Cancelled, "it sounded, but nobody heard")
			}
			expired[name] = tesseltest.Events(site, ended, cart)
		}
		require.Equal(t, map[string][]bool{"lift": {true}, "halt": {false}, "horn": {false}}, expired)
	})
}

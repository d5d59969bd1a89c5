package outside

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

type action struct {
	key        string
	turnedAway bool
}

// withSystem returns the actions that reached the system while use ran.
func withSystem(t *testing.T, use func(*testing.T, *Client, *fault.MemNetwork)) (actions []action) {
	evidence := record.Memory()
	synctest.Test(t, func(t *testing.T) {
		network := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond)
		system, err := Start(env.Env{Net: network.Boot("outside"), Clock: fault.NewFakeClock()}, "outside:1", evidence)
		require.NoError(t, err)
		client := NewClient(network.Boot("host"), "outside:1")
		use(t, client, network)
		client.Close()
		require.NoError(t, system.Close())
	})
	_, err := evidence.Scan(record.Part{Name: "outside", Role: record.Live}, func(item record.Item) error {
		actions = append(actions, action{item.(*record.Action).Key, item.(*record.Action).TurnedAway})
		return nil
	})
	require.NoError(t, err)
	return actions
}

func request(key string) Request {
	return Request{Key: key, Order: record.Order{Takes: time.Second}.Marshal()}
}

func TestDuplicatesRunButAClosedKeyDoesNot(t *testing.T) {
	actions := withSystem(t, func(t *testing.T, c *Client, _ *fault.MemNetwork) {
		require.NoError(t, c.Do(t.Context(), request("a")))
		require.NoError(t, c.Do(t.Context(), request("a")))
		require.NoError(t, c.Check(t.Context(), request("a")))
		require.Equal(t, tessel.Failed(errClosedKey), c.Check(t.Context(), request("b")))
		require.Equal(t, tessel.Failed(errClosedKey), c.Do(t.Context(), request("b")))
	})
	require.Equal(t, []action{{"a", false}, {"a", false}, {"b", true}}, actions)
}

func TestACutLosesTheReplyButNotTheAction(t *testing.T) {
	actions := withSystem(t, func(t *testing.T, c *Client, network *fault.MemNetwork) {
		time.AfterFunc(time.Second/2, func() { network.CutBoth("host", "outside") })
		require.ErrorContains(t, c.Do(t.Context(), request("a")), "no answer")
		unsent := c.Do(t.Context(), request("b"))
		require.Equal(t, tessel.NotSent(errors.Unwrap(unsent)), unsent)
		network.HealAll()
		require.NoError(t, c.Check(t.Context(), request("a")))
	})
	require.Equal(t, []action{{"a", false}}, actions)
}

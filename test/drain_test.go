package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADrainIsNotCalledOffOnTheWordOfAServerThatMissedIt(t *testing.T) {
	s := startSite(t)
	s.Servers[2].Kill()
	drain := spawn(t, "server", "drain", "s2", "--server", strings.Join(s.Addresses(), ","), "--timeout", "2m")
	awaitOutput(t, drain, "draining")
	s.Servers[0].Kill()
	s.Servers[1].Kill()
	require.NoError(t, s.Servers[2].Start())
	require.Contains(t, run(t, 1, "status", "--server", s.Servers[2].API, "--timeout", "1m"), "s2 is silent")
	time.Sleep(3 * time.Second) // The command asks it meanwhile.
	require.NoError(t, s.Servers[0].Start())
	require.NoError(t, s.Servers[1].Start())
	await(t, "the command ends", func() bool { return !drain.Running() })
	require.NotContains(t, logOf(t, drain), "undrained")
	require.Contains(t, logOf(t, drain), "safe to stop")
}

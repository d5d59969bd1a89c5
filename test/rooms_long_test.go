//go:build long

package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOperatorGivesARunningSiteRooms(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	rooms := func(verb string) string {
		return run(t, 0, "rooms", verb, "--server", s.Servers[0].API, "--timeout", "1m")
	}
	require.Contains(t, rooms("status"), "none")
	for i, setting := range []string{"room: quay", "room: gate", "room: inland\nfar_room: true"} {
		server := s.Servers[i]
		settings, err := os.ReadFile(server.Args[2])
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(server.Args[2], append(settings, setting...), 0o600))
		server.Kill()
		require.NoError(t, server.Start())
	}
	b.open(s.Servers[0].API, "fleet")
	b.awaitText(card("Servers and workers"), "inland far", "every shard goes on")
	await(t, "the rule is relaxed", func() bool { return strings.Contains(rooms("relax"), "relaxed") })
	b.awaitText(card("Servers and workers"), "Replicas may share a room")
	await(t, "the rule is enforced", func() bool { return strings.Contains(rooms("enforce"), "enforced") })

	s.Servers[1].Kill()
	b.awaitText(card("Servers and workers"), "0 of 1", "saving would stop")
	await(t, "the status says so too", func() bool {
		return strings.Contains(rooms("status"), "inland (far): 1 of 1 servers heard; without it, shards 0-23 would stop saving")
	})
}

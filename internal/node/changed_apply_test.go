package node_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestADeployWithAChangedApplyGivesTheStateOfTheJournal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lifts = 300
		s, tariff := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), nodetest.Tariff{Build: 1, Fee: 10}
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{tariff.Hosted("account")} }
		c, ids := s.Found().Client(), []string{"s/account/a", "s/account/b", "s/account/c", "s/account/d"}
		send := func(id, command string) string {
			receipt, err := c.Send(within(t, 20*time.Second), &tesselv1.SendRequest{Subject: id, Command: command})
			require.NoError(t, err)
			return string(receipt.Data)
		}
		for _, id := range ids {
			for range lifts {
				send(id, "lift")
			}
		}
		tariff = nodetest.Tariff{Build: 2, Fee: 12}
		for _, server := range s.Servers() {
			s.Kill(server)
			s.Start(server)
			s.AwaitHealth()
			for _, id := range ids[1:] { // Whichever build has it, it is never a mixture.
				require.Contains(t, []string{"3000", "3600"}, send(id, "owed"))
			}
		}
		first, _ := getState(t, c.API(), ids[0])
		require.Equal(t, strconv.Itoa(12*lifts), string(first.GetData()))
		time.Sleep(time.Second)
		page, err := c.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: ids[0], FromSnapshot: true})
		require.NoError(t, err)
		require.Nil(t, page.Snapshot, "no reader is given an outdated one")
		for _, id := range ids {
			state, code := getState(t, c.API(), id)
			require.Empty(t, code)
			require.Equal(t, strconv.Itoa(12*lifts), string(state.Data))
			require.Equal(t, strconv.Itoa(12*lifts), send(id, "owed"))
		}
		s.Await("word of the change", func(status *tesselv1.SiteStatus) bool {
			return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, `apply has changed ("account"`) })
		})
		state, err := c.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: ids[0], Replay: true})
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(12*lifts), string(state.Data))
		require.NotZero(t, state.Replay)
	})
}

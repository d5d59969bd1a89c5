package node_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const farSubject = "west/log/far"

// withFarJournal gives a test a site that reaches another, which has a journal, at 50 KB a second.
func withFarJournal(t *testing.T, entries, entryBytes int, test func(t *testing.T, api tesselv1.SubjectsClient)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3).Found()
		east.Adjust = func(cfg *node.Config) {
			cfg.Others, cfg.Env.Net = map[string]node.OtherSite{"west": {Servers: west.Founders}}, fault.SlowNet{Network: cfg.Env.Net}
		}
		c, data := west.Client(), `{"events":[{"type":"e","data":"`+strings.Repeat("x", entryBytes)+`"}]}`
		for range entries {
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: farSubject, Command: "append", Data: []byte(data)})
			require.NoError(t, err)
		}
		api := east.Found().Direct("east1")
		_, err := api.Send(t.Context(), nodetest.Append("west/log/other", "e"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		test(t, api)
	})
}

func TestAnotherSitesJournalCrossesASlowLinkInShortPages(t *testing.T) {
	withFarJournal(t, 40, 10_000, func(t *testing.T, api tesselv1.SubjectsClient) {
		for after := uint64(0); after < 40; {
			page, err := api.ReadJournal(within(t, time.Second), &tesselv1.ReadJournalRequest{Subject: farSubject, After: after})
			require.NoError(t, err)
			require.NotEmpty(t, page.Entries)
			after += uint64(len(page.Entries))
		}
	})
}

func TestALargeAnswerIsAwaitedWhileItArrivesAndRetriesAddNoOther(t *testing.T) {
	withFarJournal(t, 1, 400_000, func(t *testing.T, api tesselv1.SubjectsClient) {
		req := &tesselv1.ReadJournalRequest{Subject: farSubject}
		began := time.Now()
		for range 5 {
			_, err := api.ReadJournal(within(t, time.Second), req)
			require.Error(t, err)
		}
		page, err := api.ReadJournal(t.Context(), req)
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.Less(t, time.Since(began), 20*time.Second, "each answer takes 8 s")
	})
}

//go:build long

package release

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/test/release/depot"
)

const thirdRelease = "72dbc1e"

func TestAnOlderTractorTakesItsInboxAfterItsStepsWereAbandoned(t *testing.T) {
	knownbug.Expect(t, "the queued request waits")
	old := buildRelease(t, thirdRelease)
	s := startSite(t, "1")
	s.addTractor("t1", old.depot)
	s.awaitOnBoard("t1")
	saveWithout := func(server, note string) {
		s.await("the site is whole", s.serversAreWhole)
		s.hosts[server].Kill()
		req := request("t1", depot.Order{Note: note})
		req.RequestId = note
		s.await("the tractor knows that its step is saved", func() bool {
			receipt, _ := s.onBoard["t1"].Send(t.Context(), req)
			return receipt.GetStatus() == tesselv1.Status_SAVED
		})
	}
	// So the survivor has the first step, and lacks the second.
	saveWithout("s2", "kept")
	s.start("1", "s2")
	saveWithout("s1", "lost")
	for _, name := range servers[1:] {
		s.hosts[name].Kill()
	}
	for _, name := range servers[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(s.Dir, name)))
	}
	s.start("1", "s1")
	s.await("they are abandoned", func() bool {
		return cli.Run(t.Context(), []string{"server", "abandon", "s2", "s3", "--yes", "--server", s.Servers[0].API}, nil, io.Discard, io.Discard) == 0
	})
	s.start("1", servers[1:]...)
	s.await("the site is whole", s.serversAreWhole)

	req := request("t1", depot.Order{Note: "queued"})
	req.RequestId, req.QueueSeconds = "queued", 3600
	s.sendVia(s.client, req)
	ran := func() bool {
		receipt, _ := s.client.Send(t.Context(), req)
		return receipt.GetStatus() == tesselv1.Status_SAVED
	}
	time.Sleep(10 * time.Second)
	ranUnaided := ran()
	s.tessel("", "subject", "takeover", id("t1"), "--reason", "it takes nothing from its inbox")
	s.await("a takeover has it run", ran)
	s.await("it is undocked", func() bool {
		return cli.Run(t.Context(), []string{"subject", "move", id("t1"), "t1", "--server", s.Servers[0].API}, nil, io.Discard, io.Discard) == 0
	})
	s.awaitOnBoard("t1")
	require.True(t, ranUnaided, "the queued request waits")
}

package node_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

// siteWithWorkers gives each worker a kind "job" that has one command. It starts only the servers.
func siteWithWorkers(t *testing.T, commands map[string]string) (site *nodetest.Site, send func(subject, command string) error) {
	site = nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
	site.Adjust = func(cfg *node.Config) {
		if command := commands[cfg.Name]; command != "" {
			k := tessel.Define[int]("job")
			tessel.Command(k, command, func(*tessel.Decision, int, int) error { return nil })
			bound, err := k.Bind()
			require.NoError(t, err)
			cfg.DataDir, cfg.Kinds = "", []kind.Hosted{bound.Hosted()}
		}
	}
	c := site.Found().Client()
	return site, func(subject, command string) error {
		_, err := c.Send(within(t, 5*time.Second), &tesselv1.SendRequest{Subject: subject, Command: command, RequestId: command})
		return err
	}
}

func TestACommandThatSomeHostHasIsNotRefusedForGood(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		site, send := siteWithWorkers(t, map[string]string{"w1": "assign", "w2": "repair"})
		site.Start("w1", "w2")
		site.Await("the mismatch is named", warnsOf("kind job differ", `w2 lacks the command "assign", which w1 has`))
		for i := range 20 {
			require.NoError(t, send(fmt.Sprint("s/job/", i), "assign"))
		}
		require.ErrorContains(t, send("s/job/0", "nobody has this"), string(refusal.UnknownCommand))

		require.NoError(t, send("s/job/held", "repair"))
		require.ErrorContains(t, send("s/job/held", "assign"), string(refusal.NoHost))
		site.Await("the subject is named", warnsOf("a subject cannot run", "s/job/held"))
		site.Kill("w2")
		require.NoError(t, send("s/job/held", "assign"), "under the same id")
	})
}

func TestRequestsForAKindThatHasLostItsHostsShowInTheStatus(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"s/job/old", "s/job/new"} {
		synctest.Test(t, func(t *testing.T) {
			site, send := siteWithWorkers(t, map[string]string{"w1": "assign"})
			site.Start("w1")
			require.NoError(t, send("s/job/old", "assign"))
			require.ErrorContains(t, send("s/misspelt/a", "assign"), string(refusal.NoHost))
			require.Empty(t, site.AwaitHealth().Warnings)

			site.Kill("w1")
			time.Sleep(5 * time.Second)
			require.ErrorContains(t, send(subject, "assign"), string(refusal.NoHost))
			require.EqualValues(t, 1, site.Await("a warning", warnsOf("a subject cannot run", subject)).Stalled.NotRunning)
		})
	}
}

func TestACredentialNearItsEndShowsInTheStatusUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		site := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		renew := func(name string, life time.Duration) {
			file, err := site.Authority.Authority.Issue(pki.Identity{Role: pki.Server, Name: name, Site: site.Name}, []string{"127.0.0.1"}, time.Now(), life)
			require.NoError(t, err)
			site.Authority.Install(site.Disks[name], file)
		}
		renew("yard2", time.Hour)
		site.Await("a warning", warnsOf("the credential of", "yard2"))
		renew("yard2", 365*24*time.Hour)
		site.Await("no warning", func(status *tesselv1.SiteStatus) bool { return len(status.Warnings) == 0 })
	})
}

func TestCommitmentsThatWaitForAPersonOrATractorShowInTheStatus(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		k := tessel.Define[int]("job")
		lift, drive := tessel.Action[int, int](k, "lift", nil), tessel.Action[int, int](k, "drive", nil).OnBoard()
		start := tessel.Command(k, "start", func(d *tessel.Decision, _, _ int) error {
			lift.Owe(d, 1)
			drive.Owe(d, 1)
			return nil
		})
		unclear := tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) { return nil, io.ErrUnexpectedEOF }}
		bound, err := k.Bind(lift.With(unclear), drive.With(unclear))
		require.NoError(t, err)
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		site.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{bound.Hosted()} }
		_, _, err = start.Send(t.Context(), site.Found().Client(), "s/job/a", 0)
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		site.Await("the doubt", warnsOf("a commitment is in doubt (s/job/a)"))
		site.Await("the action on board", warnsOf("owes an on-board action", "s/job/a", "drive"))
	})
}

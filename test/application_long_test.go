//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/server"
)

// releaseVariable makes a server's process run a release of the application below.
const releaseVariable = "APPLICATION_RELEASE"

type release string

const (
	firstRelease release = "first"
	// newerRelease adds the command "greet".
	newerRelease release = "newer"
	// buggyRelease fails on every tick.
	buggyRelease release = "buggy"
)

func init() {
	if r := release(os.Getenv(releaseVariable)); r != "" {
		if err := serveApplication(r, os.Args[len(os.Args)-1]); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

func serveApplication(r release, configPath string) error {
	debug.SetMaxStack(16 << 20) // Only to spare memory.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	cfg, loadErr := server.LoadConfig(configPath)
	kind, bindErr := r.kind()
	if err := errors.Join(loadErr, bindErr); err != nil {
		return err
	}
	cfg.Sites = map[string]config.Site{"lost": {Servers: []config.Member{
		{Name: "l1", Address: "127.0.0.1:1"}, {Name: "l2", Address: "127.0.0.1:2"}, {Name: "l3", Address: "127.0.0.1:3"},
	}}}
	return server.Run(ctx, cfg, kind)
}

// mailing asks a subject to send so many messages to each of some others.
type mailing struct {
	To    []string
	Count int
}

func endless(depth int) int { return endless(depth+1) + 1 } //nolint:staticcheck // It is meant to overflow the stack.

// kind is the kind "toy", each of whose commands records an event or sets something off.
func (r release) kind() (tessel.Hostable, error) {
	type nothing = struct{}
	toys := tessel.Define[int]("toy")
	counted := tessel.Event(toys, "counted", func(n *int, _ nothing) { *n++ })
	count := func(d *tessel.Decision, _ int, _ nothing) error {
		counted.Record(d, nothing{})
		return nil
	}
	mailer := func(name string, message *tessel.CommandType[nothing, tessel.None]) {
		tessel.Command(toys, name, func(d *tessel.Decision, _ int, m mailing) error {
			for i := range len(m.To) * m.Count {
				message.Tell(d, m.To[i%len(m.To)], nothing{})
			}
			return nil
		})
	}
	mailer("mail", tessel.Command(toys, "count", count))
	if r == newerRelease {
		mailer("mail-greetings", tessel.Command(toys, "greet", count))
	}

	var tick *tessel.CommandType[nothing, tessel.None]
	tick = tessel.Command(toys, "tick", func(d *tessel.Decision, n int, _ nothing) error {
		if r == buggyRelease {
			panic("a bug in tick")
		}
		tick.Schedule(d, "next", d.Now().Add(100*time.Millisecond), nothing{})
		return count(d, n, nothing{})
	})
	for name, handler := range map[string]func(){"hang": func() { select {} }, "overflow": func() { log.Print(endless(0)) }} {
		bad := tessel.Command(toys, name, func(*tessel.Decision, int, nothing) error {
			handler()
			return nil
		})
		tessel.Command(toys, name+"-soon", func(d *tessel.Decision, _ int, _ nothing) error {
			bad.Schedule(d, "soon", d.Now().Add(time.Second), nothing{})
			return nil
		})
	}

	act := tessel.Action(toys, "act", func(d *tessel.Decision, _ int, _ tessel.Outcome[nothing]) { counted.Record(d, nothing{}) })
	tessel.Command(toys, "claim", func(d *tessel.Decision, _ int, _ nothing) error {
		act.Owe(d, nothing{}, tessel.Key(fmt.Sprint(d.Subject(), d.Position())))
		return nil
	})
	return toys.Bind(act.With(tessel.Performer[nothing]{KeyHome: tessel.EachSite, Do: func(context.Context, tessel.Call[nothing]) ([]byte, error) { return nil, nil }}))
}

// deploy restarts servers on a release, one at a time, and waits for the site's health as an operator's script would.
func (s *site) deploy(r release, servers ...*devcluster.Server) {
	for _, server := range servers {
		server.Stop()
		server.Prepare = func(cmd *exec.Cmd) { cmd.Env = append(cmd.Env, releaseVariable+"="+string(r)) }
		require.NoError(s.t, server.Start())
		require.NoError(s.t, s.AwaitReady(s.context()))
		await(s.t, "the site has no problem", func() bool { return len(s.siteStatus().Problems) == 0 })
	}
}

func startApplication(t *testing.T) *site {
	s := startSiteWith(t, nil)
	s.deploy(firstRelease, s.Servers...)
	return s
}

//go:build long

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/report"
)

// The scenario format has no verb for joining or removing a server, so this drives the parts by hand.
func TestASiteGrowsToTwentyAndShrinksAgain(t *testing.T) {
	const servers, founders = 20, 3
	file := scenarioFile(t, `seed: 26
duration: 100s
fleet: {sites: 1, servers: 20, subjects: 20000}
load: [{to: subjects, rate: 4000, skew: 0.8, commit: 2%, repeat: 2%}]
readers: [{of: subjects, count: 30}]
expect: [{saved: 100%, in_doubt: 0%}]
`)
	addresses, err := process.FreeAddresses(1 + 2*servers)
	require.NoError(t, err)
	outsideAddress, peers, apis := addresses[0], addresses[1:1+servers], addresses[1+servers:]
	evidence, disks := t.TempDir(), t.TempDir()
	outside := start(t, "outside", "--listen", outsideAddress, "--record", evidence)
	outside.await("listens")

	running := make([]*sim, servers)
	name := func(i int) string { return fmt.Sprint("server", i+1) }
	boot := func(i int) {
		server := start(t, "server", file, "--name", name(i), "--founders", fmt.Sprint(founders), "--peers", strings.Join(peers, ","),
			"--shards", "24", "--api-listen", apis[i], "--outside", outsideAddress, "--data", disks+"/"+name(i))
		go func() {
			for server.progress.Scan() { // Its log is only kept from filling the pipe.
			}
		}()
		running[i] = server
	}
	kill := func(i int) {
		require.NoError(t, running[i].cmd.Process.Kill())
		_, _ = running[i].cmd.Process.Wait()
	}
	crash := func(i int) {
		kill(i)
		time.Sleep(2 * time.Second)
		boot(i)
	}
	operator, err := client.New(apis[:founders])
	require.NoError(t, err)
	defer operator.Close()
	await := func(what string, ok func(*tesselv1.SiteStatus) bool) {
		require.Eventually(t, func() bool {
			status, err := operator.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			return err == nil && ok(status)
		}, 5*time.Minute, 200*time.Millisecond, what)
	}
	part := func(name string) *sim {
		return start(t, name, file, "--servers", strings.Join(apis, ","), "--record", evidence)
	}

	for i := range founders {
		boot(i)
	}
	part("setup").exits(0)
	load := part("load")
	began := time.Now()
	for i := founders; i < servers; i++ {
		boot(i)
	}
	time.Sleep(3 * time.Second)
	crash(0)
	crash(founders)
	await("twenty servers share the replicas", func(status *tesselv1.SiteStatus) bool {
		uneven := func(h *tesselv1.HostStatus) bool { return h.Replicas < 2 || h.Replicas > 4 }
		return len(status.Hosts) == servers && !slices.ContainsFunc(status.Hosts, uneven) && len(status.Problems) == 0 && !nodetest.Moving(status)
	})
	t.Logf("grown after %.0f s", time.Since(began).Seconds())
	time.Sleep(15 * time.Second) // Leaders and subjects move to the newcomers.
	crash(10)
	for i := founders; i < servers; i++ {
		await("every shard has a leader", func(status *tesselv1.SiteStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(s *tesselv1.ShardStatus) bool { return s.Leader == "" })
		})
		_, err := operator.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: name(i)})
		require.NoError(t, err)
	}
	crash(1)
	crash(15)
	await("three servers are left", func(status *tesselv1.SiteStatus) bool {
		left := slices.DeleteFunc(status.Hosts, func(h *tesselv1.HostStatus) bool { return h.State == tesselv1.ServerState_REMOVED })
		return len(left) == founders
	})
	t.Logf("shrunk after %.0f s", time.Since(began).Seconds())
	for i := founders; i < servers; i++ {
		kill(i)
	}
	load.exits(0)
	part("audit").exits(0)
	require.NoError(t, outside.cmd.Process.Signal(os.Interrupt))
	outside.exits(0)
	r := start(t, "check", evidence, "--json").exits(report.ExitPassed).report()
	t.Logf("%s; waits %+v", r.Verdict, r.Figures.Waits)
}

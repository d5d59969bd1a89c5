//go:build long

package release

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/report"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// These tests have the simulator's checker judge an upgrade from the last release's own servers and tractors.
// One tractor of that release is offline from before the first restart until after the last finish.

func TestTwoSitesRollForwardBackAndForwardAndFinishUnnoticed(t *testing.T) {
	playUpgrade(t, lastRelease(t), "rolling.yaml", false)
}

func TestEveryPromiseHoldsThroughARoughUpgrade(t *testing.T) {
	playUpgrade(t, lastRelease(t), "rough.yaml", true)
}

// rounds are forward, back and forward.
const rounds = 3

// between is for measuring waits at an operator's pace. With none, a tractor's links keep ending, and it backs off before it dials again.
var between = flag.Duration("between", 0, "the pause after each server of an upgrade")

// rollout replaces the programs of a scenario's servers.
type rollout struct {
	t       *testing.T
	old     release
	current string
	servers []nemesis.Server
	rough   bool
	// installed is what a machine runs from its next start.
	installed atomic.Pointer[string]
}

func playUpgrade(t *testing.T, old release, file string, rough bool) {
	dir := t.TempDir()
	r := &rollout{t: t, old: old, current: filepath.Join(dir, "tessel-sim"), rough: rough}
	out, err := exec.Command("go", "build", "-o", r.current, "../../cmd/tessel-sim").CombinedOutput()
	require.NoError(t, err, "%s", out)
	text, err := os.ReadFile(filepath.Join("testdata", file))
	require.NoError(t, err)
	text = regexp.MustCompile(`(?m)^duration: .*`).ReplaceAllFunc(text, func(line []byte) []byte {
		usual, err := time.ParseDuration(strings.TrimPrefix(string(line), "duration: "))
		require.NoError(t, err)
		return fmt.Append(nil, "duration: ", usual+rounds*time.Duration(len(yardServers))**between)
	})
	evidence, logs := filepath.Join(dir, "record"), filepath.Join(dir, "logs")
	job, err := runner.NewJob(file, text, record.Dir(evidence))
	require.NoError(t, err)
	fleet, err := process.NewFleet(job, filepath.Join(dir, "disks"), logs, process.Tractors{Spools: filepath.Join(dir, "spools"), Record: evidence}, false)
	require.NoError(t, err)
	r.servers = fleet.Servers
	r.installed.Store(&r.old.simulator)
	installed := func() string { return *r.installed.Load() }
	for _, server := range fleet.Servers {
		process.ChooseProgram(server, installed)
	}
	for _, tractor := range fleet.Tractors {
		process.ChooseProgram(tractor, installed)
	}
	fleet.Meddle = func(ctx context.Context, cluster *reach.Cluster) { assert.NoError(t, r.play(ctx, cluster)) }
	defer showLogsOnFailure(t, logs)

	outcome, err := runner.Run(t.Context(), job, fleet)
	require.NoError(t, err)
	for _, warning := range outcome.Warnings {
		// That one is about this machine, and only lengthens the waits that are logged.
		assert.Contains(t, warning, "the load generator fell behind")
	}
	result, err := checker.Check(job.Record)
	require.NoError(t, err)
	for _, broken := range result.Broken() {
		t.Errorf("%s: %s (%s): %+v", broken.Promise, broken.Shortest.Summary, broken.Shortest.Subject, broken.Shortest.History)
	}
	f := result.Figures
	t.Logf("%d steps, %d commitments, %d provisional events; waits: p99 %v, max %v", f.SavedSteps, f.Commitments, f.ProvisionalEvents, f.Waits.P99, f.Waits.Max)
	for _, part := range result.Timeline {
		if part.Waits.Max > checker.Span(200*time.Millisecond) {
			t.Logf("from %v, a step waited %v", part.From, part.Waits.Max)
		}
	}
	require.Equal(t, report.ExitPassed, report.ExitCode(result), report.Verdict(result))
	require.Positive(t, f.ProvisionalEvents)
}

func showLogsOnFailure(t *testing.T, folder string) {
	files, _ := filepath.Glob(filepath.Join(folder, "*.log"))
	for _, name := range files {
		if text, _ := os.ReadFile(name); t.Failed() {
			t.Logf("%s ends:\n%s", filepath.Base(name), text[max(0, len(text)-3000):])
		}
	}
}

func (r *rollout) play(ctx context.Context, cluster *reach.Cluster) error {
	began := time.Now()
	syncx.Sleep(ctx, time.Second) // The scenario's own kill has ended by then.
	for round, program := range [rounds]string{r.current, r.old.simulator, r.current} {
		r.installed.Store(&program)
		errs := make([]error, len(cluster.Sites))
		var sites sync.WaitGroup
		for i, site := range cluster.Sites {
			sites.Go(func() { errs[i] = r.roll(ctx, site, cluster.Plan.Sites[i].Servers, round) })
		}
		sites.Wait()
		if err := errors.Join(errs...); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		r.t.Logf("round %d ended at %v", round, time.Since(began).Round(time.Second/10))
	}
	for i, site := range cluster.Sites {
		if err := r.finish(ctx, site, cluster.Plan.Sites[i].Servers); err != nil {
			return fmt.Errorf("finishing %s: %w", site.Name, err)
		}
		r.t.Logf("%s finished at %v", site.Name, time.Since(began).Round(time.Second/10))
		syncx.Sleep(ctx, 2*time.Second)
	}
	return nil
}

// roll restarts a site's servers one at a time. A rough one kills every second, empties a disk, and takes a backup among the mixed programs.
func (r *rollout) roll(ctx context.Context, site *reach.Site, servers []uint32, round int) error {
	for i, number := range servers {
		server, disk := r.servers[number], scenario.DiskSame
		switch {
		case r.rough && i == round:
			disk = scenario.DiskEmpty
		case r.rough && i%2 == 0:
			disk = scenario.DiskSynced
		default:
			leaving, cancel := context.WithTimeout(ctx, patience)
			server.Leave(leaving)
			cancel()
		}
		server.Kill()
		if err := errors.Join(server.Start(disk), awaitStatus(ctx, site, isWhole)); err != nil {
			return err
		}
		syncx.Sleep(ctx, *between)
		if r.rough && i == 1 {
			if err := r.backUp(ctx, site); err != nil {
				return err
			}
		}
	}
	return nil
}

// backUp has the last release check a backup, whichever server wrote it.
func (r *rollout) backUp(ctx context.Context, site *reach.Site) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := site.Client.Admin().Backup(ctx, new(tesselv1.BackupRequest))
	var file []byte
	for err == nil {
		var piece *tesselv1.BackupPiece
		piece, err = stream.Recv()
		file = append(file, piece.GetData()...)
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("backing up: %w", err)
	}
	path := filepath.Join(r.t.TempDir(), "backup")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, r.old.tessel, "backup", "verify", path).CombinedOutput(); err != nil {
		return fmt.Errorf("the last release's check of a backup: %w: %s", err, out)
	}
	return nil
}

// finish decides once. A rough one then cuts the site's power, before its shards can all have followed.
func (r *rollout) finish(ctx context.Context, site *reach.Site, servers []uint32) error {
	if err := awaitStatus(ctx, site, func(status *tesselv1.SiteStatus) bool {
		if status.Upgrade.GetFormat() != uint32(r.old.version) {
			return false
		}
		_, err := paging.Call(ctx, patience, site.Client.Admin().FinishUpgrade, new(tesselv1.FinishUpgradeRequest))
		return err == nil
	}); err != nil {
		return err
	}
	if r.rough {
		for _, number := range servers {
			r.servers[number].Kill()
		}
		for _, number := range servers {
			if err := r.servers[number].Start(scenario.DiskSynced); err != nil {
				return err
			}
		}
	}
	return awaitStatus(ctx, site, func(status *tesselv1.SiteStatus) bool { return status.Upgrade.GetFormat() == version.Current })
}

func isWhole(status *tesselv1.SiteStatus) bool { return len(status.Problems) == 0 }

func awaitStatus(ctx context.Context, site *reach.Site, ok func(*tesselv1.SiteStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var last *tesselv1.SiteStatus
	for syncx.Sleep(ctx, 100*time.Millisecond) {
		if status, err := paging.Call(ctx, 2*time.Second, site.Client.Admin().GetSite, new(tesselv1.GetSiteRequest)); err == nil {
			if last = status; ok(status) {
				return nil
			}
		}
	}
	return fmt.Errorf("waited in vain for %s: %s; %v", site.Name, strings.Join(last.GetProblems(), "; "), last.GetUpgrade())
}

package tesseltest_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/tesseltest"
)

type rigYard struct{ *tesseltest.Site }

func inRig(t *testing.T, story func(play)) {
	tesseltest.Run(t, []tesseltest.Kind{haulers}, func(t *testing.T, site *tesseltest.Site) {
		site.SetLease(lease)
		story(play{rigYard{site}, t})
	})
}

func (y rigYard) silence()                               { y.Silence(hauler) }
func (y rigYard) hear()                                  { y.Hear(hauler) }
func (y rigYard) takeOver()                              { y.TakeOver(hauler) }
func (y rigYard) cutPower()                              { y.Crash() }
func (y rigYard) pass(span time.Duration)                { y.Advance(span) }
func (y rigYard) arrive()                                { y.Commitments(hauler)[0].Complete(nil) }
func (y rigYard) journal(subject string) []*tessel.Entry { return y.Journal(subject) }

func (y rigYard) block(blocked bool) {
	if blocked {
		y.Disconnect()
	} else {
		y.Reconnect()
	}
}

func (y rigYard) starts() (count int) {
	for _, c := range y.Commitments(hauler) {
		count += c.Starts()
	}
	return count
}

// realYard is three servers and a tractor, on a simulated network and disks.
type realYard struct {
	*nodetest.Site
	client  *client.Client
	tractor *edge.Tractor
	disk    *vfs.MemFS
	kinds   []kind.Hosted

	blocked atomic.Bool
	started atomic.Int32
	arrived chan struct{}
}

// settleTime outlasts a pause between the tries of an action, and a leader's look at its tractors.
const settleTime = 1500 * time.Millisecond

func onRealTractor(t *testing.T, story func(play)) {
	synctest.Test(t, func(t *testing.T) {
		y := &realYard{Site: nodetest.NewSite(t, nodetest.NewNetwork(1), tesseltest.SiteName, 3), disk: vfs.NewCrashableMem(), arrived: make(chan struct{})}
		lasting := tessel.Performer[string]{Do: y.last}
		bound, err := haulers.Bind(drive.With(tessel.Performer[string]{Do: y.drive}), lift.With(lasting), brake.With(lasting))
		require.NoError(t, err)
		y.kinds = []kind.Hosted{bound.Hosted()}
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = y.kinds, 1 }
		y.client = y.Found().Client()
		y.start()
		t.Cleanup(func() { require.NoError(t, y.tractor.Close()) })
		y.hear()
		story(play{y, t})
	})
}

func (y *realYard) drive(ctx context.Context, _ tessel.Call[string]) ([]byte, error) {
	return y.perform(ctx, y.arrived)
}

func (y *realYard) last(ctx context.Context, _ tessel.Call[string]) ([]byte, error) {
	return y.perform(ctx, nil)
}

func (y *realYard) perform(ctx context.Context, done <-chan struct{}) ([]byte, error) {
	if y.blocked.Load() {
		return nil, tessel.NotSent(errors.New("the lane is blocked"))
	}
	y.started.Add(1)
	select {
	case <-done:
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (y *realYard) start() {
	cfg := edge.Config{
		Name: "t1", Subject: hauler, DataDir: "/data", APIListen: "t1:2", Kinds: y.kinds, Lease: lease, Log: slog.New(slog.DiscardHandler),
		Env: env.Env{Machine: "t1", Hardware: "t1", FS: fault.Clonable{MemFS: y.disk}, Net: y.Net.Boot("t1"), Clock: fault.NewFakeClock()},
	}
	for _, server := range y.Servers() {
		cfg.Servers = append(cfg.Servers, server+":2")
	}
	pkitest.InstallAccess(y.T, y.disk, cfg.DataDir)
	var err error
	y.tractor, err = edge.Start(cfg)
	require.NoError(y.T, err)
}

func (y *realYard) isAshore(subject string) bool {
	if subject != hauler {
		return true
	}
	d, err := y.client.API().Describe(y.T.Context(), &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(y.T, err)
	return !d.Holder.IsTractor()
}

func (y *realYard) Send(ctx context.Context, req *tesselv1.SendRequest) (*tessel.Receipt, error) {
	defer y.pass(settleTime)
	if y.isAshore(req.Subject) {
		return y.client.Send(ctx, req)
	}
	return y.tractor.Send(ctx, req)
}

func (y *realYard) silence() {
	for _, server := range y.Servers() {
		y.Net.CutBoth("t1", server)
	}
	y.pass(3 * time.Second)
}

func (y *realYard) hear() {
	for _, server := range y.Servers() {
		y.Net.HealBoth("t1", server)
	}
	for !y.tractor.Status().Online {
		y.pass(time.Second)
	}
	y.pass(2 * settleTime)
}

func (y *realYard) takeOver() {
	_, err := y.client.Admin().TakeOverSubject(y.T.Context(), &tesselv1.TakeOverSubjectRequest{Subject: hauler, By: "ops"})
	require.NoError(y.T, err)
	y.pass(settleTime)
}

func (y *realYard) cutPower() {
	y.Net.PowerOff("t1")
	y.disk = fault.CrashClone(y.disk, vfs.CrashCloneCfg{})
	require.NoError(y.T, y.tractor.Close())
	y.start()
	y.pass(settleTime)
}

func (y *realYard) pass(span time.Duration) { time.Sleep(span) }
func (y *realYard) starts() int             { return int(y.started.Load()) }

func (y *realYard) block(blocked bool) {
	y.blocked.Store(blocked)
	y.pass(settleTime)
}

func (y *realYard) arrive() {
	select {
	case y.arrived <- struct{}{}:
	default:
		y.T.Fatal("no drive is under way")
	}
	y.pass(settleTime)
}

func (y *realYard) journal(subject string) (entries []*tessel.Entry) {
	reader, ask := y.client, &tesselv1.ReadJournalRequest{Subject: subject}
	if !y.isAshore(subject) {
		var err error
		token, certificate := pkitest.AccessFiles(y.T)
		reader, err = client.New([]string{"t1:2"}, client.WithDialer(y.Net.Boot("cab").Dial), client.WithAPIToken(token), client.WithAPICertificate(certificate))
		require.NoError(y.T, err)
		defer reader.Close()
		ask.Provisional = true
	}
	page, err := reader.API().ReadJournal(y.T.Context(), ask)
	if tessel.RefusalCode(err) != "not_found" {
		require.NoError(y.T, err)
	}
	for _, linked := range append(page.GetEntries(), page.GetProvisional()...) {
		entries = append(entries, linked.Entry)
	}
	return entries
}

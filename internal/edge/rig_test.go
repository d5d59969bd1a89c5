package edge_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const (
	open      = tesselv1.CommitmentState_OPEN
	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED
	inDoubt   = tesselv1.CommitmentState_IN_DOUBT
)

// yard is a site of three servers, with a crane and any number of tractors.
type yard struct {
	*nodetest.Site
	ctx     context.Context
	client  *client.Client
	crane   *crane
	vehicle *vehicle
	// driver, if set, performs drives in place of the vehicle.
	driver kind.Performer
	// reportWithin is that of the vehicle's drives.
	reportWithin time.Duration
	// restoredAt is in Unix milliseconds, and 0 unless the site was restored.
	restoredAt uint64
	// abandonedAt is zero unless the site has abandoned servers.
	abandonedAt time.Time
	dates       sync.Map
}

func inYard(t *testing.T, seed uint64, test func(*testing.T, *yard), prepare ...func(*yard)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := &yard{Site: nodetest.NewSite(t, nodetest.NewNetwork(seed), "yard", 3), ctx: t.Context(), crane: newCrane()}
		y.vehicle, y.reportWithin = &vehicle{tokens: map[string][]string{}}, reportWithin
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = y.kinds(), 1 }
		for _, step := range prepare {
			step(y)
		}
		y.Found()
		y.client = y.Client()
		test(t, y)
	})
}

func (y *yard) kinds() []kind.Hosted {
	hosted := builtin.Log(map[string]builtin.Target{
		"crane": {URL: "http://crane.invalid"}, "brake": {Counts: true, StartsOffline: true}, "drive": {URL: "http://vehicle.invalid", Counts: true, ReportWithin: y.reportWithin},
		"coast": {Counts: true, StartsOffline: true, ReportWithin: y.reportWithin},
	}).Hosted()
	hosted.Performers = map[string]kind.Performer{"crane": y.crane, "brake": y.crane}
	if y.vehicle != nil {
		hosted.Performers["drive"], hosted.Performers["coast"] = y.vehicle, y.vehicle
	}
	if y.driver != nil {
		hosted.Performers["drive"] = y.driver
	}
	return []kind.Hosted{hosted}
}

// await waits for minutes of fake time.
func (y *yard) await(what string, ok func() bool) {
	y.T.Helper()
	for end, pause := time.Now().Add(2*time.Minute), time.Millisecond; !ok(); pause = min(2*pause, 200*time.Millisecond) {
		require.True(y.T, time.Now().Before(end), "waited in vain until %s", what)
		time.Sleep(pause)
	}
}

// crane is the outside system. A job is a commitment's data.
type crane struct {
	mu sync.Mutex
	// A job that is early is not sent. One that is slow starts, and ends when it no longer is.
	early, slow map[string]bool
	starts      map[string]int
	tried       map[string]bool
	// answers says that the crane can be asked about a job, which closes it.
	answers bool
	closed  map[string]bool
}

func newCrane() *crane {
	return &crane{early: map[string]bool{}, slow: map[string]bool{}, starts: map[string]int{}, tried: map[string]bool{}, closed: map[string]bool{}}
}

func (c *crane) set(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *crane) started(job string) (starts int) {
	c.set(func() { starts = c.starts[job] })
	return starts
}

func (c *crane) Do(ctx context.Context, commitment *tesselv1.Commitment) (result kind.Result) {
	job := string(commitment.Promise.Data)
	c.set(func() {
		switch c.tried[job] = true; {
		case c.early[job]:
			result.Ending = kind.NotSent
		case c.closed[commitment.IdempotencyKey]:
			result.Ending = kind.Failed
		default:
			c.starts[job]++
			result.Ending = kind.Done
		}
	})
	for slow := result.Ending == kind.Done; slow; c.set(func() { slow = c.slow[job] }) {
		select {
		case <-ctx.Done():
			return kind.Result{}
		case <-time.After(50 * time.Millisecond):
		}
	}
	return result
}

func (c *crane) Check(_ context.Context, commitment *tesselv1.Commitment) (result kind.Result) {
	job := string(commitment.Promise.Data)
	c.set(func() {
		if c.answers && c.starts[job] > 0 {
			result.Ending = kind.Done
		} else if c.answers {
			c.closed[commitment.IdempotencyKey], result.Ending = true, kind.Failed
		}
	})
	return result
}

// tractor is one machine, which runs or not.
type tractor struct {
	*edge.Tractor
	*yard
	machine, name, subject string
	disk                   *vfs.MemFS
	lease                  time.Duration
	spoolBytes             int64
	credential             []byte
}

// park describes a tractor that has not started.
func (y *yard) park(name string) *tractor {
	tr := &tractor{yard: y, machine: name, name: name, subject: "yard/log/" + name, disk: vfs.NewCrashableMem()}
	y.T.Cleanup(func() {
		if tr.Tractor != nil {
			tr.kill()
		}
	})
	return tr
}

// tractor starts a new tractor, and waits until it holds its subject.
func (y *yard) tractor(name string) *tractor { return y.park(name).start().awaitHolding() }

func (tr *tractor) config() edge.Config {
	cfg := edge.Config{
		Name: tr.name, Subject: tr.subject, DataDir: "/data", APIListen: tr.machine + ":2", Kinds: tr.kinds(), Lease: tr.lease, SpoolBytes: tr.spoolBytes,
		Env: env.Env{Machine: tr.machine, Hardware: tr.machine, FS: fault.Clonable{MemFS: tr.disk}, Net: tr.Net.Boot(tr.machine), Clock: fault.NewFakeClock()},
		Log: slog.New(slog.NewTextHandler(tr.T.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("tractor", tr.machine),
	}
	pkitest.InstallAccess(tr.T, tr.disk, cfg.DataDir)
	if tr.Authority != nil {
		cfg.TLS = tr.Authority.Install(tr.disk, tr.enrol())
	}
	for _, server := range tr.Founders {
		cfg.Servers = append(cfg.Servers, server.Name+":2")
	}
	return cfg
}

func (tr *tractor) start() *tractor {
	var err error
	tr.Tractor, err = edge.Start(tr.config())
	require.NoError(tr.T, err)
	return tr
}

func (tr *tractor) copyDisk() *vfs.MemFS { return fault.CrashClone(tr.disk, vfs.CrashCloneCfg{}) }

// kill cuts the power.
func (tr *tractor) kill() {
	tr.Net.PowerOff(tr.machine)
	tr.disk = tr.copyDisk()
	require.Empty(tr.T, tr.Failed())
	require.NoError(tr.T, tr.Close())
	tr.Tractor = nil
}

func (tr *tractor) reboot() {
	tr.kill()
	tr.start()
}

// cut takes the tractor out of the servers' reach. On-board software still reaches it.
func (tr *tractor) cut() {
	for _, server := range tr.Founders {
		tr.Net.CutBoth(tr.machine, server.Name)
	}
}

func (tr *tractor) goOffline() {
	tr.cut()
	tr.await("the tractor is offline", func() bool { return !tr.Status().Online })
}

func (tr *tractor) heal() {
	for _, server := range tr.Founders {
		tr.Net.HealBoth(tr.machine, server.Name)
	}
}

func (tr *tractor) awaitHolding() *tractor {
	tr.T.Helper()
	tr.await(tr.machine+" holds its subject and has synced", func() bool {
		status := tr.Status()
		return status.Holds && status.Online && status.BacklogBytes == 0 && tr.describe().Holder.GetName() == tr.name && tr.describe().Position == status.Position
	})
	return tr
}

func (tr *tractor) awaitAshore() {
	tr.T.Helper()
	tr.await("a server holds the subject", func() bool {
		status := tr.Status()
		return !status.Holds && status.BacklogBytes == 0 && tr.describe().Holder.GetClass() == tesselv1.HostClass_SERVER
	})
}

// onBoard returns a client of the tractor's own API.
func (tr *tractor) onBoard() *client.Client { return tr.calledFrom("cab") }

func (tr *tractor) calledFrom(machine string) *client.Client {
	token, certificate := pkitest.AccessFiles(tr.T)
	c, err := client.New([]string{tr.machine + ":2"}, client.WithDialer(tr.Net.Boot(machine).Dial), client.WithAPIToken(token), client.WithAPICertificate(certificate))
	require.NoError(tr.T, err)
	tr.T.Cleanup(func() { _ = c.Close() })
	return c
}

func (tr *tractor) request(id string, calls ...*tesselv1.Call) *tesselv1.SendRequest {
	command := &tesselv1.Append{Events: []*tesselv1.Event{{Type: id, Data: make([]byte, 200)}}, Commitments: calls}
	return &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: pb.Encode(command), RequestId: id, FirstSentUnixMs: tr.firstSent(tr.subject + " " + id)}
}

// firstSent dates the ids that are first used after a loss, as a caller then must.
func (y *yard) firstSent(id string) (unixMS int64) {
	if y.Restored || !y.abandonedAt.IsZero() {
		unixMS = time.Now().UnixMilli()
	}
	first, _ := y.dates.LoadOrStore(id, unixMS)
	return first.(int64)
}

// record appends an event, whose type is also the request's id.
func (tr *tractor) record(want tesselv1.Status, id string, calls ...*tesselv1.Call) *tesselv1.Receipt {
	tr.T.Helper()
	receipt, err := tr.Send(tr.ctx, tr.request(id, calls...))
	require.NoError(tr.T, err)
	require.Equal(tr.T, want, receipt.Status)
	return receipt
}

func (tr *tractor) recordMany(want tesselv1.Status, prefix string, count int) (ids []string) {
	tr.T.Helper()
	for i := range count {
		ids = append(ids, fmt.Sprint(prefix, i))
		tr.record(want, ids[i])
	}
	return ids
}

// promise opens a commitment to a job, and returns its id.
func (tr *tractor) promise(want tesselv1.Status, job string) string {
	tr.T.Helper()
	return tr.record(want, job, &tesselv1.Call{Target: "crane", Data: []byte(job)}).Commitments[0]
}

// released opens a commitment whose time has not come, and waits until its release is saved.
func (tr *tractor) released(job string) string {
	tr.T.Helper()
	tr.crane.set(func() { tr.crane.early[job] = true })
	id := tr.promise(tesselv1.Status_SAVED, job)
	tr.await("the release is saved", func() bool { return tr.commitment(id).GetRelease() != nil })
	tr.awaitHolding()
	// A release that was not in the opening step needs one more answer from the site.
	tr.await("the action was tried", func() (tried bool) {
		tr.crane.set(func() { tried = tr.crane.tried[job] })
		return tried
	})
	return id
}

func (tr *tractor) describe() *tesselv1.Description {
	d, _ := tr.client.API().Describe(tr.ctx, &tesselv1.DescribeRequest{Subject: tr.subject})
	if d == nil {
		return new(tesselv1.Description)
	}
	return d
}

func (tr *tractor) commitment(id string) *tesselv1.Commitment {
	c, _ := tr.client.API().GetCommitment(tr.ctx, &tesselv1.GetCommitmentRequest{Subject: tr.subject, Id: id})
	return c
}

func (tr *tractor) awaitState(id string, state tesselv1.CommitmentState) *tesselv1.Commitment {
	tr.T.Helper()
	tr.await(fmt.Sprintf("commitment %s is %s", id, state), func() bool { return tr.commitment(id).GetState() == state })
	return tr.commitment(id)
}

// Restore notes the time, which the next epoch of every subject must be above.
func (y *yard) Restore(file []byte) {
	y.restoredAt = uint64(time.Now().UnixMilli())
	y.Site.Restore(file)
}

// follows reports whether an epoch is the next one, or the first since the restore.
func (y *yard) follows(last, epoch uint64) bool {
	return epoch == last+1 || last < y.restoredAt && y.restoredAt < epoch
}

// journal reads the saved entries, and checks their chain and epochs.
func (tr *tractor) journal() (entries []*tesselv1.Entry) {
	tr.T.Helper()
	hash, last, mayLeap := chain.Origin(tr.subject), new(tesselv1.Entry), !tr.abandonedAt.IsZero()
	for {
		page, err := tr.client.API().ReadJournal(tr.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, After: last.Position, AfterHash: hash[:], Raw: true})
		require.NoError(tr.T, err)
		if len(page.Entries) == 0 {
			return entries
		}
		for _, linked := range page.Entries {
			entry := linked.Entry
			hash = chain.Next(hash, linked.Raw)
			require.Equal(tr.T, hash[:], linked.Hash)
			require.Equal(tr.T, last.Position+1, entry.Position)
			leaps := mayLeap && entry.Epoch > last.Epoch+1 && entry.Time.AsTime().After(tr.abandonedAt)
			mayLeap = mayLeap && !leaps
			require.True(tr.T, entry.Begin != nil && (leaps || tr.follows(last.Epoch, entry.Epoch)) || entry.Epoch == last.Epoch && entry.Run == last.Run && last.HandOver == nil)
			entries, last = append(entries, entry), entry
		}
	}
}

func eventsOf(entries []*tesselv1.Entry) (ids []string) {
	for _, entry := range entries {
		for _, event := range entry.Events {
			ids = append(ids, event.Type)
		}
	}
	return ids
}

func (tr *tractor) events() []string { return eventsOf(tr.journal()) }

func (tr *tractor) rejectedEvents() []string {
	tr.T.Helper()
	var entries []*tesselv1.Entry
	for ask := (&tesselv1.ListRejectedRequest{Subject: tr.subject, Limit: 7}); ; {
		page, err := tr.client.API().ListRejected(tr.ctx, ask)
		require.NoError(tr.T, err)
		for _, step := range page.Steps {
			require.NotEmpty(tr.T, step.Reason)
			entries = append(entries, step.Entry)
		}
		if ask.PageToken = page.NextPageToken; ask.PageToken == "" {
			return eventsOf(entries)
		}
	}
}

func (tr *tractor) move(req *tesselv1.MoveSubjectRequest) {
	tr.T.Helper()
	req.Subject = tr.subject
	tr.await("the move is accepted", func() bool {
		_, err := tr.client.Admin().MoveSubject(tr.ctx, req)
		return err == nil
	})
}

func (tr *tractor) dock()   { tr.move(&tesselv1.MoveSubjectRequest{ToAnyServer: true}) }
func (tr *tractor) undock() { tr.move(&tesselv1.MoveSubjectRequest{To: tr.name}) }

func (tr *tractor) takeOver() {
	tr.T.Helper()
	_, err := tr.client.Admin().TakeOverSubject(tr.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, By: "ops"})
	require.NoError(tr.T, err)
}

// call sends a request through a server.
func (tr *tractor) call(id string, calls ...*tesselv1.Call) *tesselv1.Receipt {
	tr.T.Helper()
	receipt, err := tr.client.Send(tr.ctx, tr.request(id, calls...))
	require.NoError(tr.T, err)
	return receipt
}

// direct calls one server, with no retries.
func (y *yard) direct() tesselv1.SubjectsClient { return y.apiOf(y.Servers()[0]) }

// ownAPI calls the tractor, with no retries.
func (tr *tractor) ownAPI() tesselv1.SubjectsClient {
	return tr.apiOf(tr.machine, pkitest.AccessOptions(tr.T)...)
}

func (tr *tractor) lookUp(id string) (*tesselv1.Receipt, error) {
	receipt, err := tr.ownAPI().GetOutcome(tr.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: id})
	if err != nil {
		refused, _ := apiwire.FromStatus(err)
		return nil, refused
	}
	return receipt, nil
}

func (y *yard) apiOf(machine string, options ...grpc.DialOption) tesselv1.SubjectsClient {
	plain := []grpc.DialOption{grpc.WithContextDialer(y.Net.Boot("client").Dial), grpc.WithTransportCredentials(insecure.NewCredentials())}
	conn, err := grpc.NewClient("passthrough:///"+machine+":2", append(plain, options...)...)
	require.NoError(y.T, err)
	y.T.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewSubjectsClient(conn)
}

// largeAppend does not compress.
func largeAppend(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "large", Data: data}}})
}

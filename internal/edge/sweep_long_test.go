//go:build long

package edge_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// doomed is a tractor that loses its power just before a chosen change to its disk.
type doomed struct {
	*tractor
	powered context.Context
	off     context.CancelFunc
	// takenOver allows steps to be rejected.
	takenOver bool

	mu sync.Mutex
	// Changes count from the first whose path has the text from.
	armed         bool
	from          string
	changes, last int
	unflushed     vfs.CrashCloneCfg
	left          *vfs.MemFS
	sent          []*tesselv1.SendRequest
	receipts      map[*tesselv1.SendRequest]*tesselv1.Receipt
}

func (d *doomed) inject(op errorfs.Op) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.left == nil && d.armed && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && (d.changes > 0 || strings.Contains(op.Path, d.from)) {
		if d.changes++; d.changes > d.last {
			d.left = fault.CrashClone(d.disk, d.unflushed)
			d.off()
		}
	}
	if d.left != nil {
		return errors.New("the power is off")
	}
	return nil
}

func (d *doomed) arm(from string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed, d.from = true, from
}

func (d *doomed) boot() {
	cfg := d.config()
	cfg.Env.FS = errorfs.Wrap(fault.Clonable{MemFS: d.disk}, errorfs.InjectorFunc(d.inject))
	var err error
	d.Tractor, err = edge.Start(cfg)
	require.True(d.T, err == nil || d.powered.Err() != nil, err)
}

func (d *doomed) until(what string, ok func(edge.Status) bool) {
	d.await(what, func() bool { return d.powered.Err() != nil || ok(d.Status()) })
}

func synced(s edge.Status) bool  { return s.Online && s.BacklogBytes == 0 }
func holding(s edge.Status) bool { return s.Holds && synced(s) }
func ashore(s edge.Status) bool  { return !s.Holds && synced(s) }

func (d *doomed) note(req *tesselv1.SendRequest, receipt *tesselv1.Receipt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sent = append(d.sent, req); receipt.GetPosition() > 0 {
		d.receipts[req] = receipt
	}
}

// try sends an event of some size. If it is a job, the crane is to do it.
func (d *doomed) try(id string, size int) {
	if d.powered.Err() != nil {
		return
	}
	command := &tesselv1.Append{Events: []*tesselv1.Event{{Type: id, Data: make([]byte, size)}}}
	if strings.HasPrefix(id, "job") {
		command.Commitments = []*tesselv1.Call{{Target: "crane", Data: []byte(id)}}
	}
	req := d.request(id)
	req.Data = pb.Encode(command)
	receipt, _ := d.Send(d.powered, req)
	d.note(req, receipt)
}

func (d *doomed) tryMany(prefix string, count, size int) {
	for i := range count {
		d.try(fmt.Sprint(prefix, i), size)
	}
}

// tryLongIDs fills the memory of ids, and notes one request in a hundred.
func (d *doomed) tryLongIDs(prefix string, bytes int) {
	var all sync.WaitGroup
	for caller := range 100 {
		all.Go(func() {
			for i := 0; i <= bytes/limits.NameBytes/100 && d.powered.Err() == nil; i++ {
				id := fmt.Sprintf("%s-%d-%d-", prefix, caller, i)
				req := d.request(id)
				req.RequestId += strings.Repeat("x", limits.NameBytes-len(id))
				if receipt, _ := d.Send(d.powered, req); caller == 0 {
					d.note(req, receipt)
				}
			}
		})
	}
	all.Wait()
}

func (d *doomed) tryAshore(id string) { d.note(d.request(id), d.call(id)) }

// startJob leaves the crane at work until endJobs.
func (d *doomed) startJob() {
	const job = "job slow"
	d.crane.set(func() { d.crane.slow[job] = true })
	d.try(job, 0)
	d.until("the job starts", func(edge.Status) bool { return d.crane.started(job) > 0 })
}

func (d *doomed) endJobs() {
	d.crane.set(func() { clear(d.crane.slow); clear(d.crane.early) })
	time.Sleep(1500 * time.Millisecond)
}

// The power fails at each of a spell's first changes, which cover what it is named for. If there are fewer, it fails at the end.
var spells = map[string]struct {
	changes int
	run     func(*doomed)
}{
	"checkpoint and trim": {70, func(d *doomed) {
		d.arm("")
		d.tryMany("large", 8, 400<<10)
	}},
	"checkpoint offline, then trim": {70, func(d *doomed) {
		d.goOffline()
		d.arm("")
		d.tryMany("large", 7, 400<<10)
		d.heal()
		d.until("it has synced", synced)
	}},
	"first id file": {30, func(d *doomed) {
		d.goOffline()
		d.arm(".marks")
		d.tryLongIDs("a", 2<<20)
	}},
	"later id file": {40, func(d *doomed) {
		d.tryLongIDs("a", 2<<20)
		d.arm(".marks")
		d.tryLongIDs("b", 1<<20)
	}},
	"learning ids": {85, func(d *doomed) {
		d.dock()
		d.awaitAshore()
		d.tryAshore("ashore")
		d.sendLongIDs("a", 1<<20, func(req *tesselv1.SendRequest) (*tesselv1.Receipt, error) { return d.client.Send(d.ctx, req) })
		d.arm("")
		d.undock()
		d.until("it holds its subject", holding)
		time.Sleep(time.Second)
	}},
	"dock and undock": {24, func(d *doomed) {
		d.arm("")
		d.crane.set(func() { d.crane.early["job early"] = true })
		d.try("job early", 0)
		d.startJob()
		d.dock()
		d.try("docking", 0)
		d.until("it has docked", ashore)
		d.endJobs()
		if d.powered.Err() == nil {
			d.tryAshore("ashore")
			d.try("docked", 40<<10)
			d.undock()
		}
		d.until("it holds its subject", holding)
		d.try("job undocked", 0)
	}},
	"rejection": {24, func(d *doomed) {
		d.startJob()
		d.goOffline()
		d.takeOver()
		d.takenOver = true
		d.tryAshore("ashore")
		d.arm("")
		d.tryMany("rejected", 3, 20<<10)
		d.try("job rejected", 0)
		d.endJobs()
		d.heal()
		d.until("it has lost its subject", ashore)
		if d.powered.Err() == nil {
			d.try("docked", 40<<10)
			d.undock()
		}
		d.until("it holds its subject", holding)
		d.try("undocked", 0)
	}},
	"actions": {22, func(d *doomed) {
		d.arm("")
		d.try("job quick", 0)
		d.crane.set(func() { d.crane.early["job early"] = true })
		d.try("job early", 0)
		d.startJob()
		d.goOffline()
		d.try("job offline", 0)
		d.endJobs()
		d.heal()
		d.until("the last job starts", func(edge.Status) bool { return d.crane.started("job offline") > 0 })
	}},
	"inbox": {10, func(d *doomed) {
		d.goOffline()
		for _, id := range []string{"queued", "both", "queued too"} {
			req := d.request(id)
			req.QueueSeconds = 3600
			_, err := d.client.Send(d.ctx, req)
			require.NoError(d.T, err)
			d.note(req, nil)
		}
		d.arm("")
		d.try("both", 200)
		d.heal()
		time.Sleep(5 * time.Second)
	}},
	"start": {18, func(d *doomed) {
		d.startJob()
		d.goOffline()
		d.tryMany("offline", 3, 0)
		d.kill()
		d.arm("")
		d.boot()
	}},
	"salvage": {95, func(d *doomed) {
		d.tryMany("synced", 3, 0)
		d.goOffline()
		d.tryMany("large", 4, 400<<10)
		d.kill()
		d.spoil(d.segments()[0], "before")
		d.arm("")
		d.boot()
		d.heal()
		d.until("it holds its subject", holding)
	}},
}

func TestAPowerCutAtAnyChangeToTheDiskKeepsThePromises(t *testing.T) {
	for name, spell := range spells {
		for last := range spell.changes {
			for _, percent := range []int{0, 50} {
				t.Run(fmt.Sprintf("%s/%d changes/%d%% of the unflushed", name, last, percent), func(t *testing.T) {
					inYard(t, uint64(last), func(t *testing.T, y *yard) {
						d := &doomed{
							tractor: y.park("t1"), last: last, receipts: map[*tesselv1.SendRequest]*tesselv1.Receipt{},
							unflushed: vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, uint64(last)))},
						}
						d.powered, d.off = context.WithCancel(y.ctx)
						d.boot()
						d.awaitHolding()
						d.try("before", 0)
						spell.run(d)
						time.Sleep(100 * time.Millisecond)
						d.restartOffline()
						if name != "salvage" {
							require.Empty(t, d.files(func(name string) bool { return strings.HasPrefix(name, "damaged-") }))
						}
						d.check()
					})
				})
			}
		}
	}
}

func (d *doomed) restartOffline() {
	d.Net.PowerOff(d.machine)
	d.mu.Lock()
	if d.left == nil {
		d.left = fault.CrashClone(d.disk, d.unflushed)
	}
	d.mu.Unlock()
	if d.Tractor != nil {
		_ = d.Close() // The disk fails that too.
	}
	d.disk = d.left
	d.cut()
	d.start()
}

// check retries every request offline and again once synced, and compares the answers with the journal and the crane.
func (d *doomed) check() {
	t := d.T
	for req, first := range d.receipts {
		if again, _ := d.Send(d.ctx, req); !d.takenOver && !again.Refusal.Retryable() {
			require.Equal(t, first.Position, again.Position, "%.20s: %v", req.RequestId, again)
		}
	}
	d.heal()
	d.endJobs()
	d.await("it holds its subject", func() bool {
		if synced(d.Status()) {
			d.undock()
			time.Sleep(time.Second)
		}
		return holding(d.Status())
	})
	saved, rejected := d.awaitHolding().journal(), d.rejectedEvents()
	require.True(t, d.takenOver || len(rejected) == 0, rejected)
	for req, first := range d.receipts {
		verdict, err := d.Await(d.ctx, first)
		require.NoError(t, err)
		if verdict.Status == tesselv1.Status_REJECTED {
			require.Contains(t, rejected, req.RequestId)
			delete(d.receipts, req)
		} else {
			require.Equal(t, req.RequestId, saved[first.Position-1].Request.GetId().GetName())
		}
	}
	for _, req := range d.sent {
		if again, first := d.mustSend(req), d.receipts[req]; first != nil {
			require.Equal(t, first.Position, again.Position, req.RequestId)
		}
	}
	d.endJobs()
	events := slices.Sorted(slices.Values(d.awaitHolding().events()))
	require.Equal(t, slices.Compact(slices.Clone(events)), events)

	for _, asked := range []bool{false, true} {
		if d.crane.set(func() { d.crane.answers = asked }); asked {
			d.await("nothing is owed", func() bool { return d.describe().OwesCount == 0 })
		}
		for _, req := range d.sent {
			for _, id := range d.mustSend(req).Commitments {
				c, starts := d.commitment(id), d.crane.started(req.RequestId)
				require.LessOrEqual(t, starts, 1, c)
				require.False(t, c.State == fulfilled && starts == 0 || c.State == cancelled && starts > 0 || c.State == inDoubt && c.Release == nil, c)
			}
		}
	}
}

//go:build long

package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

var (
	fleetSize = flag.Int("vehicles", 10, "how many vehicles to drive")
	rounds    = flag.Int("rounds", 1, "how many times each fault strikes")
	overlap   = flag.Int("overlap", 1, "how many faults strike at once")
	seed      = flag.Uint64("seed", 1, "for the routes and the faults")
)

// groupSize is how many vehicles share a process and a link.
const groupSize = 5

type group struct {
	*devcluster.Process
	link *proxy
}

// A job is one order. Its name is its last node's, and begins with how it should end.
type job struct {
	name, subject, id string
	calm              bool
	end               *tesselv1.Commitment
}

// The sorts of job. A stopped one is cancelled at the vehicle, a failing one drops a load that is not there, and a rejected one has an unknown action.
// An unwanted one would drive for hours, and is cancelled in Tessel. So is a racing one, at about the time of its end.
var sorts = []string{"plain", "acting", "stopped", "failing", "rejected", "unwanted", "racing"}

type fleet struct {
	*rig
	groups []group
	names  []string
	serial atomic.Int64
	// busy has the processes and links that a fault has now.
	busy sync.Map

	mu   sync.Mutex
	jobs []*job
}

func TestNoOrderIsDrivenTwiceOrSettledFalsely(t *testing.T) {
	f := &fleet{rig: newRig(t, 4*time.Second, nil)}
	f.startVehicles()
	f.work(func() {}, true)
	faults := 0
	f.work(func() { faults = f.strike() }, false)
	f.work(func() {}, true)
	f.judge(faults)
	assert.NoError(t, f.gateway.Obituary())
}

func (f *fleet) startVehicles() {
	for i := range *fleetSize / groupSize {
		link := newProxy(f, f.plain)
		args := []string{"vehicles.js", "mqtt://" + link.address, []string{"2.1.0", "3.0.0"}[i%2], f.path("record")}
		for j := range groupSize {
			serial := fmt.Sprint("v", i*groupSize+j)
			args, f.names = append(args, serial), append(f.names, "sim/"+serial)
		}
		f.groups = append(f.groups, group{f.process(fmt.Sprint("vehicles-", i), "node", args...), link})
		require.NoError(f, f.groups[i].Start())
	}
}

// work keeps each vehicle in orders while meanwhile runs, and then until each has had every sort, and all are settled.
func (f *fleet) work(meanwhile func(), calm bool) {
	if calm {
		f.awaitReady()
		f.await("every vehicle is heard", func() bool {
			views := f.vehicles()
			return !slices.ContainsFunc(f.names, func(name string) bool { return views[name].Name == "" })
		})
	}
	var over atomic.Bool
	var working atomic.Int64
	for i, name := range f.names {
		working.Add(1)
		go func() {
			defer working.Add(-1)
			random := rand.New(rand.NewPCG(*seed, uint64(i)))
			for n := 0; n < len(sorts) || !over.Load(); n++ {
				sort := sorts[n%len(sorts)]
				if !calm {
					sort = sorts[max(0, random.IntN(len(sorts)+4)-4)]
				}
				if !f.order(name, calm, random, sort) {
					return
				}
			}
		}()
	}
	ctx, stop := context.WithCancel(f.Context())
	var operator sync.WaitGroup
	defer operator.Wait()
	defer stop()
	operator.Go(func() { f.ruleOnDoubts(ctx) })
	meanwhile()
	over.Store(true)
	f.await("every order is settled", func() bool { return working.Load() == 0 })
}

// order owes a job, at times with a rival for the same vehicle or with a chosen key, and waits for its end.
func (f *fleet) order(vehicle string, calm bool, random *rand.Rand, sort string) bool {
	var jobs []*job
	var calls []*tesselv1.Call
	subject := fmt.Sprint("yard/log/job-", random.IntN(200))
	for _, sort := range []string{sort, "plain"}[:1+random.IntN(4)/3] {
		j := &job{name: fmt.Sprint(sort, "-", f.serial.Add(1)), subject: subject, calm: calm}
		call := &tesselv1.Call{Target: "vehicles", Destination: vehicle, Data: route(j.name, sort, random)}
		if random.IntN(3) == 0 {
			call.Key = j.name
		}
		jobs, calls = append(jobs, j), append(calls, call)
	}
	receipt, err := f.owe(f.Context(), subject, 0, calls...)
	if f.Context().Err() != nil || !assert.NoError(f, err) {
		return false
	}
	if sort == "unwanted" || sort == "racing" {
		f.callOff(jobs[0], receipt.Commitments[0], random)
	}
	for i, j := range jobs {
		for j.id = receipt.Commitments[i]; j.end.GetSettlement() == nil; time.Sleep(50 * time.Millisecond) {
			if j.end, _ = f.client.API().GetCommitment(f.Context(), &tesselv1.GetCommitmentRequest{Subject: subject, Id: j.id}); f.Context().Err() != nil {
				return false
			}
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.jobs = append(f.jobs, jobs...)
	return true
}

// callOff cancels a job at any stage. While it is calm, it waits until the vehicle has the order.
func (f *fleet) callOff(j *job, id string, random *rand.Rand) {
	for j.calm && f.Context().Err() == nil {
		if c, _ := f.client.API().GetCommitment(f.Context(), &tesselv1.GetCommitmentRequest{Subject: j.subject, Id: id}); c.GetAcceptance() != nil || c.GetSettlement() != nil {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(time.Duration(random.IntN([]int{20, 1200}[min(random.IntN(4), 1)])) * time.Millisecond)
	data, _ := (&tesselv1.Append{Cancel: []string{id}}).MarshalVT()
	ctx, cancel := context.WithTimeout(f.Context(), patience)
	defer cancel()
	if _, err := f.client.Send(ctx, &tesselv1.SendRequest{Subject: j.subject, Command: "append.proto", Data: data}); f.Context().Err() == nil {
		assert.NoError(f, err)
	}
}

// route starts wherever the vehicle is.
func route(name, sort string, random *rand.Rand) []byte {
	at := func(x float64) fields { return fields{"x": x, "y": 4 * random.Float64(), "mapId": "local"} }
	last := fields{"nodeId": name, "nodePosition": at(0)}
	via := fields{"nodeId": "via", "nodePosition": at(1 + 4*random.Float64())}
	act := func(actionType string) {
		last["actions"] = []fields{{"actionType": actionType, "blockingType": "HARD", "actionParameters": []fields{
			{"key": "duration", "value": 0.2}, {"key": "stationType", "value": "floor"}, {"key": "loadType", "value": "EPAL"},
		}}}
	}
	switch sort {
	case "acting":
		act("noop")
	case "stopped":
		via["nodePosition"] = at(1000)
	case "unwanted":
		via["nodePosition"] = at(100_000)
	case "failing":
		act("drop")
	case "rejected":
		act("fly")
	}
	// The library wants an edge's ends in version 3 too.
	return encode(fields{"nodes": []fields{{"nodeId": "here"}, via, last}, "edges": []fields{
		{"edgeId": "a", "startNodeId": "here", "endNodeId": "via"}, {"edgeId": "b", "startNodeId": "via", "endNodeId": name},
	}})
}

// ruleOnDoubts is an operator who follows the guide: once the vehicle is heard again and does not show the order, look at what it did.
func (f *fleet) ruleOnDoubts(ctx context.Context) {
	since := map[string]time.Time{}
	for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		page, _ := f.client.API().ListCommitments(ctx, &tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{tesselv1.CommitmentState_IN_DOUBT}, Limit: 1000})
		views := f.vehicles()
		for _, c := range page.GetCommitments() {
			if since[c.Id].IsZero() {
				since[c.Id] = time.Now()
			}
			view := views[c.Promise.Destination]
			unknown := slices.Contains(view.Orders, struct{ Commitment, Phase string }{c.Id, "unknown"})
			if !unknown || view.HeardAt.Sub(since[c.Id]) < time.Second {
				continue
			}
			state := tesselv1.CommitmentState_CANCELLED
			if f.readRecord().count["finish"][jobName(c)] > 0 {
				state = tesselv1.CommitmentState_FULFILLED
			}
			// A ruling may be refused because a report has just come, which is as good.
			_, _ = f.client.API().ResolveCommitment(ctx, &tesselv1.ResolveCommitmentRequest{
				Subject: c.Subject, Id: c.Id, State: state, Reason: "the vehicle's own record", ReleasedAt: c.Release.GetPosition(), ReportBy: c.Acceptance.GetReportBy(),
			})
		}
	}
}

// strike deals each fault in each round, and returns how many struck.
func (f *fleet) strike() int {
	var struck atomic.Int64
	var lanes sync.WaitGroup
	for lane := range *overlap {
		random := rand.New(rand.NewPCG(*seed, uint64(1000+lane)))
		hold := func() {
			time.Sleep(time.Duration(random.IntN([]int{300, 2000, 6000}[random.IntN(3)])) * time.Millisecond)
		}
		with := func(victim any, do func()) {
			if _, taken := f.busy.LoadOrStore(victim, true); !taken {
				do()
				struck.Add(1)
				f.busy.Delete(victim)
			}
		}
		kill := func(p *devcluster.Process) { with(p, func() { p.Kill(); hold(); assert.NoError(f, p.Start()) }) }
		freeze := func(p *devcluster.Process) {
			with(p, func() { assert.NoError(f, p.Freeze()); hold(); assert.NoError(f, p.Thaw()) })
		}
		cut := func(p *proxy, lose bool) { with(p, func() { p.cut(lose, hold) }) }
		server := func() *devcluster.Process { return f.site.Servers[random.IntN(devcluster.Size)].Process }
		some := func() group { return f.groups[random.IntN(len(f.groups))] }
		faults := []func(){
			func() { kill(server()) }, func() { freeze(server()) },
			func() { kill(f.gateway) }, func() { freeze(f.gateway) }, func() { cut(f.uplink, false) }, func() { cut(f.uplink, true) },
			func() { with(f.gateway, func() { f.gateway.Stop(); assert.NoError(f, f.gateway.Start()) }) },
			func() { kill(f.broker) },
			func() { kill(some().Process) }, func() { cut(some().link, false) }, func() { cut(some().link, true) },
		}
		lanes.Go(func() {
			for range *rounds {
				for _, i := range random.Perm(len(faults)) {
					time.Sleep(time.Duration(500+random.IntN(2000)) * time.Millisecond)
					faults[i]()
				}
			}
		})
	}
	lanes.Wait()
	return int(struck.Load())
}

// Package tesseltest tests kinds with no cluster, disk or waiting.
//
// It runs the real host and a real shard in memory, inside [testing/synctest].
// Every call returns once all that follows from it has happened: messages are
// delivered, and actions have started. An action then waits for the test to end it.
//
// After every call, each subject is rebuilt from its events and from a
// snapshot, and its handlers are run again. The test fails if anything differs,
// which catches a handler that changes the state, reads the clock or draws a
// random number.
package tesseltest

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// SiteName starts the id of every subject under test: "test/tractor/T-17".
const SiteName = "test"

// patience is the most fake time that a call waits for the host, which backs off between tries.
const patience = 10 * time.Minute

// Kind is any *tessel.Kind. Its actions need no performers.
type Kind interface {
	Unbound() tessel.Hosted
}

// Site is a site with one host. Use it only from the test's own goroutine.
type Site struct {
	t        testing.TB
	cluster  *cluster
	outside  *outside
	auditor  *auditor
	kinds    map[string]bool
	fleet    *fleet
	lease    time.Duration
	requests int
}

// Run runs a test against a new site that hosts the kinds. As under
// [synctest.Test], the test cannot call t.Run or t.Parallel.
func Run(t *testing.T, kinds []Kind, test func(t *testing.T, site *Site)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, newSite(t, kinds)) })
}

func newSite(t testing.TB, kinds []Kind) *Site {
	s := &Site{t: t, outside: newOutside(newClock()), kinds: map[string]bool{}, fleet: &fleet{tractors: map[string]tractor{}}, lease: limits.TractorLease}
	s.auditor = &auditor{fleet: s.fleet}
	var hosted []kind.Hosted
	for _, k := range kinds {
		h := k.Unbound()
		if s.kinds[h.Kind.Name()] {
			t.Fatalf("tesseltest: kind %q is given twice", h.Kind.Name())
		}
		s.kinds[h.Kind.Name()] = true
		for action := range h.Performers {
			system := h.Systems[action]
			system.Name = "outside"
			h.Performers[action], h.Systems[action] = s.outside, system
		}
		h.Kind = auditedKind{h.Kind, s.auditor}
		hosted = append(hosted, h)
	}
	var err error
	s.cluster, err = startCluster(t, hosted, s.fleet, s.outside.clock)
	s.must(err)
	t.Cleanup(func() {
		s.cluster.cutOff()
		s.outside.dropCalls()
		s.must(s.cluster.close())
	})
	return s
}

// Send makes the site a [tessel.Sender], for tests of refusals, receipts and calling code.
func (s *Site) Send(_ context.Context, request *tesselv1.SendRequest) (*tessel.Receipt, error) {
	s.t.Helper()
	s.mustHost(request.Subject)
	if request = request.CloneVT(); request.RequestId == "" {
		s.requests++
		request.RequestId = fmt.Sprint("tesseltest-", s.requests)
	}
	receipts := make(chan *tessel.Receipt, 1)
	var receipt *tessel.Receipt
	for receipt == nil || mayResend(receipt) {
		if s.Retired(request.Subject) {
			receipt = s.askShard(request)
			break
		}
		s.cluster.host.Handle(request, func(r *tessel.Receipt) { receipts <- r })
		s.await("the request to be answered", func() bool { return len(receipts) > 0 })
		receipt = <-receipts
	}
	if s.cluster.isProvisional(request.Subject, receipt.Position) {
		receipt = reply.Provisional(receipt, s.cluster.host.Runs()[0])
	}
	if receipt.Refusal != nil {
		return receipt, receipt.Refusal
	}
	if request.AwaitSettlementMs > 0 {
		// Only the test ends an action, so the wait runs out, and takes none of the site's time.
		receipt = receipt.CloneVT()
		for _, id := range receipt.Commitments {
			owed := &Commitment{site: s, subject: request.Subject, id: id}
			receipt.Settlements = append(receipt.Settlements, settle.Standing(owed.Saved()))
		}
	}
	return receipt, nil
}

func mayResend(r *tessel.Receipt) bool {
	return r.Status == tesselv1.Status_UNKNOWN || r.Refusal.GetCode() == string(refusal.Moving)
}

// Now is the site's wall clock. It starts at 10:00 UTC on 1 January 2030, and
// only [Site.Advance] and [Site.Outage] move it.
func (s *Site) Now() time.Time { return s.cluster.clock.Now() }

// Advance moves the clock on. Timers, deadlines and the retries of failed handlers fire in order, each at its own time.
func (s *Site) Advance(span time.Duration) {
	s.t.Helper()
	end := s.Now().Add(span)
	for s.Now().Before(end) {
		next := end
		if due, ok := s.cluster.shard.NextDue(); ok && due < end.UnixMilli() {
			next = time.UnixMilli(max(due, s.Now().UnixMilli()+1))
		}
		if due, now := s.cluster.shard.NextTask(), s.cluster.clock.shardMS(); due < uint64(next.Sub(start).Milliseconds()) {
			next = start.Add(time.Duration(max(due, now+1)) * time.Millisecond)
		}
		before := s.Now()
		s.cluster.clock.set(s.nextByPresence(s.nextLapse(s.cluster.nextOwnTime(next))))
		s.lapseLeases(before)
		s.settle()
	}
}

// Crash kills the host and starts another. Actions under way end up in doubt. A silent tractor restarts too, and keeps its steps.
func (s *Site) Crash() {
	s.t.Helper()
	s.Outage(0)
}

// Outage is a crash after which there is no host for a span, so timers fire late.
func (s *Site) Outage(span time.Duration) {
	s.t.Helper()
	s.cluster.cutOff()
	before := s.Now()
	s.outside.dropCalls()
	s.must(s.cluster.replaceHost(before.Add(span)))
	s.lapseLeases(before)
	s.settle()
}

// settle waits until nothing more happens, and then checks the kinds.
func (s *Site) settle() {
	s.t.Helper()
	s.cluster.tick()
	synctest.Wait()
	for s.fireByPresence() || s.seeToKept() {
		synctest.Wait()
	}
	// Fake time passes, so that code which reads it gives itself away.
	time.Sleep(time.Second)
	synctest.Wait()
	s.must(s.cluster.fault())
	s.must(s.auditor.audit())
}

func (s *Site) await(what string, done func() bool) {
	s.t.Helper()
	start := time.Now()
	for s.settle(); !done(); s.settle() {
		if time.Since(start) > patience {
			s.t.Fatalf("tesseltest: gave up waiting for %s", what)
		}
	}
}

func (s *Site) mustHost(id string) {
	s.t.Helper()
	parsed, err := subject.Parse(id)
	s.must(err)
	if parsed.Site != SiteName || !s.kinds[parsed.Kind] {
		s.t.Fatalf("tesseltest: subject %q must be of site %q, and of a kind given to Run", id, SiteName)
	}
}

func (s *Site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("tesseltest: %v", err)
	}
}

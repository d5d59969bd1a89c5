package edge_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// sendLongIDs fills the journal with refusals of empty requests, whose ids have so many bytes in all.
func (tr *tractor) sendLongIDs(prefix string, bytes int, send func(*tesselv1.SendRequest) (*tesselv1.Receipt, error)) {
	const callers = 100
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			for i := range bytes/limits.NameBytes/callers + 1 {
				id := fmt.Sprintf("%s-%d-%d-", prefix, caller, i)
				req := tr.request(id + strings.Repeat("x", limits.NameBytes-len(id)))
				req.Data = pb.Encode(new(tesselv1.Append))
				if receipt, err := send(req); !assert.NotZero(tr.T, receipt.GetPosition(), err) {
					return
				}
			}
		})
	}
	all.Wait()
}

// crowdOut fills the tractor's memory of ids, so that all the earlier ones leave it.
func (tr *tractor) crowdOut(prefix string) {
	tr.sendLongIDs(prefix, 2<<20, func(req *tesselv1.SendRequest) (*tesselv1.Receipt, error) { return tr.Send(tr.ctx, req) })
}

// idle lets time pass with the servers off, which makes it cheap.
func (tr *tractor) idle(d time.Duration) {
	servers := tr.Servers()
	tr.Kill(servers...)
	time.Sleep(d)
	tr.Start(servers...)
}

// driveFarOff makes an exchange of many messages take long enough to be interrupted.
func (tr *tractor) driveFarOff() {
	for _, server := range tr.Servers() {
		tr.Net.SetDelay(server, tr.machine, 40*time.Millisecond)
	}
}

func (tr *tractor) requireRefused(req *tesselv1.SendRequest, code refusal.Code) {
	tr.T.Helper()
	receipt, err := tr.Send(tr.ctx, req)
	require.True(tr.T, refusal.Is(err, code), "%v", receipt)
}

func (tr *tractor) inLane(event string, sequence uint64) *tesselv1.SendRequest {
	req := tr.request(event)
	req.RequestId, req.Sequence = "lane", sequence
	return req
}

func (tr *tractor) mustSend(req *tesselv1.SendRequest) *tesselv1.Receipt {
	tr.T.Helper()
	receipt, err := tr.Send(tr.ctx, req)
	require.NoError(tr.T, err)
	return receipt
}

func TestAnIDThatHasLeftTheMemoryDoesNotRunAgain(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		old := tr.record(tesselv1.Status_SAVED, "old")
		lane := tr.mustSend(tr.inLane("second", 2))
		tr.idle(20 * time.Minute)
		tr.awaitHolding().crowdOut("a")

		require.Equal(t, old.Position, tr.record(tesselv1.Status_SAVED, "old").Position, "%v", tr.events())
		require.Equal(t, lane.Position, tr.mustSend(tr.inLane("second", 2)).Position)
		tr.requireRefused(tr.inLane("first", 1), refusal.Superseded)
		other := tr.request("other")
		other.RequestId = "old"
		tr.requireRefused(other, refusal.IDConflict)

		tr.goOffline()
		tr.reboot()
		tr.requireRefused(tr.request("old"), refusal.Offline)
		tr.requireRefused(tr.inLane("second", 2), refusal.Offline)
		tr.mustSend(tr.inLane("third", 3))
		tr.record(tesselv1.Status_PROVISIONAL, "new")
		tr.heal()
		require.Equal(t, []string{"old", "second", "third", "new"}, tr.awaitHolding().events())
	})
}

// The site knows nothing of the request until the backlog before it has been uploaded.
func TestAnUnsyncedIDThatHasLeftTheMemoryDoesNotRunAgain(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.crowdOut("a")
		first := tr.record(tesselv1.Status_PROVISIONAL, "old")
		tr.crowdOut("b")
		tr.reboot()
		tr.driveFarOff()
		tr.heal()
		for !tr.Status().Online {
			time.Sleep(100 * time.Microsecond)
		}
		_, err := tr.lookUp("old")
		require.True(t, refusal.Is(err, refusal.Unavailable), err)
		tr.requireRefused(tr.request("old"), refusal.Unavailable)
		require.Equal(t, first.Position, tr.awaitHolding().record(tesselv1.Status_SAVED, "old").Position)
		require.Equal(t, []string{"old"}, tr.events())
	})
}

func TestARejectedRequestRunsAgainThoughItsIDIsMarked(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		first := tr.mustSend(tr.inLane("first", 1))
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "rejected")
		tr.crowdOut("a")
		tr.mustSend(tr.inLane("second", 2))
		tr.takeOver()
		tr.heal()
		tr.awaitAshore()
		tr.undock()
		tr.awaitHolding().record(tesselv1.Status_SAVED, "rejected")
		require.Equal(t, first.Position, tr.mustSend(tr.inLane("first", 1)).Position)
		require.Equal(t, []string{"first", "rejected"}, tr.events())
	})
}

func TestARejectedRequestDoesNotHideItsLanesEarlierOne(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		first := tr.mustSend(tr.inLane("first", 1))
		tr.goOffline()
		tr.mustSend(tr.inLane("second", 2))
		tr.takeOver()
		tr.heal()
		tr.awaitAshore()
		tr.undock()
		require.Equal(t, first.Position, tr.awaitHolding().mustSend(tr.inLane("first", 1)).Position)
		tr.mustSend(tr.inLane("second", 2))
		require.Equal(t, []string{"first", "second"}, tr.events())
	})
}

func TestATractorLearnsTheDaysIDsWithItsSubject(t *testing.T) {
	longtest.Only(t)
	for _, disk := range []string{"kept", "new"} {
		t.Run(disk, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.dock()
				tr.awaitAshore()
				if tr.kill(); disk == "new" {
					tr.disk = vfs.NewCrashableMem()
				}
				old := tr.call("old")
				tr.idle(20 * time.Minute)
				tr.sendLongIDs("a", 2<<20, func(req *tesselv1.SendRequest) (*tesselv1.Receipt, error) { return y.client.Send(y.ctx, req) })
				tr.driveFarOff()
				tr.start().undock()
				for !tr.Status().Holds {
					time.Sleep(100 * time.Microsecond)
				}
				// It has yet to learn the older ids, so any id may be one of them.
				tr.goOffline()
				tr.reboot()
				tr.requireRefused(tr.request("old"), refusal.Offline)
				tr.requireRefused(tr.request("new"), refusal.Offline)
				nameless := tr.request("nameless")
				nameless.RequestId = ""
				tr.mustSend(nameless)

				tr.heal()
				tr.await("it is online", func() bool { return tr.Status().Online })
				require.Equal(t, old.Position, tr.record(tesselv1.Status_SAVED, "old").Position)
				time.Sleep(5 * time.Second)
				tr.goOffline()
				tr.reboot()
				tr.requireRefused(tr.request("old"), refusal.Offline)
				tr.record(tesselv1.Status_PROVISIONAL, "new")
			})
		})
	}
}

func TestDamagedMarksAreLearntAgain(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		old := tr.record(tesselv1.Status_SAVED, "old")
		tr.crowdOut("a")
		tr.awaitHolding().kill()
		names, err := tr.disk.List("/data")
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".marks") {
				require.NoError(t, tr.disk.Remove("/data/"+name))
			}
		}
		require.False(t, tr.start().Status().Holds)
		require.Equal(t, old.Position, tr.awaitHolding().record(tesselv1.Status_SAVED, "old").Position)
	})
}

func TestALookupDoesNotDenyALanesEarlierRequestThatIsUnsynced(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.recordMany(provisional, "before", 1000)
		tr.mustSend(tr.inLane("first", 1))
		tr.mustSend(tr.inLane("second", 2))
		tr.driveFarOff()
		tr.heal()
		for !tr.Status().Online {
			time.Sleep(100 * time.Microsecond)
		}
		for _, next := range []func(){tr.goOffline, func() {}} {
			_, err := tr.ownAPI().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: "lane", Sequence: 1})
			refused, _ := apiwire.FromStatus(err)
			require.True(t, refusal.Is(refused, refusal.Superseded), err)
			next()
		}
	})
}

// The first release kept the quotes of an Idempotency-Key in the id.
func TestARetryWithAQuotedKeyDoesNotRunAgainOffline(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		post := func(key string) int {
			transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: pkitest.AccessTLS(t), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return tr.Net.Boot("screen").Dial(ctx, tr.machine+":2")
			}}
			body := `{"command":"append","data":{"events":[{"type":"retried"}]}}`
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://localhost/v1/subjects/"+tr.subject, strings.NewReader(body))
			require.NoError(t, err)
			req.Header.Set("Authorization", "Bearer "+pkitest.APIToken)
			req.Header.Set("Idempotency-Key", key)
			answer, err := transport.RoundTrip(req)
			require.NoError(t, err)
			require.NoError(t, answer.Body.Close())
			return answer.StatusCode
		}
		tr.mustSend(&tesselv1.SendRequest{Subject: tr.subject, RequestId: `"old"`, Command: "append", Data: []byte(`{"events":[{"type":"retried"}]}`)})
		tr.crowdOut("a")
		tr.awaitHolding().goOffline()
		require.Equal(t, http.StatusServiceUnavailable, post(`"old"`))
		require.Equal(t, http.StatusOK, post(`"new"`))
		tr.heal()
		tr.awaitHolding()
		require.Equal(t, http.StatusOK, post(`"old"`))
		require.Equal(t, []string{"retried", "retried"}, tr.events())
	})
}

func TestTrackNamesARequestAsSendDoes(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		req, answers := tr.request("once"), make(chan *tesselv1.Receipt, 2)
		req.RequestId = ""
		track := func(req *tesselv1.SendRequest) *tesselv1.Receipt {
			tr.Track(req, func(receipt *tesselv1.Receipt) { answers <- receipt })
			return <-answers
		}
		first := track(req)
		require.Equal(t, tesselv1.Status_PROVISIONAL, first.Status)
		require.NotEmpty(t, first.RequestId)
		require.Empty(t, req.RequestId)
		require.Equal(t, first.Position, tr.mustSend(client.Again(req, first)).Position)

		tr.heal()
		verdict := <-answers
		require.Equal(t, tesselv1.Status_SAVED, verdict.Status)
		require.Equal(t, []any{first.RequestId, first.Sequence}, []any{verdict.RequestId, verdict.Sequence})
		for range 3 {
			require.Equal(t, tesselv1.Status_SAVED, track(req).Status)
		}
		found, err := y.client.API().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: first.RequestId, Sequence: first.Sequence})
		require.NoError(t, err)
		require.Equal(t, first.Position, found.Position, "a later request has taken its lane")
		require.Len(t, tr.events(), 4)
	})
}

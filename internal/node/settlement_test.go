package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// errand is an action that takes a while, and answers with its name, so many times over.
type errand struct {
	Name   string
	Takes  time.Duration
	Repeat int
}

// errands is a kind that owes what it is asked to, and an outside system that can be checked.
type errands struct {
	code []kind.Hosted
	ask  *tessel.CommandType[[]errand, tessel.None]
	// calls has the answer for each key that was used, or nil for one that is closed.
	calls   sync.Map
	started atomic.Int32
}

func newErrands(t *testing.T) *errands {
	e, k := new(errands), tessel.Define[int]("errand")
	run := tessel.Action[int, errand](k, "run", nil)
	e.ask = tessel.Command(k, "ask", func(d *tessel.Decision, _ int, all []errand) error {
		for _, one := range all {
			run.Owe(d, one)
		}
		return nil
	})
	bound, err := k.Bind(run.With(tessel.Performer[errand]{
		System: "errands",
		Do: func(ctx context.Context, call tessel.Call[errand]) ([]byte, error) {
			answer := bytes.Repeat([]byte(call.Payload.Name), max(call.Payload.Repeat, 1))
			if _, used := e.calls.LoadOrStore(call.IdempotencyKey, answer); used {
				return nil, tessel.Failed(io.ErrClosedPipe)
			}
			e.started.Add(1)
			select {
			case <-time.After(call.Payload.Takes):
				return answer, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
		Check: func(_ context.Context, call tessel.Call[errand]) ([]byte, error) {
			if answer, _ := e.calls.LoadOrStore(call.IdempotencyKey, []byte(nil)); answer.([]byte) != nil {
				return answer.([]byte), nil
			}
			return nil, tessel.Failed(io.ErrClosedPipe)
		},
	}))
	require.NoError(t, err)
	e.code = []kind.Hosted{bound.Hosted()}
	return e
}

func (e *errands) found(t *testing.T) *nodetest.Site {
	site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
	site.Adjust = func(cfg *node.Config) { cfg.Kinds = e.code }
	return site.Found()
}

// fulfil sends one errand, and requires its own answer in the receipt.
func (e *errands) fulfil(t *testing.T, c *client.Client, subject string, one errand, options ...tessel.SendOption) {
	_, receipt, err := e.ask.Send(t.Context(), c, subject, []errand{one}, append(options, tessel.AwaitSettlement(time.Minute))...)
	if assert.NoError(t, err) && assert.Len(t, receipt.Settlements, 1) {
		assert.Equal(t, tessel.Fulfilled, receipt.Settlements[0].State, receipt)
		assert.Equal(t, one.Name, string(receipt.Settlements[0].Data))
	}
}

func TestAReceiptComesWithItsSettlementThroughAnyServerAndFromAWorker(t *testing.T) {
	t.Parallel()
	for _, onWorker := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			e := newErrands(t)
			site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
			site.Adjust = func(cfg *node.Config) {
				if cfg.Name == "w1" {
					cfg.DataDir = ""
				}
				if onWorker == (cfg.Name == "w1") {
					cfg.Kinds = e.code
				}
			}
			servers := site.Found().Servers()
			if onWorker {
				site.Start("w1")
				time.Sleep(time.Second)
			}
			for _, server := range servers {
				c := clientOf(t, site, "caller-"+server, server)
				for _, takes := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
					name, began := fmt.Sprint(server, takes), time.Now()
					e.fulfil(t, c, "s/errand/a", errand{Name: name, Takes: takes}, tessel.RequestID(name))
					e.fulfil(t, c, "s/errand/a", errand{Name: name, Takes: takes}, tessel.RequestID(name))
					require.Less(t, time.Since(began), takes+100*time.Millisecond)
				}
			}
			require.EqualValues(t, 9, e.started.Load())
		})
	}
}

func TestAWaitForSettlementsIsBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := newErrands(t)
		c, all := e.found(t).Client(), []errand{{Name: "slow", Takes: 30 * time.Second}, {Name: "quick"}}
		ask := func(ctx context.Context, span time.Duration) (states []tessel.CommitmentState, took time.Duration) {
			began := time.Now()
			_, receipt, err := e.ask.Send(ctx, c, "s/errand/a", all, tessel.RequestID("r"), tessel.AwaitSettlement(span))
			require.NoError(t, err)
			for _, settlement := range receipt.Settlements {
				states = append(states, settlement.State)
			}
			return states, time.Since(began).Round(100 * time.Millisecond)
		}
		states, took := ask(t.Context(), 4*time.Second)
		require.Equal(t, []tessel.CommitmentState{tessel.Open, tessel.Fulfilled}, states)
		require.Equal(t, 4*time.Second, took)
		states, took = ask(within(t, 3*time.Second), time.Minute)
		require.Equal(t, []tessel.CommitmentState{tessel.Open, tessel.Fulfilled}, states)
		require.Equal(t, 2500*time.Millisecond, took)
		states, _ = ask(t.Context(), time.Minute)
		require.Equal(t, []tessel.CommitmentState{tessel.Fulfilled, tessel.Fulfilled}, states)

		_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: "s/errand/a", Command: "ask", AwaitSettlementMs: 60_001})
		require.Equal(t, "invalid", tessel.RefusalCode(err))
	})
}

func TestSettlementsThatWouldNotFitAReceiptKeepTheirStates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e, large := newErrands(t), errand{Name: "x", Repeat: limits.RequestBytes}
		_, receipt, err := e.ask.Send(t.Context(), e.found(t).Client(), "s/errand/a", []errand{large, large, {Name: "y"}}, tessel.AwaitSettlement(time.Minute))
		require.NoError(t, err)
		for i, size := range []int{limits.RequestBytes, 0, 1} {
			require.Equal(t, tessel.Fulfilled, receipt.Settlements[i].State)
			require.Len(t, receipt.Settlements[i].Data, size)
		}
	})
}

func TestAWaitForSettlementsOutlastsFailoversAndTakeovers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := newErrands(t)
		site := e.found(t)
		c := site.Client()
		const callers, each = 24, 12
		var all sync.WaitGroup
		for caller := range callers {
			all.Go(func() {
				for n := range each {
					one := errand{Name: fmt.Sprint(caller, "-", n), Takes: time.Duration(caller*n%7) * 300 * time.Millisecond}
					e.fulfil(t, c, fmt.Sprint("s/errand/", caller%8), one)
				}
			})
		}
		for i, server := range site.Servers() {
			time.Sleep(500 * time.Millisecond)
			_, err := c.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: fmt.Sprint("s/errand/", i), Reason: "a drill"})
			require.NoError(t, err)
			site.Kill(server)
			time.Sleep(2 * time.Second)
			site.Start(server)
			time.Sleep(time.Second)
		}
		all.Wait()
		require.EqualValues(t, callers*each, e.started.Load())
	})
}

func TestAnHTTPCallerWaitsForItsSettlement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newErrands(t).found(t).Net.Boot("caller")
		web := &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) },
		}}
		body := fmt.Sprintf(`{"command":"ask","await_settlement_ms":60000,"data":[{"Name":"42","Takes":%d}]}`, 45*time.Second)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://s1:2/v1/subjects/s/errand/a", strings.NewReader(body))
		require.NoError(t, err)
		response, err := web.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Regexp(t, `"settlements":\[\{"state":"FULFILLED","basis":"REPORT","by":"s\d","data":42\}\]`, string(answer))
	})
}

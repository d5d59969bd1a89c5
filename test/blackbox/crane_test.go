//go:build long && linux

package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// conduct is how an order tells the crane to behave.
type conduct string

const (
	prompt  conduct = "prompt"
	slow    conduct = "slow"
	decline conduct = "decline"
	// busy answers a commitment's first call with 429.
	busy conduct = "busy"
	// hangUp acts and hangs up. As the ledger it then refuses one repeat, which says nothing about the first call.
	hangUp conduct = "act and hang up"
	// crash fails a commitment's first call.
	crash conduct = "fail before acting"
	// jam acts, hangs up and answers no check, which leaves the commitment to an operator unless it may be sent again.
	jam conduct = "jam"
)

func (c conduct) answers() bool { return c == prompt || c == slow || c == decline || c == busy }

const done, refusedForGood, tryLater, hungUp = http.StatusOK, http.StatusUnprocessableEntity, http.StatusTooManyRequests, 0

// crane is the outside system, with all its targets. It logs every call, and only as the ledger protects itself from a repeat.
type crane struct {
	*system
	handler http.Handler
	shaky   net.Listener
	// outage is the status that the shaky targets give to everything, or 0.
	outage atomic.Int64
	// calm makes it answer every call that it takes, so that no breaker stays open by chance while the check waits for the end.
	calm atomic.Bool

	keys                  sync.Mutex
	acted, closed, jammed map[string]bool
	// served counts each commitment's calls, leaving out those that met an outage.
	served map[string]int
}

func startCrane(s *system, l net.Listener) *crane {
	mux := http.NewServeMux()
	c := &crane{system: s, handler: mux, acted: map[string]bool{}, closed: map[string]bool{}, jammed: map[string]bool{}, served: map[string]int{}}
	mux.HandleFunc("POST /{target}/offer", c.offer)
	mux.HandleFunc("POST /{target}/check", c.check)
	go func() { _ = http.Serve(l, mux) }()
	return c
}

func (c *crane) openShaky() {
	l, err := net.Listen("tcp", c.layout.shaky)
	must(err)
	c.shaky = l
	go func() { _ = http.Serve(l, c.handler) }()
}

func (c *crane) closeShaky() { _ = c.shaky.Close() }

func (c *crane) haveOutages(ctx context.Context, rng *rand.Rand) {
	// Breakers get time to close before the load ends.
	ctx, cancel := context.WithTimeout(ctx, *duration*5/6)
	defer cancel()
	outage := func(begin, end func()) func() {
		return func() {
			begin()
			pause(ctx, between(rng, 1000, 6000))
			end()
			pause(ctx, between(rng, 5000, 10000))
		}
	}
	answer := func(status int64) func() { return func() { c.outage.Store(status) } }
	blows := []blow{
		{"targets answer 429", outage(answer(tryLater), answer(0))},
		{"targets answer 503", outage(answer(http.StatusServiceUnavailable), answer(0))},
	}
	if c.shaky != nil {
		blows = append(blows, blow{"targets refuse connections", outage(c.closeShaky, c.openShaky)})
	}
	c.deal(ctx, rng, func() string { return "the shaky targets" }, blows)
}

func (c *crane) outageOf(target string) int {
	if target == office.Crane {
		return 0
	}
	return int(c.outage.Load())
}

func (c *crane) offer(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler) // The caller died while it wrote.
	}
	var order struct{ Conduct conduct }
	_ = json.Unmarshal(body, &order) // The checks find a wrong body or epoch.
	epoch, _ := strconv.ParseUint(r.Header.Get("Tessel-Epoch"), 10, 64)
	got := call{At: c.now(), Target: r.PathValue("target"), Key: r.Header.Get("Idempotency-Key"), Subject: r.Header.Get("Tessel-Subject"),
		ID: r.Header.Get("Tessel-Commitment"), Body: string(body), Epoch: epoch}
	if got.Status = c.outageOf(got.Target); got.Status == 0 {
		got.Acted, got.Status = c.serve(got, order.Conduct)
	} else if strings.HasSuffix(got.ID, "0") {
		w.Header().Set("Retry-After", "1")
	}
	note(c.recorder, &c.Calls, got)
	if order.Conduct == slow && got.Acted {
		c.look(got.Subject, got.ID, true)
		time.Sleep(700 * time.Millisecond)
	}
	if got.Status == hungUp {
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(got.Status)
}

func (c *crane) serve(got call, how conduct) (acted bool, status int) {
	c.keys.Lock()
	defer c.keys.Unlock()
	if c.served[got.ID]++; c.calm.Load() && how != decline {
		how = prompt
	}
	nth, repeat := c.served[got.ID], got.Target == office.Ledger && c.acted[got.Key]
	switch {
	case how == crash && nth == 1:
		return false, http.StatusInternalServerError
	case how == busy && nth == 1:
		return false, tryLater
	case how == decline || c.closed[got.Key] || repeat && how == hangUp && nth == 2:
		return false, refusedForGood
	case repeat:
		return false, done
	}
	first := !c.acted[got.Key]
	c.acted[got.Key], c.jammed[got.Key] = true, how == jam
	if first && (how == hangUp || how == jam) {
		return true, hungUp
	}
	return true, done
}

// inquire says whether the crane acted on a key. If it did not, it never will.
func (c *crane) inquire(key string) (acted, jammed bool) {
	c.keys.Lock()
	defer c.keys.Unlock()
	if !c.acted[key] && !c.closed[key] {
		c.closed[key] = true
		note(c.recorder, &c.Closed, key)
	}
	return c.acted[key], c.jammed[key]
}

func (c *crane) check(w http.ResponseWriter, r *http.Request) {
	if status := c.outageOf(r.PathValue("target")); status != 0 {
		w.WriteHeader(status)
		return
	}
	switch acted, jammed := c.inquire(r.Header.Get("Idempotency-Key")); {
	case jammed:
		w.WriteHeader(http.StatusServiceUnavailable)
	case acted:
		fmt.Fprint(w, `{"outcome":"done"}`)
	default:
		fmt.Fprint(w, `{"outcome":"closed"}`)
	}
}

func (c *crane) knows(key string) (acted, jammed bool) {
	c.keys.Lock()
	defer c.keys.Unlock()
	return c.acted[key], c.jammed[key]
}

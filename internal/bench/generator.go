package bench

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/prefetch"
)

// An open loop wakes no more often than this, and sends all that has come due.
const tick = 50 * time.Microsecond

// generator sends its part of the load from one goroutine.
type generator struct {
	load   *Load
	random *rand.PCG
	// slots holds one item for each request in flight.
	slots  chan struct{}
	failed atomic.Bool
	tally  tally
	// lag is the most by which a measured request was sent late.
	lag time.Duration
}

func (l *Load) newGenerator(stream, slots int) *generator {
	return &generator{load: l, random: rand.NewPCG(l.Seed, uint64(stream)), slots: make(chan struct{}, slots)}
}

// openLoop sends every stride-th request of an even schedule, whatever the answers do.
func (g *generator) openLoop(ctx context.Context, begin time.Duration, first, stride int) {
	gap := float64(time.Second) / float64(g.load.Rate)
	for n := first; ; n += stride {
		due := begin + time.Duration(float64(n)*gap)
		if due >= g.load.end || !g.acquire(ctx) {
			return
		}
		if most := g.load.MaxBacklog; most > 0 && len(g.slots)*stride > most {
			g.load.giveUp(ErrOverloaded)
		}
		now := g.load.now()
		for ; now < due && ctx.Err() == nil; now = g.load.now() {
			nap(max(tick, due-now))
		}
		if due >= g.load.start {
			g.lag = max(g.lag, now-due)
		}
		g.send(g.load.picker.pick(g.random.Uint64()), due)
	}
}

// closedLoop sends a request whenever one is answered.
func (g *generator) closedLoop(ctx context.Context) {
	for g.acquire(ctx) {
		now := g.load.now()
		if now >= g.load.end {
			<-g.slots
			return
		}
		g.send(g.load.picker.pick(g.random.Uint64()), now)
	}
}

// acquire takes a slot, and reports false if ctx ended first.
func (g *generator) acquire(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case g.slots <- struct{}{}: // The usual case, without the cost of a full select.
		return true
	default:
	}
	select {
	case g.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// drain waits for every answer, by taking every slot.
func (g *generator) drain(ctx context.Context) bool {
	for range cap(g.slots) {
		if !g.acquire(ctx) {
			return false
		}
	}
	return true
}

// request is one event on its way.
type request struct {
	generator *generator
	claim     claim
	payload   []byte
	intended  time.Duration
}

// send needs a slot, which the answer gives back.
func (g *generator) send(subject int, intended time.Duration) {
	prefetch.Value(&g.load.ledger.accounts[subject])
	payload := make([]byte, 0, g.load.Size+7)
	for len(payload) < g.load.Size {
		payload = binary.LittleEndian.AppendUint64(payload, g.random.Uint64())
	}
	r := &request{generator: g, payload: payload[:g.load.Size], intended: intended}
	r.claim = g.load.ledger.open(subject, r.payload)
	r.send()
}

func (r *request) send() {
	c := r.claim
	r.generator.load.Store.Append(Append{Subject: c.subject, Payload: r.payload, Conditional: c.conditional, After: c.newest}, r.answered)
}

func (r *request) answered(answer Answer) {
	g := r.generator
	if answer.Conflict && g.load.ledger.overtaken(r.claim) {
		// Requests in flight together have no order. This one goes again, and its wait goes on.
		r.claim.conditional = false
		go r.send()
		return
	}
	saved := g.load.ledger.close(r.claim, answer)
	if !saved {
		g.failed.Store(true)
	}
	g.tally.add(g.load, r.intended, g.load.now(), saved)
	<-g.slots
}

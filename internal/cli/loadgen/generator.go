package loadgen

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// An open loop wakes no more often than this, and sends all that has come due.
const tick = 50 * time.Microsecond

// ahead is how many requests pass between drawing a subject and picking it, and again before it is used.
const ahead = 2

// generator sends its part of the load from one goroutine.
type generator struct {
	load   *Load
	random *rand.PCG
	// The subjects of the next requests are picked, and those after them drawn. Both are rings that turn together.
	drawn   [ahead]uint64
	picked  [ahead]int
	turn    uint
	payload []byte
	// commits means that each request opens a commitment.
	commits bool
	// patience is as in Shape.
	patience time.Duration
	// inFlight counts the requests that are not yet checked, which may be up to slots. Those in spare can be used again.
	inFlight, slots int
	spare           []*request
	checking        []arrived
	failed          atomic.Bool
	tally           tally
	// lag is the most by which a measured request was sent late.
	lag time.Duration

	// Other goroutines only leave answers here. The generator checks them a batch at a time, which lets it fetch their accounts ahead.
	mu       sync.Mutex
	answered []arrived
	rung     syncx.Bell
}

func (l *Load) newGenerator(stream, slots int) *generator {
	g := &generator{load: l, random: rand.NewPCG(l.Seed, uint64(stream)), slots: slots, rung: syncx.NewBell()}
	for i := 0; i < 2*ahead && !l.New; i++ {
		g.nextSubject()
	}
	return g
}

// openLoop sends every stride-th request of an even schedule, whatever the answers do.
func (g *generator) openLoop(ctx context.Context, begin time.Duration, first, stride int) {
	gap := float64(time.Second) / float64(g.load.Rate)
	for n := first; ; n += stride {
		due := begin + time.Duration(float64(n)*gap)
		if due >= g.load.end || !g.acquire(ctx) {
			return
		}
		if most := g.load.MaxBacklog; most > 0 && (g.inFlight+1)*stride > most {
			g.load.giveUp(ErrOverloaded)
		}
		now := g.load.now()
		for ; now < due && ctx.Err() == nil; now = g.load.now() {
			nap(max(tick, due-now))
		}
		if len(g.rung) > 0 {
			g.checkAnswers(ctx)
		}
		if due >= g.load.start {
			g.lag = max(g.lag, now-due)
		}
		g.sendNext(due)
	}
}

// closedLoop sends a request whenever one is answered.
func (g *generator) closedLoop(ctx context.Context) {
	for g.acquire(ctx) {
		now := g.load.now()
		if now >= g.load.end {
			return
		}
		g.sendNext(now)
	}
}

// acquire waits for a free slot, and reports false if ctx ended first.
func (g *generator) acquire(ctx context.Context) bool { return g.awaitInFlight(ctx, g.slots-1) }

// drain waits for every answer.
func (g *generator) drain(ctx context.Context) bool { return g.awaitInFlight(ctx, 0) }

func (g *generator) awaitInFlight(ctx context.Context, most int) bool {
	for g.inFlight > most && ctx.Err() == nil {
		g.checkAnswers(ctx)
	}
	return ctx.Err() == nil
}

// checkAnswers waits for answers, and checks all that have come.
func (g *generator) checkAnswers(ctx context.Context) {
	select {
	case <-g.rung:
	case <-ctx.Done():
		return
	}
	g.mu.Lock()
	g.checking, g.answered = g.answered, g.checking[:0]
	g.mu.Unlock()
	prefetch.Front(g.checking, 2)
	for i, a := range g.checking {
		prefetch.Ahead(g.checking[i:], 2)
		a.request.check(a.answer, a.at)
		g.spare = append(g.spare, a.request)
	}
	g.inFlight -= len(g.checking)
}

// request is one event on its way.
type request struct {
	generator *generator
	claim     claim
	// source gives its payload again, which is cheaper than to keep it.
	source   rand.PCG
	intended time.Duration
	order    order
	// done takes its answer, and is made only once.
	done func(Answer)
}

// arrived is an answer that is not yet checked.
type arrived struct {
	request *request
	answer  Answer
	at      time.Duration
}

// Prefetch implements prefetch.Chain, for an answer that is about to be checked.
func (a arrived) Prefetch(depth int) {
	if r := a.request; depth == 0 {
		prefetch.Value(r)
	} else {
		prefetch.Value(&r.generator.load.ledger.accounts[r.claim.subject])
	}
}

func (g *generator) newRequest() (r *request) {
	if last := len(g.spare) - 1; last >= 0 {
		r, g.spare = g.spare[last], g.spare[:last]
		return r
	}
	made := &request{generator: g}
	made.done = func(answer Answer) { g.leave(made, answer) }
	return made
}

// nextSubject draws a subject some requests before it is used, so that what the ledger knows of it is at hand.
func (g *generator) nextSubject() int {
	picker := g.load.picker
	subject := g.picked[g.turn%ahead]
	g.picked[g.turn%ahead] = picker.pick(g.drawn[g.turn%ahead])
	g.drawn[g.turn%ahead] = g.random.Uint64()
	prefetch.Value(&g.load.ledger.accounts[g.picked[g.turn%ahead]])
	picker.expect(g.drawn[g.turn%ahead])
	g.turn++
	return subject
}

func (g *generator) sendNext(intended time.Duration) {
	if l := g.load; !l.New {
		g.send(g.nextSubject(), intended)
	} else if created := int(l.created.Add(1)); created <= l.Subjects {
		g.send(created-1, intended)
	} else {
		l.giveUp(errOutOfSubjects)
	}
}

// send needs a slot, which the answer gives back.
func (g *generator) send(subject int, intended time.Duration) {
	r := g.newRequest()
	r.source, r.intended = *g.random, intended
	g.inFlight++
	g.payload = fill(g.payload[:0], g.load.Size, g.random)
	r.claim = g.load.ledger.open(subject, g.payload)
	if g.commits {
		r.order = newOrder(g.load.run, g.load.ledger.calls.nextNumber())
	}
	r.send(g.payload)
}

func fill(payload []byte, size int, source *rand.PCG) []byte {
	for len(payload) < size {
		payload = binary.LittleEndian.AppendUint64(payload, source.Uint64())
	}
	return payload[:size]
}

// idBytes makes an id as long as a UUID, in hex.
const idBytes = 18

func (r *request) send(payload []byte) {
	c, l := r.claim, r.generator.load
	a := Append{Subject: c.subject, Payload: payload, Conditional: c.conditional, After: c.newest, Due: l.origin.Add(r.intended)}
	a.Patience = r.generator.patience
	if l.IDs {
		a.ID = hex.EncodeToString(fill(nil, idBytes, rand.NewPCG(rand.Uint64(), rand.Uint64())))
	}
	if r.generator.commits {
		if a.Call = r.order[:]; l.Keys {
			a.Key = r.order.key()
		}
	}
	l.Store.Append(a, r.done)
}

func (g *generator) leave(r *request, answer Answer) {
	if answer.Conflict && g.load.ledger.overtaken(r.claim) {
		// Requests in flight together have no order. This one goes again, and its wait goes on.
		r.claim.conditional = false
		source := r.source
		go r.send(fill(nil, g.load.Size, &source))
		return
	}
	at := g.load.now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.answered = append(g.answered, arrived{r, answer, at}); len(g.answered) == 1 {
		g.rung.Ring()
	}
}

func (r *request) check(answer Answer, at time.Duration) {
	g := r.generator
	saved := g.load.ledger.close(r.claim, answer)
	if !saved {
		g.failed.Store(true)
	}
	if g.commits {
		r.checkAction(answer)
	}
	if g.load.Patience > 0 && (answer.Refused || answer.Late) {
		g.tally.addUnserved(g.load, at, answer)
	} else if !answer.InDoubt {
		g.tally.add(g.load, r.intended, at, saved)
	}
}

func (r *request) checkAction(answer Answer) {
	l := r.generator.load
	if answer.Conflict || answer.Refused {
		return
	}
	started, err := l.ledger.calls.close(r.order, answer)
	switch {
	case err != nil:
		l.ledger.note(&l.ledger.wrong, r.claim.subject, err)
	case answer.InDoubt && l.faultAt.Load() == 0 && !l.Faults:
		l.ledger.note(&l.ledger.errors, r.claim.subject, errors.New("its commitment is in doubt, though no server was hit"))
	case answer.InDoubt:
		l.doubts.Add(1)
	case !started.IsZero():
		r.generator.tally.addStart(l, r.intended, started.Sub(l.origin.Round(0)))
	}
}

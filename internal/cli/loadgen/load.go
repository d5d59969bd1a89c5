package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// creating is how many subjects are being created at once.
	creating = 2048
	// One generator serves this much of an open, or a closed, loop.
	ratePerGenerator        = 125_000
	concurrencyPerGenerator = 512
)

// ErrOverloaded ends a run that has passed its MaxBacklog.
var ErrOverloaded = errors.New("the offered rate is above what the store can save")

var errOutOfSubjects = errors.New("the run has created all of its subjects; give it more with --subjects")

// Load is one run of a shape against a store.
type Load struct {
	Shape
	Store Store
	// Created, if set, runs once the subjects exist, before any time is counted.
	Created func(context.Context) error
	// Measuring, if set, runs beside the load from the end of the warm-up. It may
	// call Fault. Its context ends with the measured time.
	Measuring func(ctx context.Context)
	// MaxBacklog, if set, is how many unanswered requests end an open loop.
	MaxBacklog int
	// Faults means that servers may fail without a call of Fault, so a commitment in doubt is no error.
	Faults bool

	giveUp context.CancelCauseFunc
	picker picker
	ledger ledger
	// Times are counted from origin. Those from start to end are measured.
	origin     time.Time
	start, end time.Duration
	faultAt    atomic.Int64
	// run keeps this load's actions and keys apart from others'.
	run    uint64
	doubts atomic.Int64
	// created counts the subjects that have been given a request.
	created atomic.Int64
}

// Run creates the subjects, applies the load and checks the store. It returns
// an error only if it has no figures; Figures.Err judges the answers.
func (l *Load) Run(ctx context.Context) (Figures, error) {
	if err := l.Check(); err != nil {
		return Figures{}, err
	}
	ctx, l.giveUp = context.WithCancelCause(ctx)
	defer l.giveUp(nil)
	l.ledger.accounts = make([]account, l.Subjects)
	l.origin, l.run = time.Now(), rand.Uint64()
	if !l.New {
		l.picker = newPicker(shares(l.Subjects, l.Skew))
	}
	if err := l.create(ctx); err != nil {
		return Figures{}, err
	}
	if l.Created != nil {
		if err := l.Created(ctx); err != nil {
			return Figures{}, err
		}
	}
	l.ledger.overloads = l.Patience > 0
	generators := l.apply(ctx)
	l.ledger.overloads = false
	if ctx.Err() != nil {
		return Figures{}, context.Cause(ctx)
	}
	l.Subjects = int(l.created.Load())
	l.ledger.accounts = l.ledger.accounts[:l.Subjects]
	ended := l.now()
	if l.Action != NoAction {
		l.probe(ctx)
	}
	afterwards := l.now() - ended
	if ctx.Err() == nil {
		l.ledger.audit(ctx, l.Store)
	}
	if ctx.Err() != nil {
		return Figures{}, context.Cause(ctx)
	}
	figures := l.figures(generators)
	figures.Afterwards = afterwards
	return figures, nil
}

// Fault marks the moment from which time away is counted.
func (l *Load) Fault() { l.faultAt.Store(int64(l.now())) }

func (l *Load) now() time.Duration { return time.Since(l.origin) }

func (l *Load) create(ctx context.Context) error {
	g := l.newGenerator(0, creating)
	first := l.Subjects
	if l.New {
		first = 1 // A fault hits its server.
	}
	l.created.Store(int64(first))
	for subject := 0; subject < first && !g.failed.Load() && g.acquire(ctx); subject++ {
		g.send(subject, l.now())
	}
	if !g.drain(ctx) {
		return context.Cause(ctx)
	}
	if g.failed.Load() {
		return fmt.Errorf("create the subjects: %s", l.ledger.problems[0])
	}
	return nil
}

// probe has every counter number one more call, which shows a repeat that came after the last of the load.
func (l *Load) probe(ctx context.Context) {
	g := l.newGenerator(0, sampled)
	g.commits = true
	for subject := 0; subject < min(l.Subjects, sampled) && g.acquire(ctx); subject++ {
		g.send(subject, max(l.now(), l.end))
	}
	g.drain(ctx)
}

func (l *Load) apply(ctx context.Context) []*generator {
	count := 1 + l.Rate/ratePerGenerator + l.Concurrency/concurrencyPerGenerator
	count = min(count, max(1, runtime.GOMAXPROCS(0)/2))
	begin := l.now()
	l.start, l.end = begin+l.Warmup, begin+l.Warmup+l.Duration

	var running sync.WaitGroup
	var generators []*generator
	for i := range count {
		slots, loop := (l.Concurrency+i)/count, (*generator).closedLoop
		if l.Rate > 0 {
			slots, loop = MaxInFlight/count, func(g *generator, ctx context.Context) { g.openLoop(ctx, begin, i, count) }
		}
		g := l.newGenerator(1+i, slots)
		g.commits, g.patience = l.Action != NoAction, l.Patience
		generators = append(generators, g)
		running.Go(func() {
			loop(g, ctx)
			g.drain(ctx)
		})
	}
	if l.Measuring != nil && syncx.Sleep(ctx, l.start-l.now()) {
		measured, cancel := context.WithDeadline(ctx, l.origin.Add(l.end))
		l.Measuring(measured)
		cancel()
	}
	running.Wait()
	return generators
}

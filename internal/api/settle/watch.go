package settle

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// lookItems is how many commitments one query reads.
const lookItems = 256

// Watched is a Site whose leaders say which commitments they settle. It must be comparable.
type Watched interface {
	Settlements(ctx context.Context, shard uint32, ask *pb.WatchSettlements, wait time.Duration) (*pb.Settlements, error)
}

// watches has two queries under way for each shard that is waited on, however many wait.
// A commitment is read when its wait begins, and again only if it may have been settled.
type watches struct {
	tasks *syncx.Group

	// mu also guards each watch and waiter.
	mu  sync.Mutex
	all map[source]*watch
}

type source struct {
	site  Watched
	shard uint32
}

type watch struct {
	source
	// term is that of the leader whose settlements are followed. Until there is one, a read could miss a settlement that came after it.
	term     uint64
	waiters  map[subject.Hash]map[*waiter]struct{}
	joinedAt time.Time
	due      fifo.Queue[*waiter]
	stirred  syncx.Bell
}

type waiter struct {
	ask tesselv1.GetCommitmentRequest
	// tell gets the commitment once it is settled, or nil if the process stops or it must be polled for. It may be called again, and must not block.
	tell func(*tesselv1.Commitment)

	watch *watch
	// last is how the commitment stood when it was last read.
	last      *tesselv1.Settlement
	due, gone bool
}

// join reports false if the process has stopped.
func (ws *watches) join(from source, one *waiter) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.all[from]
	if w == nil {
		w = &watch{source: from, waiters: map[subject.Hash]map[*waiter]struct{}{}, stirred: syncx.NewBell()}
		if !ws.tasks.Go(func(ctx context.Context) { ws.run(ctx, w) }) {
			return false
		}
		ws.all[from] = w
	}
	if one.gone {
		return true
	}
	hash := subject.HashOf(one.ask.Id)
	if w.waiters[hash] == nil {
		w.waiters[hash] = map[*waiter]struct{}{}
	}
	w.waiters[hash][one], w.joinedAt, one.watch = struct{}{}, time.Now(), w
	if w.term != 0 {
		w.stir(one)
	}
	return true
}

// leave returns how the commitment last stood, or nil if it was never found.
func (ws *watches) leave(one *waiter) *tesselv1.Settlement {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if one.gone = true; one.watch != nil {
		all, hash := one.watch.waiters, subject.HashOf(one.ask.Id)
		if delete(all[hash], one); len(all[hash]) == 0 {
			delete(all, hash)
		}
	}
	return one.last
}

func (w *watch) stir(one *waiter) {
	if !one.due {
		one.due = true
		w.due.Push(one)
		w.stirred.Ring()
	}
}

func (w *watch) everyone() (all []*waiter) {
	for _, same := range w.waiters {
		for one := range same {
			all = append(all, one)
		}
	}
	return all
}

// run follows a shard's settlements until nobody waits for one.
func (ws *watches) run(ctx context.Context, w *watch) {
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	defer looking.Wait()
	defer cancel()
	looking.Go(func() { ws.look(ctx, w) })
	for ask := new(pb.WatchSettlements); !ws.ends(ctx, w); {
		rest := pause
		if news := w.ask(ctx, ask); news != nil {
			ask = &pb.WatchSettlements{Term: news.Term, After: news.Through}
			// A busy shard settles far more often than those who have waited for long need to hear.
			if waited := ws.hear(w, news); waited > pause {
				rest = min(waited/16, pause)
			} else {
				continue
			}
		}
		syncx.Sleep(ctx, rest)
	}
}

// ask returns nil if no leader answers.
func (w *watch) ask(ctx context.Context, ask *pb.WatchSettlements) *pb.Settlements {
	ctx, cancel := context.WithTimeout(ctx, 5*longPoll)
	defer cancel()
	answer, _ := w.site.Settlements(ctx, w.shard, ask, longPoll)
	return answer
}

func (ws *watches) ends(ctx context.Context, w *watch) bool {
	ws.mu.Lock()
	if len(w.waiters) > 0 && ctx.Err() == nil {
		ws.mu.Unlock()
		return false
	}
	delete(ws.all, w.source)
	left := w.everyone()
	ws.mu.Unlock()
	for _, one := range left {
		one.tell(nil)
	}
	return true
}

// hear returns how long the newest waiter has waited.
func (ws *watches) hear(w *watch, news *pb.Settlements) time.Duration {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.term = news.Term; news.Gap {
		for _, one := range w.everyone() {
			w.stir(one)
		}
	}
	for _, hash := range news.Hashes {
		for one := range w.waiters[subject.Hash(hash)] {
			w.stir(one)
		}
	}
	return time.Since(w.joinedAt)
}

// look reads the commitments that are due.
func (ws *watches) look(ctx context.Context, w *watch) {
	for ctx.Err() == nil {
		asked, ask := ws.takeDue(w)
		if len(asked) == 0 {
			select {
			case <-w.stirred:
			case <-ctx.Done():
			}
			continue
		}
		found := ws.note(w, asked, w.ask(ctx, ask))
		for i, c := range found {
			if c.State.Settled() {
				asked[i].tell(c)
			} else if isFar(c) {
				asked[i].tell(nil)
			}
		}
		if len(found) == 0 {
			syncx.Sleep(ctx, pause)
		}
	}
}

// isFar reports whether a leader would have to fetch a commitment's entries.
func isFar(c *tesselv1.Commitment) bool { return c.Id != "" && c.State == 0 }

func (ws *watches) takeDue(w *watch) (asked []*waiter, _ *pb.WatchSettlements) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ask := new(pb.WatchSettlements)
	for w.due.Len() > 0 && len(asked) < lookItems {
		if one := w.due.Pop(); !one.gone {
			one.due, asked, ask.Look = false, append(asked, one), append(ask.Look, &one.ask)
		}
	}
	return asked, ask
}

// note returns what was found of the first of those that were asked for. The rest are due again.
func (ws *watches) note(w *watch, asked []*waiter, page *pb.Settlements) (found []*tesselv1.Commitment) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	// An earlier leader may lack a settlement that the one which is followed will not tell of.
	if page.GetTerm() >= w.term {
		found = page.GetFound()[:min(len(page.GetFound()), len(asked))]
	}
	for i, one := range asked {
		if i >= len(found) {
			w.stir(one)
		} else if c := found[i]; c.Id != "" && !c.State.Settled() && !isFar(c) {
			one.last = Standing(c)
		} else if isFar(c) && one.last != nil {
			// It may have been settled since it was read.
			one.last = Standing(nil)
		}
	}
	return found
}

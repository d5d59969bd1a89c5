package host

import (
	"context"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// AtHand is Replicas that can also answer for the shards that their server leads.
type AtHand interface {
	// AnswersAtHand is Cluster.Query for relaxed loads and lookups. It leaves nil for each that would have to wait, or returns nil.
	AnswersAtHand(ctx context.Context, shard uint32, queries []*pb.Query) []*pb.Answer
}

// fetchedAtOnce bounds a batch, so that its subjects can take their steps while the next is fetched.
const fetchedAtOnce = 64

// fetches has the loads and lookups that wait to be tried as a batch. While there are any, one job is at work on them.
type fetches struct {
	mu      sync.Mutex
	waiting fifo.Queue[fetch]
	working bool
}

// fetch is a load, or else a lookup.
type fetch struct {
	load   *load.Load
	lookup *actor.Lookup
}

func (t *runner) fetch(loads []actor.StartLoad, lookups []*actor.Lookup) {
	f, batches := &t.fetches, t.host.atHand != nil
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, start := range loads {
		if batches && start.Urgent {
			f.waiting.Push(fetch{load: start.Load})
		} else {
			t.loads.Start(start.Load, start.Urgent)
		}
	}
	for _, l := range lookups {
		if batches && l.Ask.Sequence != 0 { // Only a lane is in memory.
			f.waiting.Push(fetch{lookup: l})
		} else {
			t.lookUpAlone(l)
		}
	}
	if f.waiting.Len() > 0 && !f.working {
		f.working = true
		t.fetcher.Submit(base.JobFunc(t.fetchAll))
	}
}

func (t *runner) fetchAll() {
	f, batch := &t.fetches, make([]fetch, 0, fetchedAtOnce)
	for {
		f.mu.Lock()
		for batch = batch[:0]; len(batch) < fetchedAtOnce && f.waiting.Len() > 0; {
			batch = append(batch, f.waiting.Pop())
		}
		f.working = len(batch) > 0
		if f.mu.Unlock(); len(batch) == 0 {
			return
		}
		t.fetchTogether(batch)
	}
}

// fetchTogether asks the shard once, and mails all the answers under one lock. What is not at hand goes on by itself.
func (t *runner) fetchTogether(batch []fetch) {
	var loads load.Batch
	queries, lookups := make([]*pb.Query, 0, len(batch)), make([]*actor.Lookup, 0, len(batch))
	for _, f := range batch {
		if f.load == nil {
			lookups = append(lookups, f.lookup)
		} else if q := t.loads.Join(&loads, f.load); q != nil {
			queries = append(queries, q)
		}
	}
	firstLookup := len(queries)
	for _, l := range lookups {
		queries = append(queries, outcomeQuery(l))
	}
	if len(queries) == 0 {
		return
	}
	answers := t.host.atHand.AnswersAtHand(t.Ctx, t.Number, queries)
	if answers == nil {
		answers = make([]*pb.Answer, len(queries))
	}
	loaded := t.loads.Finish(&loads, answers)

	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range loaded {
		t.post(l.Owner.(*resident), actor.Loaded{Load: l})
	}
	for i, l := range lookups {
		if l.Outcome = answers[firstLookup+i].GetOutcome(); l.Outcome != nil {
			t.post(l.To.(*resident), l)
		} else {
			t.lookUpAlone(l)
		}
	}
}

func (t *runner) lookUpAlone(l *actor.Lookup) {
	t.reads.Submit(base.JobFunc(func() {
		answer, _ := t.Query(outcomeQuery(l))
		l.Outcome = answer.GetOutcome()
		l.To.Post(l)
	}))
}

func outcomeQuery(l *actor.Lookup) *pb.Query {
	return &pb.Query{Relaxed: true, Near: true, Query: &pb.Query_Outcome{Outcome: &l.Ask}}
}

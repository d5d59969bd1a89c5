package load

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// This file shares out a host's work for the readers of states.

const (
	// A shard has stateReadsAtOnce reads under way, for maxStateReads readers. Of all shards' reads, stateBuildsAtOnce run code.
	stateReadsAtOnce, maxStateReads, stateBuildsAtOnce = 4, 1024, 8
	// A build that lasts for watchEvery leaves its places to others, and outlasts its readers, unless maxSlowBuilds do so.
	maxSlowBuilds = 16
	// Such a build goes on, and its result is kept, for keepBuiltFor after the last reader.
	keepBuiltFor = time.Minute
	// Kept results weigh up to builtBytes, and each at least leastBuiltBytes.
	builtBytes, leastBuiltBytes = 64 << 20, 256 << 10
)

type stateReaders struct {
	builds, slowBuilds chan struct{}

	mu        sync.Mutex
	audiences map[asked]*audience
	keptBytes int
}

func newStateReaders() *stateReaders {
	return &stateReaders{builds: make(chan struct{}, stateBuildsAtOnce), slowBuilds: make(chan struct{}, maxSlowBuilds), audiences: map[asked]*audience{}}
}

// asked is what readers can share.
type asked struct {
	subject string
	replay  bool
	// beginsAt is the position of a beginning that is to be made.
	beginsAt uint64
}

// audience is one subject's readers. All who come during a read share the next, which sees what was saved before each came.
type audience struct {
	current, next *stateRead
	kept          built
	// idle ends a slow build, and drops what is kept. It is nil until there has been one.
	idle *time.Timer
}

func (a *audience) stir() {
	if a.idle != nil {
		a.idle.Reset(keepBuiltFor)
	}
}

// ReadState builds a copy of a subject's state from what its cluster has accepted. It leaves the subject in memory
// alone, since that runs ahead of what is saved. So any host that has the kind can answer; see journal/reading-state.md.
func (h *Loader) ReadState(ctx context.Context, req *tesselv1.GetStateRequest) (*tesselv1.SubjectState, error) {
	r, err := h.read(ctx, asked{subject: req.GetSubject(), replay: req.GetReplay()}, nil)
	if err != nil {
		return nil, err
	}
	return &tesselv1.SubjectState{Subject: r.id, Position: r.image.Position, Hash: r.image.Hash, Version: r.version, Data: r.data, Replay: r.finding}, nil
}

// read returns a read once it has ended. expire is nil unless a beginning is asked for.
func (h *Loader) read(ctx context.Context, what asked, expire *pb.Expire) (*stateRead, error) {
	id := what.subject
	parsed, _ := subject.Parse(id)
	t, k := h.shardOf(id), h.Kinds[parsed.Kind]
	if k == nil {
		return nil, refusal.New(refusal.NoHost, "%s does not have the kind %q", h.Self.Name, parsed.Kind)
	}
	defer t.stateReaders.Add(-1)
	if t.stateReaders.Add(1) > maxStateReads {
		return nil, h.tooManyReaders()
	}
	r := h.readers.join(t, what, expire, k, ctx.Value(suspectKey{}) != nil)
	if r == nil {
		return nil, h.stillBuilding(id)
	}
	defer h.readers.leave(r)
	select {
	case <-r.done:
	case <-ctx.Done():
		if r.slow.Load() {
			return nil, h.stillBuilding(id)
		} else if len(h.readers.builds) == stateBuildsAtOnce {
			return nil, h.tooManyReaders()
		}
		return nil, ctx.Err()
	}
	return r, r.err
}

func (h *Loader) tooManyReaders() error {
	return refusal.New(refusal.Overloaded, "%s has too many readers of states", h.Self.Name)
}

func (h *Loader) stillBuilding(id string) error {
	return refusal.New(refusal.Unavailable, "%s is still building the state of %s, and goes on with that; ask again", h.Self.Name, id)
}

// join returns nil while the subject has a build that has outlasted its readers.
func (s *stateReaders) join(t *Shard, id asked, expire *pb.Expire, k *kinds.Kind, suspected bool) *stateRead {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.audiences[id]
	if a == nil {
		a = new(audience)
		s.audiences[id] = a
	}
	a.stir()
	if a.current != nil && a.current.slow.Load() && a.current.readers == 0 {
		return nil
	}
	r := a.next
	if r == nil {
		r = &stateRead{shard: t, id: id.subject, asked: id, expire: expire, kind: k, audience: a, done: make(chan struct{})}
		a.next = r
	}
	r.readers, r.suspected = r.readers+1, r.suspected || suspected
	if a.current == nil {
		s.advance(id, a)
	}
	return r
}

func (s *stateReaders) leave(r *stateRead) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.audience.stir()
	switch r.readers--; {
	case r.readers > 0:
	case r.audience.next == r:
		r.audience.next = nil
	case !r.slow.Load():
		r.cancel()
	}
}

// advance begins an audience's next read, if it has one.
func (s *stateReaders) advance(id asked, a *audience) {
	r := a.next
	if a.current, a.next = r, nil; r == nil {
		if a.kept.view == nil {
			delete(s.audiences, id)
		}
		return
	}
	ctx, cancel := context.WithCancel(r.shard.Ctx)
	r.cancel, r.earlier = cancel, s.swapKept(a, built{})
	go func() {
		defer cancel()
		r.err = r.run(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		if close(r.done); a.idle != nil && r.built.view != nil && s.keptBytes+r.built.weight() <= builtBytes {
			s.swapKept(a, r.built)
		}
		r.built, r.earlier = built{}, built{}
		s.advance(id, a)
	}()
}

func (s *stateReaders) swapKept(a *audience, next built) (last built) {
	last, a.kept = a.kept, next
	s.keptBytes += next.weight() - last.weight()
	return last
}

// outlast has a slow build go on without its readers.
func (s *stateReaders) outlast(r *stateRead) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, a := r.asked, r.audience
	if r.slow.Store(true); a.idle != nil {
		return
	}
	a.idle = time.AfterFunc(keepBuiltFor, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if a.next != nil || a.current != nil && a.current.readers > 0 {
			return // Each sets it again as it leaves.
		}
		s.swapKept(a, built{})
		if a.idle = nil; a.current != nil {
			a.current.cancel()
		} else if s.audiences[id] == a {
			delete(s.audiences, id)
		}
	})
}

// takePlace waits for one of a bounded number. leave may be called more than once.
func takePlace(ctx context.Context, places chan struct{}) (leave func(), _ error) {
	select {
	case places <- struct{}{}:
		return sync.OnceFunc(func() { <-places }), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inPlace runs a build within the host's bounds. If that is slow, it calls makeWay.
func (s *stateReaders) inPlace(ctx context.Context, r *stateRead, makeWay func()) error {
	leave, err := takePlace(ctx, s.builds)
	if err != nil {
		return err
	}
	defer leave()
	building, end := context.WithCancel(context.Background())
	defer end()
	slow := time.AfterFunc(crashguard.WatchEvery, func() {
		if leaveSlow, err := takePlace(building, s.slowBuilds); err == nil {
			context.AfterFunc(building, leaveSlow)
			s.outlast(r)
			leave()
			makeWay()
		}
	})
	defer slow.Stop()
	return r.build(ctx)
}

type suspectKey struct{}

// Suspect marks a read's context: an earlier host was lost as it did the same read.
func Suspect(ctx context.Context) context.Context { return context.WithValue(ctx, suspectKey{}, true) }

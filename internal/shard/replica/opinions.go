package replica

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// A leader with a faulty memory is found only by the next comparison. Two of its answers cannot wait for that, since callers act on them for
// good: that a key is granted (grants.go), and that nothing was found (absence.go). So another replica confirms each, from its own state.

const (
	// askAgainEvery makes up for a question or an opinion that was lost.
	askAgainEvery = 200 * time.Millisecond
	// opinionTime bounds a replica's work on a question, whose asker is gone by then.
	opinionTime = 2 * time.Second
	// A server works on opinionsAtOnce questions, and cannot tell for any more.
	opinionsAtOnce = 16384
)

// questions are those that a leader has open.
type questions struct {
	// open holds an asker for each id.
	open sync.Map
	// settler is the voter that agreed first when all were last asked about grants, or 0.
	settler atomic.Uint64
}

// asker takes the opinions on one question, and does not wait.
type asker interface{ hear(opinion) }

type opinions chan opinion

func (given opinions) hear(o opinion) {
	select {
	case given <- o:
	default: // It will ask again.
	}
}

type opinion struct {
	*pb.Opinion
	of multiraft.NodeID
}

// needsSecondOpinions is false until every replica can give one.
func (r *Replica) needsSecondOpinions() bool { return r.state.Rules() >= version.GivesOpinions }

func (r *Replica) otherVoters() []multiraft.NodeID {
	return slices.DeleteFunc(slices.Clone(r.group.Status().Voters), func(id multiraft.NodeID) bool { return id == r.Self })
}

// opinionsOn yields each other voter's opinion, until all that are heard have given one, or ctx ends.
// A sole survivor agrees with itself, or it could never be repaired.
func (r *Replica) opinionsOn(ctx context.Context, q *pb.Question) iter.Seq[opinion] {
	return func(yield func(opinion) bool) {
		awaited := r.otherVoters()
		if len(awaited) == 0 {
			yield(opinion{Opinion: &pb.Opinion{Stance: pb.Opinion_AGREES, Misses: new(uint32(math.MaxInt32))}})
			return
		}
		q.Id, q.Shard = rand.Uint64(), r.shard
		frame, given := pb.Encode(q), make(opinions, 2*len(awaited))
		r.questions.open.Store(q.Id, given)
		defer r.questions.open.Delete(q.Id)
		ask := func() {
			r.group.Hurry(q.Index)
			awaited = slices.DeleteFunc(awaited, func(id multiraft.NodeID) bool { return !r.Question(id, frame) })
		}
		again := time.NewTicker(askAgainEvery)
		defer again.Stop()
		for ask(); len(awaited) > 0; {
			select {
			case <-ctx.Done():
				return
			case <-again.C:
				ask()
			case o := <-given:
				if i := slices.Index(awaited, o.of); i >= 0 {
					if awaited = slices.Delete(awaited, i, i+1); !yield(o) {
						return
					}
				}
			}
		}
	}
}

// HearOpinion takes a frame that another server's HearQuestion gave.
func (s *Set) HearOpinion(from multiraft.NodeID, frame []byte) {
	given := new(pb.Opinion)
	if given.UnmarshalVT(frame) != nil {
		return
	}
	if r := s.Get(given.Shard); r != nil {
		if open, waits := r.questions.open.Load(given.Id); waits {
			open.(asker).hear(opinion{given, from})
		}
	}
}

// HearQuestion takes a frame from Config.Question. It does not wait.
func (s *Set) HearQuestion(frame []byte, reply func(frame []byte)) {
	q := new(pb.Question)
	if q.UnmarshalVT(frame) != nil {
		return
	}
	give := func(o *pb.Opinion) {
		o.Id, o.Shard = q.Id, q.Shard
		reply(pb.Encode(o))
	}
	r := s.Get(q.Shard)
	if r == nil || r.Outvoted(q.Shard) {
		give(new(pb.Opinion))
		return
	}
	if g := q.GetGrants(); g != nil && len(g.Lone) == 0 {
		r.opineFromMemory(parkedQuestion{q, give})
		return
	}
	select {
	case s.opinions <- struct{}{}:
	default:
		give(new(pb.Opinion))
		return
	}
	if started := r.tasks.Go(func(ctx context.Context) {
		defer func() { <-s.opinions }()
		give(r.opine(ctx, q))
	}); !started {
		<-s.opinions
	}
}

func (r *Replica) opine(ctx context.Context, q *pb.Question) *pb.Opinion {
	ctx, cancel := context.WithTimeout(ctx, opinionTime)
	defer cancel()
	switch {
	case !r.awaitApplied(ctx, q.Index):
		return new(pb.Opinion)
	case q.GetGrants() != nil:
		return &pb.Opinion{Stance: r.stanceOnGrants(ctx, q.Index, q.GetGrants())}
	case q.GetAbsence() != nil:
		return r.opineOnAbsence(ctx, q.GetAbsence())
	}
	return new(pb.Opinion)
}

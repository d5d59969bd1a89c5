// Package standby keeps warm the states of subjects that run elsewhere, so that a takeover need not read them.
package standby

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Replicas is a server's own copies of shards, which its standbys follow.
type Replicas interface {
	// Peek answers from what a copy has applied, leader or not. It returns nil if there is no copy.
	Peek(shard uint32, q *pb.Query) *pb.Answer
	crashguard.FollowingMarks
}

// Awake is a shard's subjects that are in memory.
type Awake interface {
	// Surrender takes the state of one that has gone on elsewhere from a hash. It returns nil if there is none.
	Surrender(id string, from []byte) (*decide.View, decide.Tail)
}

// Set is all of a host's standbys. It is safe for concurrent use.
type Set struct {
	*base.Env
	guard  *crashguard.Guard
	shards []*Shard
	kinds  map[string]*followedKind
	// overfull reports whether more requests wait on the host than do short of its peak.
	overfull func() bool
	// follower is nil until Start.
	follower *follower
	// bytes is the weight of all.
	bytes atomic.Int64
	// stashedAt is the Unix time at which states were last written down, or 0 if none are.
	stashedAt atomic.Int64
	// shedTurn picks the shard that sheds the next standby.
	shedTurn atomic.Uint64
}

// followedKind is a kind, with its shares of the memory and of the follower's time.
type followedKind struct {
	*kinds.Kind
	standing  standing
	allowance allowance
}

// Shard has one shard's standbys.
type Shard struct {
	*base.Shard
	set   *Set
	guard *crashguard.Shard
	awake Awake
	stash stash

	mu     sync.Mutex
	all    hashmap.Map[*Standby]
	byKind map[*followedKind][]*Standby
	// unweighed has those that have changed since they were measured.
	unweighed []*Standby
	sweeps    int
}

// New returns a set with no shards.
func New(host *base.Env, guard *crashguard.Guard, overfull func() bool) *Set {
	set := &Set{Env: host, guard: guard, overfull: overfull, kinds: map[string]*followedKind{}}
	for name, k := range host.Kinds {
		set.kinds[name] = &followedKind{Kind: k}
	}
	return set
}

// Add adds the next shard, before Start.
func (set *Set) Add(guard *crashguard.Shard, awake Awake) *Shard {
	s := &Shard{Shard: guard.Shard, set: set, guard: guard, awake: awake}
	set.shards = append(set.shards, s)
	return s
}

// Start begins to follow the steps of other hosts. files may be nil.
func (set *Set) Start(replicas Replicas, files *warmfile.Folder) {
	set.follower = &follower{
		set: set, replicas: replicas, mark: set.guard.Standbys, due: syncx.NewBell(), waiting: make([][]followed, len(set.shards)),
		following: followTimeBurst,
	}
	set.Goroutines.Go(func() { set.follower.run(set.Ctx, files) })
}

// Len is the number of standbys.
func (set *Set) Len() (count int64) {
	for _, k := range set.kinds {
		count += k.standing.count.Load()
	}
	return count
}

// kindOf returns nil unless this host runs the subject's kind.
func (set *Set) kindOf(id string) *followedKind {
	parsed, _ := subject.Parse(id)
	return set.kinds[parsed.Kind]
}

func (set *Set) stepsSaved() (steps uint64) {
	for _, t := range set.shards {
		steps += t.StepsSaved.Load()
	}
	return steps
}

// Keep takes the state of a subject whose run has ended, since the subject may well come back. The view may be nil, and must not be used again.
func (t *Shard) Keep(k *kinds.Kind, id string, view *decide.View, tail decide.Tail) {
	if t.Policy.Provisional || view == nil || !view.Whole() {
		return
	}
	if s := t.add(t.set.kinds[k.Name()], id); s != nil {
		s.View, s.Tail, s.steppedAt = view.Standby(), tail, time.Duration(t.SweptAt.Load())
		t.Release(s)
	}
}

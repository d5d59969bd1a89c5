// Package replica runs a server's copies of shards. It joins each shard's Raft
// group to its store, and does a leader's duties: batching commands, keeping
// the shard's clock, fencing silent runs, waking subjects and carrying outbox items.
package replica

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/liveness"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// SiteClock tells the site's time.
type SiteClock interface {
	env.Clock
	// Reached is a time that it has surely come to.
	Reached() time.Time
}

// Config is what a server's replicas share.
type Config struct {
	Self   multiraft.NodeID
	Engine *multiraft.Engine
	Store  *store.Store
	Roster *membership.Roster
	Fleet  *liveness.Fleet
	// Clock tells the site's time, once ClockChecked has closed.
	Clock        SiteClock
	ClockChecked <-chan struct{}
	Log          *slog.Logger
	// AskClock sends a frame to another server's HearClock, or reports false if that server is silent.
	AskClock func(to multiraft.NodeID, frame []byte) bool
	// Question sends one to another server's HearQuestion, or reports false if that server is silent.
	Question func(to multiraft.NodeID, frame []byte) bool
	// Map returns the newest site map.
	Map func() *pb.SiteMap
	// Wake finds a host for a subject that has work pending. It must not block.
	Wake func(subject string)
	// HeldBack says that this server's host can call a destination for no more subjects now. It must be quick, and may be nil.
	HeldBack func(kind, action, destination string) bool
	// Remind tells a subject's holder that it has unsettled commitments. It must not block.
	Remind func(subject string, holder *tesselv1.Host)
	// Dismiss has a subject's last holder find out that it has retired. It must not block.
	Dismiss func(subject string, holder *tesselv1.Host)
	// Enrolment and RunEnded are those of this server's host. They must not block, and may be nil.
	Enrolment func(shard uint32, live []*pb.Run) (*pb.Command, func(*pb.Result))
	RunEnded  func(shard uint32, run uint64)
	// Follow takes the commands that a replica has applied, while others may hold its subjects. It must not block, and may be nil.
	Follow func(shard uint32, commands [][]byte, results []*pb.Result, hashes []chain.Hash)
	// Grant offers a key's grant to this server's host; see host.Host.Grant. It may be nil.
	Grant func(subject, commitment string, first bool, done func(recorded, used bool)) bool
	// Digested takes the replica's digest of a slice, with the lap of the comparison.
	Digested func(digest *pb.Digest, slice *pb.Slice, lap uint64)
	// Outvoted says that the other two have found this replica of a shard to differ. It must be quick.
	Outvoted func(shard uint32) bool
	// Dispute returns the one that this replica of a shard is in, or nil. It must be quick.
	Dispute func(shard uint32) *pb.Dispute
	// Importing comes before each copy that a replica takes, and may refuse it. It may be nil.
	Importing func(shard uint32, index uint64) error
	// Imported follows each copy that a replica takes, before its leader hears of it. It may be nil.
	Imported func()
	// Paused says that a shard has no room for more. Whoever ends a pause notifies the shard's Raft group.
	Paused func(shard uint32) bool
	Outside
	// Reachable says why a queue's outbox items cannot be sent now, or returns nil. It must be quick.
	Reachable func(shard.Queue) *tesselv1.Refusal
	// EraOf returns the era of another site, or 0 if that is not known. It must be quick.
	EraOf func(site string) uint64
	// ForcingsOf returns those of each shard of a site, which may be this one. It keeps what is known of a shard
	// that has no leader, and returns nil if none was ever forced. It must be quick, and may be nil.
	ForcingsOf func(site string, known []uint64) []uint64
	// Site names this one.
	Site string
	// Deliver takes outbox items to their destination's shard. done gets nil if they should be sent again later.
	Deliver func(outboxItems *pb.OutboxItems, done func(*pb.Result))
	// TellSenders takes refusals to the shards of their messages' senders, and returns those to try again. It may be nil.
	TellSenders func(context.Context, []*tesselv1.RefusedMessage) (later map[*tesselv1.RefusedMessage]bool)
	// Submit takes a command to a shard of this site, and tries until it has a result. No step's result waits for that.
	Submit func(shard uint32, command *pb.Command, done func(*pb.Result))
	// Ask puts a query to the shard of its subject, which is of this site.
	Ask func(context.Context, *pb.Query) (*pb.Answer, error)
	// AskShard puts one to any shard of this site.
	AskShard func(context.Context, uint32, *pb.Query) (*pb.Answer, error)
}

// Set is a server's replicas. A worker's is empty.
type Set struct {
	replicas   []atomic.Pointer[Replica]
	feedReads  chan struct{}
	looks      chan struct{}
	opinions   chan struct{}
	readers    *readers
	claims     claimBatches
	sweepTurns turns
	vetTurns   turns
	listTurns  turns
	saves      saves
	unreadKeys unreadKeys
	mail       mailCounts
	otherSites []string
	hurry      *rate.Limiter
	rechecks   *rate.Limiter
}

// NewSet returns an empty set for a site with this many shards, whose config names these other sites.
func NewSet(shards int, otherSites []string) *Set {
	return &Set{
		replicas: make([]atomic.Pointer[Replica], shards), readers: newReaders(), claims: make(claimBatches, shards), otherSites: otherSites,
		feedReads: make(chan struct{}, feedReadsAtOnce), looks: make(chan struct{}, looksAtOnce), opinions: make(chan struct{}, opinionsAtOnce),
		hurry: rate.NewLimiter(rate.Every(hurriedEvery), 1), sweepTurns: make(turns, 1), vetTurns: make(turns, 2),
		listTurns: make(turns, usedKeysAtOnce), rechecks: rate.NewLimiter(recheckRate, 1+recheckPage/listedPerClaim),
	}
}

// Add starts replicas together. founders has each shard's first voters, the preferred leader first.
func (s *Set) Add(cfg *Config, founders map[uint32][]multiraft.NodeID) error {
	var replicas []*Replica
	var additions []multiraft.Addition
	for _, shard := range slices.Sorted(maps.Keys(founders)) {
		state, err := cfg.Store.Shard(shard)
		if err != nil {
			return err
		}
		r := newReplica(cfg, shard, state)
		r.saves, r.unreadKeys, r.readers, r.otherSites = &s.saves, &s.unreadKeys, s.readers, s.otherSites
		r.mail = &s.mail
		r.comparison.hurry, r.claims, r.sweepTurns, r.vetTurns = s.hurry, s.claims, s.sweepTurns, s.vetTurns
		r.listTurns, r.rechecks = s.listTurns, s.rechecks
		replicas = append(replicas, r)
		additions = append(additions, multiraft.Addition{ID: multiraft.GroupID(shard), Founders: founders[shard], Machine: machine{r}})
	}
	groups, err := cfg.Engine.AddAll(additions)
	for i, group := range groups {
		r := replicas[i]
		r.group = group
		s.replicas[r.shard].Store(r)
		r.tasks.Go(r.run)
	}
	return err
}

// Stop takes a shard's replica out of the set, if it is there.
func (s *Set) Stop(shard uint32) {
	if r := s.replicas[shard].Swap(nil); r != nil {
		r.tasks.Stop()
	}
}

// Close stops every replica.
func (s *Set) Close() {
	for shard := range s.replicas {
		s.Stop(uint32(shard))
	}
}

// Get returns nil if this server has no replica of the shard.
func (s *Set) Get(shard uint32) *Replica {
	if int(shard) >= len(s.replicas) {
		return nil
	}
	return s.replicas[shard].Load()
}

// Propose logs a batch of encoded commands together, or reports false if this server does not
// lead the shard or is too far behind. done gets no results if the outcome is unknown.
func (s *Set) Propose(shard uint32, commands [][]byte, done func([]*pb.Result)) bool {
	r := s.Get(shard)
	return r != nil && r.enqueue(commands, done)
}

// Query returns nil if this server does not lead the shard.
func (s *Set) Query(ctx context.Context, shard uint32, q *pb.Query) *pb.Answer {
	switch r := s.Get(shard); {
	case r == nil:
		return nil
	case q.GetFeed() != nil:
		return r.feed(ctx, q, s.feedReads)
	case q.GetSettlements() != nil:
		return r.watchSettlements(ctx, q, s.looks)
	case q.GetWantsValidity():
		return r.withValidity(ctx, q)
	default:
		return r.query(ctx, q)
	}
}

// Peek answers from what a replica has applied, whether or not it leads. It returns nil if this server has none.
func (s *Set) Peek(shard uint32, q *pb.Query) *pb.Answer {
	if r := s.Get(shard); r != nil {
		return r.state.Peek(q)
	}
	return nil
}

// Authority says who may write a subject's journal, as far as this server has
// applied. It waits for a fence of the holder that is on its way, and returns nil if this server does not lead the shard.
func (s *Set) Authority(shard uint32, subject string) (*pb.Authority, error) {
	r, t := s.led(shard)
	if t == nil {
		return nil, nil
	}
	fences := t.fences.Load()
	authority, err := r.state.Authority(subject)
	if fences.await(authority.GetHolder().GetId()) {
		return r.state.Authority(subject)
	}
	return authority, err
}

// CachedAuthority is Authority, but also returns nil if the answer is not in memory, or may be about to change.
func (s *Set) CachedAuthority(shard uint32, subject string) *pb.Authority {
	if r, t := s.led(shard); t != nil && t.fences.Load() == nil {
		return r.state.CachedAuthority(subject)
	}
	return nil
}

// led returns a nil tenure unless this server leads the shard.
func (s *Set) led(shard uint32) (*Replica, *tenure) {
	if r := s.Get(shard); r != nil {
		return r, r.tenure.Load()
	}
	return nil, nil
}

package host_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

const lease = 800 * time.Millisecond

type clock struct{ start time.Time }

func (clock) Now() time.Time          { return time.Now() }
func (c clock) Uptime() time.Duration { return time.Since(c.start) }

// site is one real shard, with what its leader does for hosts.
type site struct {
	t     testing.TB
	ctx   context.Context
	clock clock
	shard *store.Shard
	crane *crane
	boots atomic.Uint64
	// chosen is the host that the leader wakes, if any.
	chosen atomic.Pointer[node]
	// stuck stops the delivery of outbox items.
	stuck atomic.Bool

	goroutines sync.WaitGroup
	mu         sync.Mutex
	index      uint64
	nodes      []*node
	// following has the hosts that hear of each batch.
	following []*node
}

func run(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, openSite(t)) })
}

func openSite(t testing.TB) *site {
	db, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "data", Site: "s", Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	s := &site{t: t, ctx: ctx, clock: clock{time.Now()}, crane: newCrane()}
	t.Cleanup(func() {
		for _, n := range s.nodes {
			n.Close()
		}
		cancel()
		s.goroutines.Wait()
		assert.NoError(t, db.Close())
	})
	s.shard, err = db.Shard(0)
	require.NoError(t, err)
	s.goroutines.Go(s.lead)
	return s
}

func (s *site) apply(commands ...*pb.Command) []*pb.Result {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := &pb.Batch{Format: shard.BatchFormat, ClockMs: uint64(s.clock.Uptime().Milliseconds()), WallUnixMs: time.Now().UnixMilli()}
	for _, c := range commands {
		encoded, err := c.MarshalVT()
		assert.NoError(s.t, err)
		batch.Commands = append(batch.Commands, encoded)
	}
	s.index++
	applied, err := s.shard.Apply([]*pb.Batch{batch}, store.Mark{Index: s.index, Term: 1})
	assert.NoError(s.t, err)
	for _, n := range s.following {
		n.Follow(0, batch.Commands, applied.Results[0], applied.Hashes[0])
	}
	s.wake(applied.Stirred)
	if applied.RunEnded {
		s.sweep()
	}
	return applied.Results[0]
}

func (s *site) wake(subjects []string) {
	if n := s.chosen.Load(); n != nil {
		for _, id := range subjects {
			n.Wake(id)
		}
	}
}

func (s *site) sweep() {
	pending, err := s.shard.Sweep("", 1000, true)
	assert.NoError(s.t, err)
	n := s.chosen.Load()
	for _, p := range pending {
		switch {
		case n == nil:
		case p.Holder == nil || p.HasInbox:
			n.Wake(p.Subject)
		default:
			n.Remind(p.Subject)
		}
	}
}

// lead fires timers, delivers outbox items and repeats wakes.
func (s *site) lead() {
	for tick := 1; sleep(s.ctx, 100*time.Millisecond); tick++ {
		if due, ok := s.shard.NextDue(); ok && due <= time.Now().UnixMilli() || s.shard.NextTask() <= uint64(s.clock.Uptime().Milliseconds()) {
			s.apply()
		}
		if !s.stuck.Load() {
			queues, err := s.shard.Outgoing(nil, 100)
			assert.NoError(s.t, err)
			for _, outboxItems := range queues {
				if delivered := shard.DeliverHere(outboxItems, func(c *pb.Command) *pb.Result { return s.apply(c)[0] }, s.shard.Query); delivered != nil {
					s.apply(&pb.Command{Command: &pb.Command_Delivered{Delivered: delivered}})
				}
			}
		}
		if tick%10 == 0 {
			s.sweep()
		}
	}
}

func sleep(ctx context.Context, span time.Duration) bool {
	if span == 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(span):
		return true
	}
}

// pass lets fake time go by, and everything come to rest.
func pass(span time.Duration) {
	time.Sleep(span)
	synctest.Wait()
}

func (s *site) accept(c *pb.Command) {
	s.t.Helper()
	result := s.apply(c)[0]
	require.Equal(s.t, pb.Verdict_ACCEPTED, result.Verdict, result.Refusal)
}

func (s *site) fence(n *node, stopped bool) {
	s.accept(&pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: n.Runs()[0], Reason: "silent", Stopped: stopped}}})
}

func (s *site) takeOver(id string) {
	s.accept(&pb.Command{Command: &pb.Command_Takeover{Takeover: &pb.Takeover{Subject: id, Epoch: s.describe(id).GetEpoch(), Reason: "moved"}}})
}

// post puts an item in the inbox of box.
func (s *site) post(item *tesselv1.InboxItem) {
	s.t.Helper()
	s.accept(&pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: box, Item: item}}})
}

func (s *site) describe(id string) *tesselv1.Description {
	return s.shard.Query(&pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: id}}}).GetDescription()
}

func (s *site) commitment(id, commitment string) *tesselv1.Commitment {
	ask := &tesselv1.GetCommitmentRequest{Subject: id, Id: commitment}
	return s.shard.Query(&pb.Query{Query: &pb.Query_Commitment{Commitment: ask}}).GetCommitment()
}

func (s *site) journal(id string) (entries []*tesselv1.Entry) {
	for {
		ask := &tesselv1.ReadJournalRequest{Subject: id, After: uint64(len(entries))}
		page := s.shard.Query(&pb.Query{Query: &pb.Query_Journal{Journal: ask}}).GetJournal().GetEntries()
		if len(page) == 0 {
			return entries
		}
		for _, entry := range page {
			entries = append(entries, entry.Entry)
		}
	}
}

// notes returns the text of a subject's events.
func (s *site) notes(id string) (notes []string) {
	for _, entry := range s.journal(id) {
		for _, event := range entry.Events {
			notes = append(notes, string(event.Data))
		}
	}
	return notes
}

// valve holds back whatever passes it while it is shut.
type valve struct{ opened atomic.Pointer[chan struct{}] }

func (v *valve) shut() { v.opened.CompareAndSwap(nil, new(make(chan struct{}))) }

func (v *valve) open() {
	if opened := v.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (v *valve) pass(ctx context.Context) bool {
	if opened := v.opened.Load(); opened != nil {
		select {
		case <-*opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// node is a host with its link to the site, which can delay, repeat and hold.
type node struct {
	*host.Host
	site                       *site
	commands, answers, queries valve
	delay                      atomic.Int64
	repeat                     atomic.Bool
	// refuse and rewrite stand between the host and the shard, if they are set.
	refuse  atomic.Pointer[func(*pb.Command) *pb.Result]
	rewrite atomic.Pointer[func(*pb.Query, *pb.Answer) *pb.Answer]

	lookups, querying atomic.Int64
	submitted         chan submission
	answered          chan func()
}

type submission struct {
	command *pb.Command
	done    func(*pb.Result)
}

// start adds a host, which becomes the chosen one.
func (s *site) start(name string, options ...func(*host.Config)) *node {
	n := &node{site: s, submitted: make(chan submission, 1<<15), answered: make(chan func(), 1<<15)}
	config := host.Config{
		Self:   &tesselv1.Host{Name: name, Class: tesselv1.HostClass_SERVER, Boot: s.boots.Add(1), LeaseMs: uint32(lease.Milliseconds())},
		Shards: 1, Cluster: n, Clock: s.clock,
		Kinds: []kind.Hosted{{Kind: scripted{}, Performers: map[string]kind.Performer{"lift": s.crane}, Systems: map[string]kind.System{"lift": {Name: "cranes", Window: 24 * time.Hour}}}},
	}
	for _, option := range options {
		option(&config)
	}
	n.Host = host.New(config)
	s.nodes = append(s.nodes, n)
	s.chosen.Store(n)
	s.goroutines.Go(n.carry)
	s.goroutines.Go(n.answer)
	return n
}

func (n *node) Propose(_ uint32, commands [][]byte, done func([]*pb.Result)) {
	pb.SubmitEach(commands, done, func(c *pb.Command, done func(*pb.Result)) { n.submitted <- submission{c, done} })
}

func (n *node) carry() {
	ctx := n.site.ctx
	for {
		var batch []submission
		select {
		case first := <-n.submitted:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		if !sleep(ctx, time.Duration(n.delay.Load())) || !n.commands.pass(ctx) {
			return
		}
		for len(n.submitted) > 0 {
			batch = append(batch, <-n.submitted)
		}
		n.apply(batch)
	}
}

func (n *node) apply(batch []submission) {
	var commands []*pb.Command
	var dones []func(*pb.Result)
	for _, s := range batch {
		if refuse := n.refuse.Load(); refuse != nil {
			if result := (*refuse)(s.command); result != nil {
				n.answered <- func() { s.done(result) }
				continue
			}
		}
		commands, dones = append(commands, s.command), append(dones, s.done)
	}
	results := n.site.apply(commands...)
	if n.repeat.Load() {
		results = n.site.apply(commands...)
	}
	for i, done := range dones {
		n.answered <- func() { done(results[i]) }
	}
}

func (n *node) answer() {
	for ctx := n.site.ctx; ; {
		select {
		case deliver := <-n.answered:
			if n.answers.pass(ctx) {
				deliver()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) Query(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
	if q.GetOutcome() != nil {
		n.lookups.Add(1)
	}
	n.querying.Add(1)
	defer n.querying.Add(-1)
	answer := n.site.shard.Query(q)
	if !sleep(ctx, time.Duration(n.delay.Load())) || !n.queries.pass(ctx) {
		return nil, ctx.Err()
	}
	if rewrite := n.rewrite.Load(); rewrite != nil {
		answer = (*rewrite)(q, answer)
	}
	if refused := answer.GetRefusal(); refused != nil {
		return nil, refused
	}
	return answer, nil
}

func (n *node) setRefuse(refuse func(*pb.Command) *pb.Result)             { n.refuse.Store(&refuse) }
func (n *node) setRewrite(rewrite func(*pb.Query, *pb.Answer) *pb.Answer) { n.rewrite.Store(&rewrite) }

type pending chan *tesselv1.Receipt

func (n *node) begin(req *tesselv1.SendRequest) pending {
	p := make(pending, 1)
	n.Handle(req, func(receipt *tesselv1.Receipt) {
		assert.Empty(n.site.t, p, "a request was answered twice")
		p <- receipt
	})
	return p
}

func (p pending) wait(t testing.TB) *tesselv1.Receipt {
	t.Helper()
	select {
	case receipt := <-p:
		return receipt
	case <-time.After(time.Minute):
		require.FailNow(t, "a request was not answered")
		return nil
	}
}

func (n *node) send(req *tesselv1.SendRequest) *tesselv1.Receipt {
	n.site.t.Helper()
	return n.begin(req).wait(n.site.t)
}

// save runs a script, which must be saved.
func (n *node) save(id string, s script) *tesselv1.Receipt {
	n.site.t.Helper()
	receipt := n.send(s.to(id))
	require.Equal(n.site.t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
	return receipt
}

// owe opens a commitment of box to lift, and returns its id.
func (n *node) owe() string {
	n.site.t.Helper()
	return n.save(box, lift).Commitments[0]
}

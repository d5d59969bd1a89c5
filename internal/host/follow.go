package host

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// followEvery lets commands gather, since a wake-up costs as much as following dozens.
	followEvery = 10 * time.Millisecond
	// Past followRate commands a second, after a burst of followBurst, the cores are better spent on callers, and none is followed.
	followRate, followBurst = 100_000, 300_000
	// Nor is any followed for followPause, once that has taken over a third of a core for a while: a kind's events may be costly to decode.
	followShare, followTimeBurst, followPause = 3, time.Second, 10 * time.Second
	// A command is charged longestFollow at most, so that a freeze does not count.
	longestFollow = 500 * time.Microsecond
	// maxFollowBytes bounds the commands that wait.
	maxFollowBytes = 64 << 20
	// Loads for standbys take one part in warmingShare of the time of one core, and save up to warmingBurst of it.
	warmingShare, warmingBurst = 8, 5 * time.Millisecond
	// A host that runs no steps, as one that has just returned, has no callers to spare. It loads for idleWarming in each pass.
	idleWarming = 40 * time.Millisecond
	// fatalFollows is how many processes in a row must end while they follow, before one waits for followRest first.
	fatalFollows, followRest = 2, time.Hour
)

// Replicas is a server's own copies of shards, which its standbys follow.
type Replicas interface {
	// Peek answers from what a copy has applied, leader or not. It returns nil if there is no copy.
	Peek(shard uint32, q *pb.Query) *pb.Answer
	// MarkFollowing leaves a number that outlasts the process, and FollowingMark is what the last process left.
	MarkFollowing(mark byte)
	FollowingMark() byte
}

// follower keeps a host's standbys up to date, on one goroutine.
type follower struct {
	host     *Host
	replicas Replicas
	due      syncx.Bell

	mu                      sync.Mutex
	batches                 []appliedBatch
	bytes                   int
	credit                  float64
	creditedAt, pausedUntil time.Time

	// mark is what a death in the kinds' code leaves for the next process, and inKinds counts the goroutines in that code.
	mark, inKinds atomic.Int32

	// The rest belongs to the goroutine.
	command pb.Command
	asStep  pb.Command_Step
	step    pb.Step
	entry   tesselv1.Entry
	// warming is how long loads may take now, and following how long all else may.
	warming, following, warmedAt time.Duration
	// ownSteps is how many the host had saved at steppedAt.
	ownSteps  uint64
	steppedAt time.Duration
}

type appliedBatch struct {
	table    *table
	commands [][]byte
	results  []*pb.Result
}

// Follow tells the host of commands that a replica has applied. It keeps them, and never blocks.
func (h *Host) Follow(shard uint32, commands [][]byte, results []*pb.Result) {
	f := h.follower
	if f == nil || len(commands) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// What is turned down is charged too, so that a lasting excess stops all following.
	now := time.Now()
	f.credit = max(min(f.credit+followRate*now.Sub(f.creditedAt).Seconds(), followBurst)-float64(len(commands)), -followRate/10)
	if f.creditedAt = now; f.credit < 0 || f.bytes > maxFollowBytes || now.Before(f.pausedUntil) {
		return
	}
	for _, command := range commands {
		f.bytes += len(command)
	}
	f.batches = append(f.batches, appliedBatch{h.tables[shard], commands, results})
	f.due.Ring()
}

func (h *Host) startFollowing(replicas Replicas) {
	h.follower = &follower{host: h, replicas: replicas, due: syncx.NewBell(), credit: followBurst, following: followTimeBurst, creditedAt: time.Now()}
	h.goroutines.Go(func() { h.follower.run(h.ctx) })
}

// run marks the time that it spends in the kinds' code. That code may end the process, and no trial would say whose it was.
func (f *follower) run(ctx context.Context) {
	deaths := min(f.replicas.FollowingMark(), fatalFollows)
	if deaths == fatalFollows {
		f.host.log.Warn("earlier processes ended while they kept other hosts' subjects warm, so this one waits before it does", "wait", followRest)
		f.replicas.MarkFollowing(fatalFollows - 1)
		syncx.Sleep(ctx, followRest)
	}
	f.mark.Store(int32(deaths) + 1)
	for await(ctx, f.due); syncx.Sleep(ctx, followEvery); await(ctx, f.due) {
		f.mu.Lock()
		batches := f.batches
		f.batches, f.bytes = nil, 0
		f.mu.Unlock()
		f.countInKinds(1)
		// The kinds' code may end its goroutine.
		var pass sync.WaitGroup
		pass.Go(func() { f.pass(ctx, batches) })
		pass.Wait()
		f.countInKinds(-1)
		if f.following < 0 {
			f.pause()
		}
	}
}

// countInKinds keeps the mark set while any goroutine runs a kind's code on a standby. A follower that rests leaves it alone, and f may be nil.
func (f *follower) countInKinds(change int32) {
	if f == nil {
		return
	}
	// A write may wait for the disk, so no lock orders them. Whoever writes last finds that it is right.
	for inside := f.inKinds.Add(change) > 0; f.mark.Load() != 0; inside = !inside {
		var mark byte
		if inside {
			mark = byte(f.mark.Load())
		}
		if f.replicas.MarkFollowing(mark); inside == (f.inKinds.Load() > 0) {
			return
		}
	}
}

// markUntil keeps the mark set for code that was given up, which may have had a standby. f may be nil.
func (f *follower) markUntil(returned <-chan struct{}) {
	if f == nil {
		return
	}
	f.countInKinds(1)
	f.host.goroutines.Go(func() {
		await(f.host.ctx, returned)
		f.countInKinds(-1)
	})
}

// pause drops what comes for followPause.
func (f *follower) pause() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.batches, f.bytes, f.pausedUntil = nil, 0, time.Now().Add(followPause)
}

func (f *follower) pass(ctx context.Context, batches []appliedBatch) {
	now := f.host.clock.Uptime()
	f.following = min(f.following+(now-f.warmedAt)/followShare, followTimeBurst)
	f.warming, f.warmedAt = min(f.warming+(now-f.warmedAt)/warmingShare, warmingBurst), now
	if steps := f.host.stepsSaved(); steps != f.ownSteps {
		f.ownSteps, f.steppedAt = steps, now
	} else if now-f.steppedAt > time.Second {
		f.warming = idleWarming
	}
	warming, most := f.warming, time.Duration(0)
	defer func() { f.following -= min(f.host.clock.Uptime()-now-(warming-f.warming), most) }()
	for _, batch := range batches {
		most += time.Duration(len(batch.commands)) * longestFollow
		for i, command := range batch.commands {
			f.asStep.Step, f.command.Command, f.step = &f.step, &f.asStep, pb.Step{}
			if batch.results[i].Verdict != pb.Verdict_ACCEPTED || f.command.UnmarshalVTUnsafe(command) != nil {
				continue
			}
			if step := f.command.GetStep(); step != nil {
				f.followStep(batch.table, step, now)
			} else if save := f.command.GetSnapshot(); save != nil {
				batch.table.followSnapshot(save)
			}
		}
		if ctx.Err() != nil {
			return
		}
	}
	f.host.shedStandbys()
}

func (f *follower) followStep(t *table, step *pb.Step, now time.Duration) {
	h, id := f.host, hashmap.OfString(step.Subject)
	s, exists := t.standbys.claim(id)
	var hosted *hostedKind
	if s == nil {
		if hosted = h.kindOf(step.Subject); exists || hosted == nil || h.standbyRoom() < h.memory.Bytes/16 {
			return
		}
		if s = t.standbys.add(id); s == nil {
			return
		}
	}
	// It has no view while the kind's code runs, so it is dropped unless that returns well.
	defer t.standbys.release(id, s)
	view := s.view
	s.view = nil
	if pb.DecodeRecorded(&f.entry, step.Entry) != nil || f.entry.Run == t.run.Load() {
		return
	}
	if view == nil {
		t.adopt(step.Subject, step.PreviousHash, s)
		view, s.view = s.view, nil
	}
	if view == nil && f.entry.Position == 1 {
		view = newStandbyView(hosted, step.Subject, new(pb.Image))
	}
	switch s.steppedAt = now; {
	case view != nil && view.EndsAt(step.PreviousHash):
		if s.apply(t, step.Subject, view, &f.entry, chain.Next(chain.Hash(step.PreviousHash), step.Entry), len(step.Entry)) {
			s.view = view
		}
	case view != nil && view.Position() >= f.entry.Position, f.warming <= 0:
		s.view = view
	default:
		// The busier a subject is, the sooner one of its steps finds time to spare.
		began := h.clock.Uptime()
		s.view = f.warm(t, step.Subject, s, view)
		f.warming -= h.clock.Uptime() - began
	}
}

// warm loads a standby, or what its view lacks. It returns nil if that fails.
func (f *follower) warm(t *table, id string, s *standby, view *decide.View) *decide.View {
	ask := &pb.Load{Subject: id, EventsOnly: true}
	ask.After, ask.AfterHash = view.End()
	// A cold server spends much of its time in this read, and a kill that lands here is no kind's doing.
	f.countInKinds(-1)
	image := f.replicas.Peek(t.shard, &pb.Query{Query: &pb.Query_Load{Load: ask}}).GetImage()
	f.countInKinds(1)
	if image == nil {
		return view
	}
	if hosted := f.host.kindOf(id); kind.CannotRead(hosted.code, image.Forms) != "" {
		return nil
	} else if image.After == 0 {
		view, s.tail = newStandbyView(hosted, id, image), tailAfter(image.Snapshot)
	}
	for _, saved := range image.Tail {
		if view == nil || !s.apply(t, id, view, saved.Entry, chain.Hash(saved.Hash), saved.Entry.SizeVT()) {
			return nil
		}
	}
	return view
}

// newStandbyView returns nil if the image's snapshot does not restore.
func newStandbyView(hosted *hostedKind, id string, image *pb.Image) *decide.View {
	view, _ := decide.NewStandby(id, hosted.Kind, image.Snapshot, image.Forms) // The subject's next host will say what is wrong.
	return view
}

func (s *standby) apply(t *table, id string, view *decide.View, entry *tesselv1.Entry, hash chain.Hash, bytes int) bool {
	if view.Follow(entry, hash) != nil {
		return false
	}
	doubled := s.tail.add(entry, bytes)
	usable := t.measure(id, view, &s.tail, doubled)
	if s.tail.changed && !s.unweighed {
		s.unweighed = true
		t.standbys.weighLater(strings.Clone(id))
	}
	return usable
}

func (t *table) followSnapshot(save *pb.SaveSnapshot) {
	id := hashmap.OfString(save.Subject)
	s, _ := t.standbys.claim(id)
	if s != nil && s.view.Position() == save.Snapshot.GetPosition() {
		s.tail = tailAfter(save.Snapshot)
	}
	t.standbys.release(id, s)
}

// kindOf returns nil unless this host runs the subject's kind.
func (h *Host) kindOf(id string) *hostedKind {
	parsed, _ := subject.Parse(id)
	return h.kinds[parsed.Kind]
}

func (h *Host) stepsSaved() (steps uint64) {
	for _, t := range h.tables {
		steps += t.stepsSaved.Load()
	}
	return steps
}

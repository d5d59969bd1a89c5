package standby

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/inplace"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// followEvery lets commands gather, since a wake-up costs as much as following dozens.
	followEvery = 10 * time.Millisecond
	// maxFollowBytes bounds the commands that wait. At a start maxCatchUpBytes does, which holds the whole replay:
	// the standbys that are being restored meanwhile lack just its end.
	maxFollowBytes, maxCatchUpBytes = 64 << 20, 256 << 20
	// commandsAhead is how long before its turn a command is asked of memory. It has left the processor's cache while it waited.
	commandsAhead = 4
)

// followed is a command that was accepted, and its hash if it is a step.
type followed struct {
	command []byte
	hash    chain.Hash
}

// followedStep is room for one that is decoded in place.
type followedStep struct {
	*pb.Step
	entry *tesselv1.Entry
	hash  chain.Hash
	id    hashmap.Print
	// standby is nil if the subject had none when it was looked for.
	standby *Standby

	stepRoom  inplace.Step
	entryRoom inplace.Entry
}

// follower keeps a host's standbys up to date, on one goroutine.
type follower struct {
	set      *Set
	mark     *crashguard.StandbyMark
	replicas Replicas
	due      syncx.Bell

	mu sync.Mutex
	// waiting has the commands that were accepted, by shard.
	waiting        [][]followed
	bytes          int
	swamp          swamp
	catchesUpUntil time.Time

	// The rest belongs to the goroutine.
	steps [fetchedAtOnce]followedStep
	// now is the uptime at which the pass began, and following is how long all kinds' steps may take.
	now, following time.Duration
	// freeFor is how much of the pass no kind is charged for. The replay of a start is no sign of a costly one.
	freeFor time.Duration
	// The time from began until charged after it is accounted for.
	began   time.Time
	charged time.Duration
	// ownSteps is how many the host had saved at steppedAt.
	ownSteps  uint64
	steppedAt time.Duration
}

// Follow tells the host of commands that a replica has applied, with the hashes of the steps. It keeps the commands, and never blocks.
func (set *Set) Follow(shard uint32, commands [][]byte, results []*pb.Result, hashes []chain.Hash) {
	f := set.follower
	if f == nil || len(commands) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now, room := time.Now(), maxFollowBytes
	if now.Before(f.catchesUpUntil) {
		room = maxCatchUpBytes
	}
	if !f.swamp.admits(now, len(commands), set.overfull()) || f.bytes > room {
		return
	}
	for i, command := range commands {
		if results[i].Verdict == pb.Verdict_ACCEPTED {
			f.waiting[shard], f.bytes = append(f.waiting[shard], followed{command, hashes[i]}), f.bytes+len(command)
		}
	}
	f.due.Ring()
}

// run marks the time that it spends in the kinds' code. That code may end the process, and no probe would say whose it was.
func (f *follower) run(ctx context.Context, files *warmfile.Folder) {
	f.mark.Heed(ctx)
	if files != nil {
		f.recall(ctx, files)
		f.set.Goroutines.Go(func() { f.set.writeStashes(files) })
	}
	taken := make([][]followed, len(f.set.shards))
	for base.Await(ctx, f.due); syncx.Sleep(ctx, followEvery); base.Await(ctx, f.due) {
		f.mu.Lock()
		taken, f.waiting, f.bytes = f.waiting, taken, 0
		f.freeFor = time.Until(f.catchesUpUntil)
		f.mu.Unlock()
		f.mark.Do(func() { f.pass(ctx, taken) })
		for shard, commands := range taken {
			clear(commands)
			taken[shard] = commands[:0]
		}
	}
}

func (f *follower) pass(ctx context.Context, byShard [][]followed) {
	f.allow()
	f.began, f.charged = time.Now(), 0
	for shard, commands := range byShard {
		for len(commands) > 0 && ctx.Err() == nil && f.mark.TurnTo(uint32(shard), f.now) {
			commands = f.followSome(f.set.shards[shard], commands)
		}
	}
	f.set.Shed()
}

// lap returns the time since the last one.
func (f *follower) lap() time.Duration {
	before := f.charged
	f.charged = time.Since(f.began)
	return f.charged - before
}

// followSome follows as many of other runs' steps as are fetched together, or those up to another sort of command, and returns the commands that are left.
func (f *follower) followSome(t *Shard, commands []followed) []followed {
	steps, own := f.steps[:0], t.Run.Load()
	var other []byte
	for ; len(commands) > 0 && len(steps) < fetchedAtOnce && other == nil; commands = commands[1:] {
		if len(commands) > commandsAhead {
			prefetch.Bytes(commands[commandsAhead].command)
		}
		if shard.IsClaims(commands[0].command) {
			continue
		}
		next := &f.steps[len(steps)]
		if next.Step = next.stepRoom.Decode(commands[0].command); next.Step == nil {
			other = commands[0].command
		} else if entry, err := next.entryRoom.Decode(next.Entry); err == nil && (entry.Run != own || entry.Retires != nil) {
			next.entry, next.hash, next.id = entry, commands[0].hash, hashmap.OfString(next.Subject)
			steps = f.steps[:len(steps)+1]
		}
	}
	t.expect(steps)
	for i := range steps {
		f.followStep(t, &steps[i])
	}
	if other != nil {
		f.followOther(t, other)
	}
	return commands
}

func (f *follower) followOther(t *Shard, encoded []byte) {
	var command pb.Command
	if command.UnmarshalVTUnsafe(encoded) != nil {
		return
	}
	if save := command.GetSnapshot(); save != nil {
		t.followSnapshot(save)
	} else if retire := command.GetRetire(); retire != nil && !retire.DryRun {
		t.forgetRetired(retire.Subject)
	} else if command.GetFence() != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.swamp.fencedAt = time.Now()
	}
}

func (f *follower) followStep(t *Shard, step *followedStep) {
	s, entry := step.standby, step.entry
	if step.standby = nil; entry.Retires != nil {
		t.forgetRetired(step.Subject)
		return
	}
	if s == nil || !s.claim() {
		var exists bool
		if s, exists = t.claim(step.id); !exists {
			s = t.beginStandby(step.Step)
		}
	}
	if s == nil {
		f.lap()
		return
	}
	defer t.Release(s)
	allowed := &s.kind.allowance
	switch s.steppedAt = f.now; {
	case f.now < allowed.pausedUntil:
		f.lap()
	case s.View != nil && s.kind.Lineage.Outdated(s.View.Provenance):
		s.View = nil
	case len(entry.Events) == 0 && s.View != nil && s.View.EndsAt(step.PreviousHash):
		// A settlement only moves the tip, and runs none of the kind's code.
		if s.View.Follow(entry, step.hash) == nil {
			s.Tail.Add(entry, len(step.Entry))
		}
	case s.View == nil && entry.Position == 1, s.View != nil && s.View.EndsAt(step.PreviousHash):
		f.named(s, func() { s.follow(t, entry, len(step.Entry), step.hash) })
		f.charge(s.kind, f.lap())
	case s.View != nil && s.View.Position() >= entry.Position, allowed.warming <= 0:
	default:
		// The busier a subject is, the sooner one of its steps finds time to spare.
		f.named(s, func() { f.warm(t, s) })
		allowed.warming -= min(f.lap(), time.Second)
	}
}

// beginStandby returns a new one, claimed, or nil. It has a view if this host had the subject just before the step, which needs no more room.
func (t *Shard) beginStandby(step *pb.Step) *Standby {
	k := t.set.kindOf(step.Subject)
	if k == nil {
		return nil
	}
	view, tail := t.awake.Surrender(step.Subject, step.PreviousHash)
	if view == nil && !t.set.hasRoomFor(k) || t.guard.Blamed(step.Subject) {
		return nil
	}
	s := t.add(k, step.Subject)
	if s != nil {
		s.View, s.Tail = view, tail
	}
	return s
}

// takeView leaves a standby without one while the kind's code runs, so that it is dropped unless that returns well.
func (s *Standby) takeView() (view *decide.View) {
	view, s.View = s.View, nil
	return view
}

// follow applies the subject's next entry.
func (s *Standby) follow(t *Shard, entry *tesselv1.Entry, size int, hash chain.Hash) {
	view := s.takeView()
	first := view == nil
	if first {
		view = newStandbyView(s.kind, s.subject, new(pb.Image))
	}
	if view == nil || view.Follow(entry, hash) != nil {
		return
	}
	doubled := s.Tail.Add(entry, size)
	if first {
		s.Tail.Guess(&s.kind.Size, view)
	}
	s.keep(t, view, doubled)
}

// keep gives a standby its view back, unless it must be measured and its encoder hangs.
func (s *Standby) keep(t *Shard, view *decide.View, doubled bool) {
	if !s.Tail.WorthMeasuring(&s.kind.Size, view, doubled) || t.Measure(s.kind.Kind, s.subject, view, &s.Tail) {
		s.View = view
	}
}

// warm loads a standby, or what its view lacks.
func (f *follower) warm(t *Shard, s *Standby) {
	ask := &pb.Load{Subject: s.subject, EventsOnly: true}
	ask.After, ask.AfterHash = s.View.End()
	// A cold server spends much of its time in this read, and a kill that lands here is no kind's doing.
	f.mark.Count(t.Number, -1)
	image := f.replicas.Peek(t.Number, &pb.Query{Query: &pb.Query_Load{Load: ask}}).GetImage()
	f.mark.Count(t.Number, 1)
	if image == nil {
		return
	}
	s.kind.Lineage.Hear(s.subject, image)
	view := s.takeView()
	if image.Authority.GetRetired() || kind.CannotRead(s.kind.Code, image.Forms) != "" {
		return
	}
	if image.After == 0 {
		view, s.Tail = f.decode(t.Number, s.kind, s.subject, image), decide.TailAfter(image.Snapshot)
	}
	if view == nil {
		return
	}
	began := time.Now()
	for _, saved := range image.Tail {
		if view.Follow(saved.Entry, chain.Hash(saved.Hash)) != nil {
			return
		}
		// Other kinds' steps wait, so a long replay goes on at a later one.
		if s.Tail.Add(saved.Entry, saved.Entry.SizeVT()); time.Since(began) > longestFollow {
			break
		}
	}
	s.Tail.Guess(&s.kind.Size, view)
	s.keep(t, view, false)
}

// newStandbyView returns nil if the image's snapshot is outdated or does not restore. Another build's is audited only if the subject comes here.
func newStandbyView(hosted *followedKind, id string, image *pb.Image) *decide.View {
	state := hosted.Lineage.Of(image.Snapshot)
	if hosted.Lineage.Outdated(state) {
		return nil
	}
	view, err := decide.NewStandby(id, hosted.Kind.Kind, image.Snapshot, image.Forms)
	if err != nil { // The subject's next host will say what is wrong.
		return nil
	}
	view.Provenance = state
	return view
}

func (t *Shard) followSnapshot(save *pb.SaveSnapshot) {
	s, _ := t.claim(hashmap.OfString(save.Subject))
	if s != nil && s.View.Position() == save.Snapshot.GetPosition() {
		s.Tail = decide.TailAfter(save.Snapshot)
		// A holder of this build has made the audit. If the states differed, it began a generation.
		if l, made := s.kind.Lineage, save.Snapshot.Provenance; l.Unchecked(s.View.Provenance) && made.GetBuild() == l.Build && made.Generation == s.View.Provenance.GetGeneration() {
			s.View.Provenance = made.CloneVT()
		}
	}
	t.Release(s)
}

// forgetRetired drops a subject's standby, and keeps the next process from restoring one.
func (t *Shard) forgetRetired(id string) {
	if s := t.Claim(id); s != nil {
		s.View = nil
		t.Release(s)
	}
	t.unstash(id)
}

// named runs a kind's code on a standby. A wary follower leaves one behind that it may not mark, as when it is blamed.
func (f *follower) named(s *Standby, code func()) {
	if !f.mark.Wary() {
		code()
	} else if unmark := f.set.guard.Mark(s.subject, pb.TrialInput_JOURNAL_INPUT); unmark != nil {
		defer unmark()
		code()
	}
}

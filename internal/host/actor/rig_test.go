package actor_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/host/permit"
)

const (
	box = "yard/box/1"
	run = 7
)

// mover is a kind whose command "move" owes an action. It keeps a list of what it has decided.
type mover struct {
	kind.Performer
	decided []string
}

func (*mover) Name() string                                 { return "box" }
func (*mover) ExactSince() uint32                           { return 1 }
func (*mover) CanCheck() bool                               { return false }
func (m *mover) New() kind.State                            { return m }
func (m *mover) Restore(uint32, []byte) (kind.State, error) { return m, nil }
func (*mover) Snapshot() (uint32, []byte, error)            { return 1, nil, nil }
func (*mover) Apply(uint64, *tesselv1.Event) error          { return nil }

func (m *mover) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if in.Settled != nil {
		m.decided = append(m.decided, "settled")
		return nil
	}
	m.decided, out.Events = append(m.decided, in.Command), []*tesselv1.Event{{Type: in.Command}}
	if in.Command == "move" {
		out.Opens = []kind.Open{{ID: in.NewID(), Promise: &tesselv1.Promise{Action: "lift"}}}
	}
	return nil
}

// rig is all that is around one subject. It has no goroutine, and its time is a number that a test sets.
type rig struct {
	*testing.T
	actor.Mailbox // A subject never calls its own.
	mover         mover
	uptime        time.Duration
	shard         *actor.Shard
	subject       actor.Subject
	spares        actor.Spares
	scratch       actor.Scratch

	// These have the effects that the test has yet to take.
	steps    []actor.Step
	loads    []*load.Load
	lookups  []*actor.Lookup
	calls    []*calls.Call
	notices  []actor.Notice
	others   []actor.Effect
	receipts map[int]*tesselv1.Receipt
	requests int
	counts   actor.Counts
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, receipts: map[int]*tesselv1.Receipt{}}
	env := &base.Env{
		Self: &tesselv1.Host{Name: "a", Boot: run, LeaseMs: 100}, Clock: r, Log: slog.New(slog.DiscardHandler), Policy: base.ServerPolicy(),
		Memory: base.Memory{Bytes: 1 << 30, Idle: time.Hour}, Format: func() uint32 { return version.Current }, Ctx: context.Background(),
	}
	shard := &base.Shard{Env: env, Runner: r}
	shard.Run.Store(run)
	e := executor.New(executor.Config{Clock: r, Log: env.Log})
	t.Cleanup(e.Close)
	r.shard = &actor.Shard{
		Shard: shard, Host: &actor.Host{Executor: e, ChecksInvariants: true}, Guard: crashguard.New(env, crashguard.Disk{}).For(shard),
		Calls: &calls.Shard{Shard: shard}, States: r, Cores: permit.NewCores(base.Cores{}),
	}
	hosted := kind.Hosted{Kind: &r.mover, Performers: map[string]kind.Performer{"lift": &r.mover}, Limits: map[string]kind.Limits{"lift": {MinCalls: 256}}}
	r.subject.Init(r.shard, box, kinds.New(hosted, e, nil, false), r)
	r.scratch.Worker, r.uptime = r, time.Hour // A young host would suspect its subjects.
	r.scratch.Draft.CountCalls(new(decide.Calls))
	return r
}

func (r *rig) Now() time.Time                       { return time.Unix(1_800_000_000, 0).Add(r.uptime) }
func (r *rig) Uptime() time.Duration                { return r.uptime }
func (r *rig) Stopwatch() time.Duration             { return r.uptime }
func (r *rig) EndRun(ended uint64)                  { r.shard.Run.CompareAndSwap(ended, ended+2) }
func (r *rig) MayWait(behind int) bool              { return r.subject.MayWait(behind) }
func (r *rig) Submit(*pb.Command, func(*pb.Result)) { r.Fatal("a subject submits nothing itself") }
func (*rig) CutShort() bool                         { return false }
func (*rig) Hurried(string) bool                    { return false }
func (*rig) EnrolledLongAfter(time.Duration) bool   { return false }
func (*rig) HasRoomForSnapshot(*decide.Tail) bool   { return false }

func (*rig) HoldsBackSnapshot(string, *kinds.Kind, *decide.View, int) bool { return false }
func (*rig) Snapshot(*kinds.Kind, string, *decide.View, *decide.Tail) bool { return true }
func (*rig) Measure(*kinds.Kind, string, *decide.View, *decide.Tail) bool  { return true }

func (r *rig) Receive(replies []reply.Reply) {
	for _, answer := range replies {
		require.NotContains(r, r.receipts, answer.Index, "a request is answered once")
		r.receipts[answer.Index] = answer.Receipt
	}
}

func (r *rig) Flush(bool) {
	fx := &r.scratch.Effects
	fx.Replies.Flush()
	for _, start := range fx.Loads {
		if len(r.loads) == 0 || r.loads[len(r.loads)-1] != start.Load {
			r.loads = append(r.loads, start.Load)
		}
	}
	r.steps, r.lookups, r.calls = append(r.steps, fx.Steps...), append(r.lookups, fx.Lookups...), append(r.calls, fx.Calls...)
	r.notices, r.others = append(r.notices, fx.Notices...), append(r.others, fx.Others...)
	r.counts.Attempts, r.counts.Releases = r.counts.Attempts+fx.Counts.Attempts, r.counts.Releases+fx.Counts.Releases
	*fx = actor.Effects{}
}

func (r *rig) mail() *actor.Mail {
	r.spares.Engage(&r.subject)
	return r.subject.Mail()
}

// turns gives the subject its events, and as many turns as it wants.
func (r *rig) turns(events ...actor.Event) (how actor.Ending) {
	for _, e := range events {
		r.mail().Add(e)
	}
	for how = actor.EndReady; how == actor.EndReady; {
		m := *r.mail()
		*r.mail() = actor.Mail{}
		how = r.subject.Turn(&m, &r.scratch)
		r.subject.CountAnswered()
		r.Flush(false)
	}
	return how
}

// send leaves a request in the mail, and returns its number.
func (r *rig) send(command string) int {
	r.requests++
	request := new(actor.Request)
	request.Init(&tesselv1.SendRequest{Subject: box, Command: command, RequestId: "lane", Sequence: uint64(r.requests), AwaitSettlementMs: 1}, r, r.requests, 1, r.uptime)
	r.mail().Invited = r.shard.Run.Load()
	r.subject.AddRequest(request)
	return r.requests
}

// loaded ends the one load that is under way.
func (r *rig) loaded(image *pb.Image) actor.Event {
	require.Len(r, r.loads, 1)
	l := take(&r.loads)
	l.Run, l.Image = r.shard.Run.Load(), image
	l.View, l.Tail = decide.NewView(box, l.Run, image), decide.Tail{Sized: true}
	require.NoError(r, l.View.Restore(&r.mover, nil))
	return actor.Loaded{Load: l}
}

// answer leaves the shard's result for the oldest step in the mail, and returns its entry.
func (r *rig) answer(result *pb.Result) *tesselv1.Entry {
	step, command, entry := take(&r.steps), new(pb.Command), new(tesselv1.Entry)
	require.NoError(r, command.UnmarshalVT(step.Command))
	require.NoError(r, entry.UnmarshalVT(command.GetStep().Entry))
	if step.Releases {
		round := r.shard.Calls.BeginRound(run)
		r.shard.Calls.EndRound(round)
		step.InFlight.SetRound(round)
	}
	r.mail().AddResult(step.InFlight, result)
	return entry
}

// call makes the oldest call, unless it was withdrawn, and leaves its result in the mail.
func (r *rig) call(ending kind.Ending) (made bool) {
	c := take(&r.calls)
	if made = c.Claim(); made {
		c.Result = kind.Result{Ending: ending}
		r.mail().AddCalled(c)
	}
	return made
}

func (r *rig) answerLookups() {
	for len(r.lookups) > 0 {
		r.mail().Add(take(&r.lookups))
	}
}

// held is the image of a subject that the rig's run holds.
func held(position uint64) *pb.Image {
	return &pb.Image{Position: position, Authority: &pb.Authority{Epoch: 1, Holder: &pb.Run{Id: run}}}
}

func take[T any](list *[]T) (first T) {
	first, *list = (*list)[0], (*list)[1:]
	return first
}

// effects takes those of one type.
func effects[T any](r *rig) (found []T) {
	var rest []actor.Effect
	for _, effect := range r.others {
		if e, is := effect.(T); is {
			found = append(found, e)
		} else {
			rest = append(rest, effect)
		}
	}
	r.others = rest
	return found
}

package shardtest

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Shard is a shard under test.
type Shard interface {
	// Do applies a batch of one command. repeat says that it was accepted before.
	Do(batch *pb.Batch, repeat bool) *pb.Result
	Query(*pb.Query) *pb.Answer
	Pending(after string, limit int) ([]string, error)
	Outgoing(after *pb.OutboxItems, limit int) ([]*pb.OutboxItems, error)
}

// World sends a shard random commands, and checks it against a model after each.
type World struct {
	t      require.TestingT
	shard  Shard
	random *rand.Rand
	model  *model

	clock          uint64
	names, lastRun int
	// history has every command so far, and accepted says which were.
	history  []*pb.Command
	accepted map[*pb.Command]bool
	// late has commands that were made but not sent, as by a host that froze.
	late []*pb.Command
	// seen is the last inbox sequence that was looked at, by subject.
	seen map[string]uint64
}

// NewWorld starts on an empty shard.
func NewWorld(t require.TestingT, shard Shard, seed uint64) *World {
	return &World{
		t: t, shard: shard, random: rand.New(rand.NewPCG(seed, 0)), model: newModel(t),
		accepted: map[*pb.Command]bool{}, seen: map[string]uint64{},
	}
}

// Run makes some moves.
func (w *World) Run(moves int) {
	for range moves {
		w.clock += w.random.Uint64N(100)
		w.move(pick(w, subjects...))
	}
}

// Drain delivers what is under way, and checks that each message arrived once, in order.
func (w *World) Drain() {
	for moved := true; moved; {
		moved = false
		for _, front := range w.fronts() {
			if delivered := shard.DeliverHere(front, w.do, w.shard.Query); delivered != nil {
				w.do(Delivered(delivered))
				moved = true
			} else if w.advanceCancel(front) {
				moved = true
			}
		}
	}
	require.Empty(w.t, w.fronts())
	require.Equal(w.t, w.model.sent, w.model.received)
}

// advanceCancel makes a host's next move for the one claim that may wait: that of a subject which
// is cancelling an open commitment under the same key. It says whether there is such a commitment.
func (w *World) advanceCancel(front *pb.OutboxItems) bool {
	subject, image := front.From, w.image(front.From)
	i := slices.IndexFunc(image.Commitments, func(c *tesselv1.Commitment) bool {
		wished := slices.ContainsFunc(image.Inbox.Items, func(item *tesselv1.InboxItem) bool { return item.GetCancel().GetCommitment() == c.Id })
		return (c.CancelRequested || wished) && c.Promise.Key != "" && c.Promise.Key == front.GetKey() && w.model.subjects[subject].find(c.Id).state == open
	})
	if i < 0 {
		return false
	}
	c, entry := image.Commitments[i], w.nextEntry(image)
	var report *pb.Command
	switch items := image.Inbox.Items; {
	case entry.Begin != nil:
	case len(items) > 0:
		w.take(subject, image, entry, items[0])
	case c.Release == nil:
		entry.Commitments = []*Change{Settle(c.Id, cancelled, tesselv1.Basis_UNSTARTED)}
	default:
		report = Report(subject, c.Id, c.Release, inDoubt)
	}
	require.Equal(w.t, pb.Verdict_ACCEPTED, w.do(cmp.Or(report, Step(subject, image.Hash, entry))).GetVerdict())
	return true
}

func (w *World) image(subject string) *pb.Image { return w.shard.Query(Load(subject)).GetImage() }

func (w *World) fronts() []*pb.OutboxItems {
	fronts, err := w.shard.Outgoing(nil, 100)
	require.NoError(w.t, err)
	return fronts
}

func (w *World) move(subject string) {
	image := w.image(subject)
	switch n := w.random.IntN(100); {
	case n < 42:
		result := w.do(w.honestStep(subject, image))
		require.Equal(w.t, pb.Verdict_ACCEPTED, result.GetVerdict(), "an honest step: %v", result)
	case n < 60:
		w.do(w.faultyStep(subject, image))
	case n < 63:
		w.late = append(w.late, w.honestStep(subject, image))
	case n < 76 && len(w.history) > 0:
		w.do(pick(w, pick(w, w.history, w.history[max(0, len(w.history)-4):])...))
	case n < 86:
		w.carry()
	default:
		w.do(w.outsider(subject, image))
	}
	if len(w.late) > 0 && w.oneIn(10) {
		w.do(w.late[0])
		w.late = w.late[1:]
	}
}

// carry delivers the front of a queue, and sometimes loses or delays the answer.
func (w *World) carry() {
	fronts := w.fronts()
	if len(fronts) == 0 {
		return
	}
	front := pick(w, fronts...)
	if front.OutboxItems[0].GetClaim() != "" && w.oneIn(2) {
		w.claimInBatch(front)
		return
	}
	delivered := shard.DeliverHere(front, w.do, w.shard.Query)
	if delivered == nil {
		return
	}
	if answer := Delivered(delivered); w.oneIn(4) {
		w.late = append(w.late, answer)
	} else {
		w.do(answer)
	}
}

// claimInBatch asks for a key, and has the subject's holder record a grant without the inbox.
func (w *World) claimInBatch(front *pb.OutboxItems) {
	id := front.OutboxItems[0].GetClaim()
	granted := w.do(Claims(shard.LoneClaim{From: front.From, Key: front.GetKey(), Commitment: id})).Granted[0]
	image := w.image(front.From)
	awaits := slices.ContainsFunc(image.Commitments, func(c *tesselv1.Commitment) bool { return c.Id == id && c.AwaitingKey })
	if entry := w.nextEntry(image); granted && awaits && entry.Begin == nil && !hostOf(entry.Run).IsTractor() {
		entry.Commitments = []*Change{Grant(id)}
		step := Step(front.From, image.Hash, entry)
		step.GetStep().Granted = id
		result := w.do(step)
		require.Equal(w.t, pb.Verdict_ACCEPTED, result.GetVerdict(), "a grant: %v", result)
	}
}

// outsider returns a command from anyone but the holder.
func (w *World) outsider(subject string, image *pb.Image) *pb.Command {
	id := w.someCommitment(subject)
	c := w.shard.Query(&pb.Query{Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: subject, Id: id}}}).GetCommitment()
	report := Report(subject, id, c.GetRelease(), pick(w, open, open, fulfilled, cancelled, inDoubt))
	ruling := Rule(subject, id, pick(w, fulfilled, cancelled))
	return pick(w, report, report, report, ruling, ruling, Wish(subject, id),
		Fence(uint64(max(1, w.lastRun-w.random.IntN(5))), w.oneIn(2)),
		Takeover(&pb.Takeover{Subject: subject, Epoch: image.Authority.Epoch, To: w.somePin(subject), Reason: w.fresh("why"), Stopped: w.oneIn(2)}),
		Queue(subject, w.someRequest(), []byte(pick(w, "x", "y"))),
		Snapshot(subject, &tesselv1.Snapshot{Position: image.Position, Hash: image.Hash, Data: image.Hash, Checksum: chain.Checksum(image.Hash)}))
}

func (w *World) do(command *pb.Command) *pb.Result {
	var inbox []*tesselv1.InboxItem
	if step := command.GetStep(); step != nil {
		inbox = w.image(step.Subject).Inbox.Items
	}
	result := w.shard.Do(Batch(w.clock, int64(w.clock), command), w.accepted[command])
	if result.GetVerdict() == pb.Verdict_ACCEPTED {
		w.model.accepted(command, inbox)
		w.accepted[command] = w.accepted[command] || !slices.Contains(result.Granted, false)
	} else {
		require.NotEmpty(w.t, result.Refusal.GetCode())
		require.False(w.t, w.accepted[command] && command.GetPost() == nil, "a repeat was refused: %v", result)
	}
	w.history = append(w.history, command)
	w.compare()
	return result
}

// compare checks the shard's answers against the model.
func (w *World) compare() {
	var pending []string
	for _, subject := range subjects {
		want, image := w.model.subjects[subject], w.image(subject)
		require.Equal(w.t, [3]uint64{uint64(len(want.hashes) - 1), want.epoch, want.holder},
			[3]uint64{image.Position, image.Authority.Epoch, image.Authority.Holder.GetId()}, subject)
		require.Equal(w.t, want.hashes[image.Position][:], image.Hash)
		w.compareCommitments(subject, image)
		w.watchInbox(subject, image.Inbox.Items)
		if len(image.Inbox.Items)+len(image.Commitments) > 0 || image.Authority.Holder == nil && image.Authority.PinnedTo != "" {
			pending = append(pending, subject)
		}
	}
	listed, err := w.shard.Pending("", 10)
	require.NoError(w.t, err)
	require.Equal(w.t, pending, listed)
}

func (w *World) compareCommitments(subject string, image *pb.Image) {
	want := w.model.subjects[subject].commitments
	got := w.shard.Query(Commitments(&tesselv1.ListCommitmentsRequest{Subject: subject})).GetCommitments().Commitments
	require.Len(w.t, got, len(want))
	for i, c := range got {
		if c.Id != want[i].id || c.State != want[i].state || c.Release.GetRun() != want[i].run {
			require.Failf(w.t, "a commitment differs from the model", "%v is not %+v", c, want[i])
		}
	}
	owed := slices.DeleteFunc(got, func(c *tesselv1.Commitment) bool { return c.State.Settled() })
	require.True(w.t, slices.EqualFunc(owed, image.Commitments, func(a, b *tesselv1.Commitment) bool { return a.Id == b.Id }))
	// An open release is never left without a run that will finish it, or word that none will.
	for _, c := range image.Commitments {
		if c.State == open && w.model.ended[c.Release.GetRun()] {
			require.True(w.t, slices.ContainsFunc(image.Inbox.Items, func(item *tesselv1.InboxItem) bool {
				return item.GetRunEnded().GetRun() == c.Release.Run || item.GetReport().GetUnstarted() && item.GetReport().Commitment == c.Id
			}), "%v is stranded", c)
		}
	}
}

func (w *World) watchInbox(subject string, items []*tesselv1.InboxItem) {
	distinct := map[string]bool{}
	for _, item := range items {
		content := string(encode(&tesselv1.InboxItem{Item: item.Item}))
		require.False(w.t, distinct[content], "an item waits twice")
		distinct[content] = true
		if message := item.GetMessage(); message != nil && item.Sequence > w.seen[subject] {
			pair := [2]string{message.From, subject}
			w.model.received[pair] = append(w.model.received[pair], string(message.Data))
		}
		w.seen[subject] = max(w.seen[subject], item.Sequence)
	}
}

package seeded

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const choresADay = 24

func (d *Day) mends() bool { return d.has(Mending) && !d.has(Upgrade) }

// mender is one of those subjects, in its site.
type mender struct {
	id string
	at *reach.Site
}

// mendMishaps sends chores through the day, while an operator mends what goes wrong. Soon after the faults are lifted, each must have ended as it should.
func (m *meddler) mendMishaps(day context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(day), m.plan.Duration+2*scenario.Settling)
	var working, callers sync.WaitGroup
	defer working.Wait()
	defer cancel()
	var all []mender
	for _, at := range m.cluster.Sites {
		for number := range menders {
			one := mender{fmt.Sprintf("%s/%s/%d", at.Name, menderKind, number), at}
			all = append(all, one)
			working.Go(func() {
				for syncx.Sleep(ctx, 700*time.Millisecond) {
					m.mishaps.mend(ctx, one)
				}
			})
		}
	}
	d, _ := m.day.diceOf(Mending)
	chores, unsent := make([]chore, choresADay), make([]error, choresADay)
	for i := range chores {
		chores[i] = drawChore(d, fmt.Sprint("chore-", i), all)
		from, delay := pick(d, all...), d.upTo(m.plan.Duration*3/4)
		request, _ := m.mishaps.do.Request(from.id, chores[i])
		callers.Go(func() {
			time.Sleep(delay)
			defer from.at.Asking.Begin(ctx)()
			request.RequestId, request.FirstSentUnixMs = chores[i].Name, time.Now().UnixMilli()
			unsent[i] = syncx.Insist(ctx, lookEvery, func() error { _, err := from.at.Client.Send(ctx, request); return err })
		})
	}
	callers.Wait()
	<-day.Done()
	if err := errors.Join(errors.Join(unsent...), syncx.Insist(ctx, lookEvery, func() error { return m.mishaps.demandMended(ctx, all, chores) })); err != nil {
		return fmt.Errorf("mending: %w", err)
	}
	return nil
}

func drawChore(d dice, name string, all []mender) chore {
	switch d.IntN(6) {
	case 0:
		return chore{Name: name, To: mistyped}
	case 1, 2:
		return chore{Name: name, To: pick(d, all...).id, Poisoned: d.oneIn(2)}
	default:
		return chore{Name: name, LostCalls: d.IntN(3), LosesReply: d.oneIn(3), HasAKey: d.oneIn(2)}
	}
}

// mend is one look of the operator's. Amid faults a refusal is a right answer, and the next look tries again.
func (m *mishaps) mend(ctx context.Context, one mender) {
	api := one.at.Client.API()
	found, _ := api.Describe(ctx, &tesselv1.DescribeRequest{Subject: one.id})
	for _, c := range found.GetOwes() {
		if c.State != tesselv1.CommitmentState_IN_DOUBT {
			continue
		}
		ruling := &tesselv1.ResolveCommitmentRequest{
			Subject: one.id, Id: c.Id, State: tesselv1.CommitmentState_FULFILLED, By: operator, Reason: "the crane's log", IdempotencyKey: c.IdempotencyKey, ReleasedAt: commitment.RuledRelease(c),
		}
		if !m.lookInto(c.IdempotencyKey) {
			ruling.State, ruling.NotStarted = tesselv1.CommitmentState_CANCELLED, true
		}
		_, _ = api.ResolveCommitment(ctx, ruling)
	}
	for _, parked := range found.GetParked() {
		if parked.Failure != nil && parked.Id != 0 {
			_, _ = api.DiscardParked(ctx, &tesselv1.DiscardParkedRequest{Subject: one.id, Id: parked.Id, By: operator, Reason: "it is poisoned"})
		}
	}
	for _, queue := range found.GetUndelivered() {
		if queue.GetTo() == mistyped {
			_, _ = api.DiscardMessages(ctx, &tesselv1.DiscardMessagesRequest{Subject: one.id, To: mistyped, Through: found.Position, By: operator, Reason: "a typo"})
		}
	}
}

// mendersJournals is what those say together.
type mendersJournals struct {
	// events counts by type and chore.
	events map[[2]string]int
	// These count the messages that the operator is recorded to have discarded.
	undelivered, parked int
}

// demandMended wants each hoist done once, each sound note taken once, and each other message discarded once, on record.
func (m *mishaps) demandMended(ctx context.Context, all []mender, chores []chore) (err error) {
	got := mendersJournals{events: map[[2]string]int{}}
	for _, one := range all {
		if err := got.read(ctx, one); err != nil {
			return err
		}
	}
	var typos, poisoned int
	for _, c := range chores {
		want := [4]int{1, 0, 0, 0}
		switch {
		case c.To == "":
			want[2], want[3] = 1, 1
		case c.To == mistyped:
			typos++
		case c.Poisoned:
			poisoned++
		default:
			want[1] = 1
		}
		times := func(event string) int { return got.events[[2]string{event, c.Name}] }
		if have := [4]int{times(sentEvent), times(notedEvent), times(hoistedEvent), m.hoists(c.Name)}; have != want {
			err = errors.Join(err, fmt.Errorf("%+v was sent, noted, settled and hoisted %v times, and not %v", c, have, want))
		}
	}
	if got.undelivered != typos || got.parked != poisoned {
		err = errors.Join(err, fmt.Errorf("the journals have the discards of %d of %d mistyped messages, and of %d of %d poisoned ones", got.undelivered, typos, got.parked, poisoned))
	}
	return err
}

func (j *mendersJournals) read(ctx context.Context, one mender) error {
	api := one.at.API()
	found, err := api.Describe(ctx, &tesselv1.DescribeRequest{Subject: one.id})
	switch {
	case refusal.Is(err, refusal.NotFound):
		return nil
	case err != nil:
		return err
	case found.OwesCount+found.InboxCount+found.ParkedCount+found.UndeliveredCount > 0:
		return fmt.Errorf("work is left waiting: %v", found)
	}
	for request := (&tesselv1.ReadJournalRequest{Subject: one.id}); request.After < found.Position; {
		page, err := api.ReadJournal(ctx, request)
		if err != nil {
			return err
		}
		for _, linked := range page.Entries {
			request.After = linked.Entry.Position
			j.add(linked.Entry)
		}
	}
	return nil
}

func (j *mendersJournals) add(entry *tesselv1.Entry) {
	for _, event := range entry.Events {
		var name string
		_ = json.Unmarshal(event.Data, &name) // The kind wrote it.
		j.events[[2]string{event.Type, name}]++
	}
	if entry.Discarded.GetBy() == operator {
		j.undelivered += int(entry.Discarded.Count)
	}
	if entry.Request.GetRefusal().GetCode() == string(refusal.Discarded) {
		j.parked++
	}
}

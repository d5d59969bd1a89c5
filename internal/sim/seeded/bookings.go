package seeded

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// bookerKind has subjects that book berths, each under the berth's name as its key.
	bookerKind = "booker"
	bookers    = 4
)

type booking struct {
	Berth int
	// Declined makes the harbour refuse it, which frees the key.
	Declined bool
}

func berthKey(berth int) string { return fmt.Sprint("berth-", berth) }

// bookings is that kind with its harbour, which takes no notice of keys. So a key that the site has forgotten books a berth twice.
type bookings struct {
	hosted kind.Hosted
	book   *tessel.CommandType[booking, tessel.None]

	mu     sync.Mutex
	berths []berth
}

type berth struct {
	calls, booked int
	// saved has the ids of the commitments whose callers were answered.
	saved []string
}

func newBookings() *bookings {
	b, booker := new(bookings), tessel.Define[tessel.None](bookerKind)
	reserve := tessel.Action(booker, "reserve", func(*tessel.Decision, tessel.None, tessel.Outcome[booking]) {})
	b.book = tessel.Command(booker, "book", func(d *tessel.Decision, _ tessel.None, order booking) error {
		reserve.Owe(d, order, tessel.Key(berthKey(order.Berth)))
		return nil
	})
	bound, err := booker.Bind(reserve.With(tessel.Performer[booking]{KeyHome: tessel.EachSite, Do: b.reserve}))
	if err != nil {
		panic(err) // Only a mistake in the lines above fails.
	}
	b.hosted = bound.Hosted()
	return b
}

func (b *bookings) reserve(_ context.Context, call tessel.Call[booking]) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	at := &b.berths[call.Payload.Berth]
	if at.calls++; call.Payload.Declined {
		return nil, tessel.Failed(errors.New("the harbour declines"))
	}
	at.booked++
	return nil, nil
}

// draw picks a new berth, or one of any age.
func (b *bookings) draw(d dice) booking {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.berths) > 0 && d.oneIn(2) {
		return booking{d.IntN(len(b.berths)), d.oneIn(4)}
	}
	b.berths = append(b.berths, berth{})
	return booking{len(b.berths) - 1, d.oneIn(4)}
}

// bookBerths goes on all day.
func (m *meddler) bookBerths(day context.Context) {
	b, at := m.bookings, m.cluster.Sites[0]
	d, _ := m.day.diceOf(OldKeys)
	var callers sync.WaitGroup
	defer callers.Wait()
	for syncx.Sleep(day, d.upTo(400*time.Millisecond)) {
		order := b.draw(d)
		request, _ := b.book.Request(fmt.Sprintf("%s/%s/%d", at.Name, bookerKind, d.IntN(bookers)), order)
		callers.Go(func() {
			if receipt, err := at.Client.Send(day, request); err == nil {
				b.mu.Lock()
				defer b.mu.Unlock()
				b.berths[order.Berth].saved = append(b.berths[order.Berth].saved, receipt.Commitments...)
			}
		})
	}
}

// demandBookings asks the site after each berth's key, once it has recovered.
func (m *meddler) demandBookings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	for number := 0; ; number++ {
		if _, exists := m.bookings.berth(number); !exists {
			return nil
		}
		if err := syncx.Insist(ctx, lookEvery, func() error { return m.bookings.demand(ctx, m.cluster.Sites[0], number) }); err != nil {
			return fmt.Errorf("the key %s: %w", berthKey(number), err)
		}
	}
}

func (b *bookings) berth(number int) (_ berth, exists bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if number >= len(b.berths) {
		return berth{}, false
	}
	return b.berths[number], true
}

func (b *bookings) demand(ctx context.Context, at *reach.Site, number int) error {
	page, err := at.Client.API().ListCommitments(ctx, &tesselv1.ListCommitmentsRequest{Key: berthKey(number)})
	expired := at.Recall != nil && (page.GetSomeExpired() || refusal.Is(err, refusal.Expired))
	if err != nil && !expired {
		return err
	}
	listed, doubted := map[string]bool{}, false
	for _, c := range page.GetCommitments() {
		if isOpen(c) {
			owner, err := at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: c.Subject})
			return errors.Join(fmt.Errorf("commitment %s is left waiting: %v", c.Id, owner), err)
		}
		listed[c.Id], doubted = true, doubted || !c.State.Settled()
	}
	seen, _ := b.berth(number)
	for _, id := range seen.saved {
		if !listed[id] && !expired {
			return fmt.Errorf("commitment %s is not among %v", id, page)
		}
	}
	switch {
	case seen.booked > 1:
		return fmt.Errorf("it was booked %d times: %v", seen.booked, page)
	case len(listed) > 0 && seen.calls == 0 && !doubted && !expired:
		return fmt.Errorf("it was denied to all: %v", page)
	}
	return nil
}

package errand

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	// Each errand gets so many requests and as many messages, around the one that ends it.
	visitors = 4
	// patience is that of one call, and again the pause before the next.
	patience, again = 3 * time.Second, 200 * time.Millisecond
)

// record is what was seen of one errand, and of the courier that sends it messages.
type record struct {
	subject, courier, partner string

	mu sync.Mutex
	// answers has the final receipts of each request to the errand, by its text.
	answers map[string][]*tesselv1.Receipt
	// parked has what the errand was seen to have parked, by id.
	parked                  map[uint64]*tesselv1.Parked
	journal, courierJournal []*tesselv1.Entry
}

type run struct {
	record
	client Client
}

// Client is the Go client, or stands in for it.
type Client interface {
	tessel.Sender
	API() tesselv1.SubjectsClient
	Admin() tesselv1.AdminClient
}

// Run plays an errand of one site, whose courier is of another or the same. It fails if a promise was broken, or
// ctx ends first. It discards what the errand parks, since a site with parked work is not well.
func Run(ctx context.Context, c Client, site, courierSite string, number int, random *rand.Rand) error {
	r := &run{client: c}
	r.subject, r.courier = fmt.Sprint(site, "/", kindName, "/", number), fmt.Sprint(courierSite, "/", kindName, "/courier-", number)
	r.partner = fmt.Sprint(courierSite, "/", kindName, "/partner-", number)
	r.answers, r.parked = map[string][]*tesselv1.Receipt{}, map[uint64]*tesselv1.Parked{}
	sweeping, stop := context.WithCancel(ctx)
	var sweeper sync.WaitGroup
	sweeper.Go(func() {
		for sleep(sweeping, 2*again) {
			_ = insist(sweeping, r.sweep) // The last sweep makes up for any that fails.
		}
	})
	err := r.visit(ctx, way(number)%ways, random)
	if err == nil {
		err = r.conclude(ctx)
	}
	stop()
	if sweeper.Wait(); err == nil {
		err = r.judge()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.subject, err)
	}
	return nil
}

// visit sends everything within moments, so that much of it is on its way when the errand retires.
func (r *run) visit(ctx context.Context, ending way, random *rand.Rand) error {
	if err := r.ask(ctx, note{Text: "first"}); err != nil {
		return err
	}
	var visits errgroup.Group
	within := []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 500 * time.Millisecond}[random.IntN(3)]
	soon := func(visit func() error) {
		delay := time.Duration(random.Int64N(int64(within)))
		visits.Go(func() error {
			sleep(ctx, delay)
			return visit()
		})
	}
	for i := range visitors {
		soon(func() error {
			return r.ask(ctx, note{Text: fmt.Sprint("request-", i)}, []tessel.SendOption{tessel.Queue(time.Hour)}[:i%2]...)
		})
		soon(func() error { return r.tell(ctx, note{Text: fmt.Sprint("message-", i)}) })
	}
	soon(func() error { return r.end(ctx, ending) })
	for i := range visitors / 2 {
		soon(func() error { return r.question(ctx, fmt.Sprint("question-", i)) })
		soon(func() error { return r.ask(ctx, note{Text: fmt.Sprint("asks-", i), Asks: r.partner, Withdraws: true}) })
	}
	return visits.Wait()
}

func (r *run) end(ctx context.Context, ending way) error {
	last := note{Text: "last", Retire: true, To: r.courier, Then: &note{Text: "farewell"}}
	switch ending {
	case byRequest:
		return r.ask(ctx, last)
	case byMessage:
		return r.tell(ctx, last)
	case byTimer:
		return r.ask(ctx, note{Text: "wait", Then: &last, Due: time.Now()})
	case byOutcome:
		return r.ask(ctx, note{Text: "owe", Owes: true})
	default:
		return insist(ctx, func(ctx context.Context) error {
			_, err := r.client.Admin().RetireSubject(ctx, &tesselv1.RetireSubjectRequest{Subject: r.subject, By: "test", Reason: "it is done"})
			return err
		})
	}
}

// conclude comes back to the errand once it has retired, and then reads how everything ended.
func (r *run) conclude(ctx context.Context) (err error) {
	for _, stage := range []func() error{
		func() error {
			return r.await(ctx, r.subject, func(d *tesselv1.Description) bool { return d.Retired && d.UndeliveredCount == 0 })
		},
		func() error { return r.ask(ctx, note{Text: "first"}) },
		func() error { return r.ask(ctx, note{Text: afterwards}) },
		func() error { return r.tell(ctx, note{Text: "late"}) },
		func() error { return r.question(ctx, "late") },
		func() error {
			return r.await(ctx, r.courier, func(d *tesselv1.Description) bool { return d.UndeliveredCount+d.InboxCount == 0 })
		},
		func() error { return insist(ctx, r.sweep) },
		func() error { return r.read(ctx, r.subject, &r.journal) },
		func() error { return r.read(ctx, r.courier, &r.courierJournal) },
		func() error { return r.awaitPartner(ctx) },
	} {
		if err = stage(); err != nil {
			break
		}
	}
	return err
}

// ask sends the errand a request until it has a final answer, and then once more.
func (r *run) ask(ctx context.Context, n note, options ...tessel.SendOption) error {
	once := func(ctx context.Context) error {
		_, receipt, err := take.Send(ctx, r.client, r.subject, n, append([]tessel.SendOption{tessel.RequestID(n.Text)}, options...)...)
		if status := receipt.GetStatus(); status != tesselv1.Status_SAVED && (status != tesselv1.Status_REFUSED || receipt.Refusal.Retryable()) {
			return errors.Join(fmt.Errorf("request %q is %v", n.Text, status), err)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.answers[n.Text] = append(r.answers[n.Text], receipt)
		return nil
	}
	if err := insist(ctx, once); err != nil {
		return err
	}
	return insist(ctx, once)
}

func (r *run) tell(ctx context.Context, n note) error {
	return insist(ctx, func(ctx context.Context) error {
		_, _, err := take.Send(ctx, r.client, r.courier, note{Text: "sends", To: r.subject, Then: &n}, tessel.RequestID(n.Text))
		return err
	})
}

func (r *run) sweep(ctx context.Context) error {
	page, err := r.client.API().ListParked(ctx, &tesselv1.ListParkedRequest{Subject: r.subject})
	for _, p := range page.GetParked() {
		if p.Failure.GetCode() != retired {
			continue // A frozen host can make any handler seem to hang.
		}
		r.mu.Lock()
		r.parked[p.Id] = p
		r.mu.Unlock()
		_, failed := r.client.API().DiscardParked(ctx, &tesselv1.DiscardParkedRequest{Subject: r.subject, Id: p.Id, By: "test", Reason: "it was seen"})
		err = errors.Join(err, failed)
	}
	return err
}

func (r *run) await(ctx context.Context, subject string, reached func(*tesselv1.Description) bool) error {
	return insist(ctx, func(ctx context.Context) error {
		d, err := r.client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: subject})
		if err == nil && !reached(d) {
			return fmt.Errorf("it is still %v", d)
		}
		return err
	})
}

func (r *run) read(ctx context.Context, subject string, journal *[]*tesselv1.Entry) error {
	return insist(ctx, func(ctx context.Context) error {
		page, err := r.client.API().ReadJournal(ctx, &tesselv1.ReadJournalRequest{Subject: subject, After: uint64(len(*journal)), AnyHistory: true})
		for _, link := range page.GetEntries() {
			*journal = append(*journal, link.Entry)
		}
		if uint64(len(*journal)) < page.GetHead() {
			return fmt.Errorf("%s has more than %d entries", subject, len(*journal))
		}
		return err
	})
}

func insist(ctx context.Context, call func(context.Context) error) error {
	var earlier error
	for {
		attempt, cancel := context.WithTimeout(ctx, patience)
		err := call(attempt)
		if cancel(); err == nil {
			return nil
		}
		if !sleep(ctx, again) {
			return errors.Join(earlier, err) // The last may only say that time was up.
		}
		earlier = err
	}
}

func sleep(ctx context.Context, span time.Duration) bool {
	select {
	case <-time.After(span):
		return true
	case <-ctx.Done():
		return false
	}
}

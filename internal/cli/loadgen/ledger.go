package loadgen

import (
	"context"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// sampled is about how many journals are read back. The hottest is one.
	sampled = 256
	readers = 8
	// maxSkipped bounds the places that a store may skip, and so what a wild answer can cost.
	maxSkipped = 1 << 16
	// placesEach is the most that an event and its commitment take when nothing fails.
	placesEach = 3
	// examples is how many problems are kept in words.
	examples = 10
)

// ledger knows what every subject was sent and what it answered.
type ledger struct {
	accounts []account
	calls    calls
	// overloads means that a request may be refused or late.
	overloads bool

	mu            sync.Mutex
	errors, wrong int64
	problems      []string
}

type account struct {
	mu       sync.Mutex
	inFlight uint32
	unknown  uint32 // requests that may or may not have been saved
	sent     uint64
	saved    uint64
	newest   uint64 // the highest position answered
	events   uint64 // the highest count answered
	sum      uint64 // of the saved events' fingerprints
	taken    bitset // positions
	counted  bitset
}

// claim is what was known when a request was sent.
type claim struct {
	subject     int
	conditional bool
	serial      uint64
	newest      uint64
	events      uint64
	digest      uint64
}

// open notes a request, which is conditional if the subject's position is known.
func (l *ledger) open(subject int, payload []byte) claim {
	c := claim{subject: subject, digest: xxhash.Sum64(payload)}
	a := &l.accounts[subject]
	a.mu.Lock()
	defer a.mu.Unlock()
	c.conditional = a.inFlight == 0 && a.unknown == 0
	a.inFlight++
	a.sent++
	c.serial, c.newest, c.events = a.sent, a.newest, a.events
	return c
}

// overtaken reports whether a later request can have broken this one's condition.
func (l *ledger) overtaken(c claim) bool {
	a := &l.accounts[c.subject]
	a.mu.Lock()
	defer a.mu.Unlock()
	return c.conditional && a.sent > c.serial
}

// close checks a request's answer, and reports whether the event was saved.
func (l *ledger) close(c claim, answer Answer) bool {
	a := &l.accounts[c.subject]
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inFlight--
	switch {
	case l.overloads && answer.Refused:
		return false
	case l.overloads && answer.Late:
		a.unknown++
		return false
	case answer.Err != nil:
		a.unknown++
		l.note(&l.errors, c.subject, answer.Err)
		return false
	case answer.Conflict:
		l.note(&l.wrong, c.subject, fmt.Errorf("refused as not at position %d, which it had acknowledged", c.newest))
		return false
	}
	if err := a.admit(c, answer); err != nil {
		l.note(&l.wrong, c.subject, err)
	}
	return true
}

func (a *account) admit(c claim, answer Answer) error {
	a.saved++
	a.sum += fingerprint(answer.Position, c.digest)
	switch {
	case answer.Events > a.sent || answer.Position > a.sent*placesEach+maxSkipped:
		return fmt.Errorf("answered event %d at position %d after only %d requests", answer.Events, answer.Position, a.sent)
	case answer.Position <= c.newest || answer.Events <= c.events:
		return fmt.Errorf("answered event %d at position %d after acknowledging event %d at %d", answer.Events, answer.Position, c.events, c.newest)
	case c.conditional && answer.Events != c.events+1:
		return fmt.Errorf("saved event %d on the condition that it follow event %d", answer.Events, c.events)
	case !a.taken.add(answer.Position) || !a.counted.add(answer.Events):
		return fmt.Errorf("answered event %d or position %d twice", answer.Events, answer.Position)
	}
	a.newest, a.events = max(a.newest, answer.Position), max(a.events, answer.Events)
	return nil
}

// fingerprint ties a payload to its position, in a form that can be summed in any order.
func fingerprint(position, digest uint64) uint64 { return (digest | 1) * (2*position + 1) }

// audit checks, once nothing is in flight, that each subject's counts add up,
// and reads back a sample.
func (l *ledger) audit(ctx context.Context, store Store) {
	var reading errgroup.Group
	reading.SetLimit(readers)
	for subject := range l.accounts {
		a := &l.accounts[subject]
		if a.events > a.saved+uint64(a.unknown) {
			l.note(&l.wrong, subject, fmt.Errorf("counts %d events, but acknowledged %d", a.events, a.saved))
		}
		if subject%max(1, len(l.accounts)/sampled) == 0 {
			reading.Go(func() error {
				l.readBack(ctx, store, subject)
				return nil
			})
		}
	}
	_ = reading.Wait() // Failures go to the ledger.
	if err := l.calls.audit(); err != nil {
		l.note(&l.wrong, 0, err)
	}
}

func (l *ledger) readBack(ctx context.Context, store Store, subject int) {
	a := &l.accounts[subject]
	var sum, others uint64
	err := store.Read(ctx, subject, func(position uint64, payload []byte) {
		if a.taken.has(position) {
			sum += fingerprint(position, xxhash.Sum64(payload))
		} else {
			others++
		}
	})
	switch {
	case err != nil:
		l.note(&l.errors, subject, fmt.Errorf("read back: %w", err))
	case sum != a.sum:
		l.note(&l.wrong, subject, fmt.Errorf("the journal does not hold the %d acknowledged events at their positions", a.saved))
	case others > uint64(a.unknown):
		l.note(&l.wrong, subject, fmt.Errorf("the journal holds %d events that were never acknowledged", others))
	}
}

func (l *ledger) note(count *int64, subject int, problem error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if *count++; *count <= examples {
		l.problems = append(l.problems, fmt.Sprintf("subject %d: %v", subject, problem))
	}
}

// bitset keeps its highest word apart, since most numbers that are added fall in it.
type bitset struct {
	lower   []uint64
	highest uint64
}

// word is where n is, which must not be past the highest.
func (b *bitset) word(n uint64) *uint64 {
	if n/64 < uint64(len(b.lower)) {
		return &b.lower[n/64]
	}
	return &b.highest
}

func (b *bitset) has(n uint64) bool {
	return n/64 <= uint64(len(b.lower)) && *b.word(n)&(1<<(n%64)) != 0
}

// add reports false if n was there already.
func (b *bitset) add(n uint64) bool {
	if b.has(n) {
		return false
	}
	for n/64 > uint64(len(b.lower)) {
		b.lower, b.highest = append(b.lower, b.highest), 0
	}
	*b.word(n) |= 1 << (n % 64)
	return true
}

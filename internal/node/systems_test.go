package node_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// ledger is an outside system that answers nothing until it is mended, and forgets a key after a minute.
type ledger struct {
	mu sync.Mutex
	// deaf says that until then no call reaches it either.
	mended, deaf bool
	seen         map[string]time.Time
	bookings     int
}

const ledgerWindow = time.Minute

var errSilence = errors.New("no answer")

func (l *ledger) knows(key string) bool { return time.Since(l.seen[key]) < ledgerWindow }

func (l *ledger) book(_ context.Context, call tessel.Call[int]) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.knows(call.IdempotencyKey) && (l.mended || !l.deaf) {
		l.seen = map[string]time.Time{call.IdempotencyKey: time.Now()}
		l.bookings++
	}
	if !l.mended {
		return nil, errSilence
	}
	return nil, nil
}

func (l *ledger) check(_ context.Context, call tessel.Call[int]) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.mended:
		return nil, errSilence
	case l.knows(call.IdempotencyKey):
		return nil, nil
	default:
		return nil, tessel.Failed(errors.New("closed"))
	}
}

func (l *ledger) mend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mended = true
}

// booking is a site on which one booking is owed.
type booking struct {
	*nodetest.Site
	t  *testing.T
	id string
}

// book takes a pointer to the performer, which a restart binds anew.
func book(t *testing.T, window time.Duration, performer *tessel.Performer[int], adjust ...func(*node.Config)) booking {
	k := tessel.Define[int]("account")
	action := tessel.Action[int, int](k, "book", nil)
	if window > 0 {
		action.Deduplicated(window)
	}
	tessel.Command(k, "pay", func(d *tessel.Decision, _ int, _ struct{}) error {
		action.Owe(d, 1)
		return nil
	})
	s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
	s.Adjust = func(cfg *node.Config) {
		bound, err := k.Bind(action.With(*performer))
		require.NoError(t, err)
		cfg.Kinds, cfg.Shards = []kind.Hosted{bound.Hosted()}, 1
		for _, step := range adjust {
			step(cfg)
		}
	}
	receipt, err := s.Found().Client().Send(t.Context(), &tesselv1.SendRequest{Subject: "s/account/a", Command: "pay", Data: []byte("{}")})
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	return booking{s, t, receipt.Commitments[0]}
}

func (b booking) after(wait time.Duration) *tesselv1.Commitment {
	time.Sleep(wait)
	c, err := b.Client().API().GetCommitment(b.t.Context(), &tesselv1.GetCommitmentRequest{Subject: "s/account/a", Id: b.id})
	require.NoError(b.t, err)
	return c
}

func TestAfterARestartOnlyThePerformersOwnSystemClosesItsKey(t *testing.T) {
	t.Parallel()
	type performer = tessel.Performer[int]
	for name, test := range map[string]struct {
		before, after performer
		same          bool
	}{
		"the same name":    {performer{System: "ledger", Address: "a"}, performer{System: "ledger", Address: "b"}, true},
		"the same address": {performer{Address: "http://a.invalid"}, performer{Address: "http://a.invalid"}, true},
		"another name":     {performer{System: "ledger", Address: "a"}, performer{System: "books", Address: "a"}, false},
		"another address":  {performer{Address: "http://a.invalid"}, performer{Address: "http://b.invalid"}, false},
		"named too late":   {performer{}, performer{System: "ledger"}, false},
	} {
		for _, window := range []time.Duration{0, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				l, p := &ledger{deaf: true}, test.before
				p.Do, p.Check = l.book, l.check
				b := book(t, window, &p)
				b.Kill("s1", "s2", "s3")
				p.System, p.Address = test.after.System, test.after.Address
				l.mend()
				b.Start("s1", "s2", "s3")
				c := b.after(2 * time.Minute)
				require.Equal(t, test.same, c.State == tesselv1.CommitmentState_FULFILLED, "%s: %v", name, c)
				require.Equal(t, test.same, c.LastFailure == "", name)
			})
		}
	}
}

func TestADoubtThatOutlastsTheFinishIsEndedAtItsOwnSystem(t *testing.T) {
	t.Parallel()
	for _, p := range []tessel.Performer[int]{{System: "ledger"}, {Address: "ledger"}} {
		for next, want := range map[string]tesselv1.CommitmentState{"ledger": tesselv1.CommitmentState_FULFILLED, "books": tesselv1.CommitmentState_IN_DOUBT} {
			synctest.Test(t, func(t *testing.T) {
				l, p := &ledger{deaf: true}, p
				p.Do, p.Check = l.book, l.check
				b := book(t, 0, &p, func(cfg *node.Config) { cfg.FoundsAt = 6 })
				_, err := b.Client().Admin().FinishUpgrade(t.Context(), &tesselv1.FinishUpgradeRequest{})
				require.NoError(t, err)
				b.Kill("s1", "s2", "s3")
				p.System, p.Address = strings.Replace(p.System, "ledger", next, 1), strings.Replace(p.Address, "ledger", next, 1)
				l.mend()
				b.Start("s1", "s2", "s3")
				require.Equal(t, want, b.after(15*time.Second).State)
			})
		}
	}
}

func TestAPerformerThatNamesNoSystemEndsTheDoubtsOfItsOwnProcess(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{deaf: true}
		b := book(t, 0, &tessel.Performer[int]{Do: l.book, Check: l.check})
		l.mend()
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, b.after(20*time.Second).State)
	})
}

func TestASystemThatHasForgottenAKeyGetsNoRepeatAndClosesNothing(t *testing.T) {
	t.Parallel()
	for _, checks := range []bool{false, true} {
		l := new(ledger)
		synctest.Test(t, func(t *testing.T) {
			p := tessel.Performer[int]{System: "ledger", Do: l.book}
			if checks {
				p.Check = l.check
			}
			b := book(t, ledgerWindow, &p)
			require.NotZero(t, b.after(0).Repeats)
			b.Kill("s1", "s2", "s3")
			b.Start("s1", "s2", "s3")
			time.Sleep(ledgerWindow)
			l.mend()
			c := b.after(2 * ledgerWindow)
			require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, c.State)
			require.Contains(t, c.LastFailure, "remembers a key")
		})
		require.Equal(t, 1, l.bookings)
	}
}

func TestBeforeTheFinishATargetThatNamesAnotherSystemSendsNoRepeat(t *testing.T) {
	t.Parallel()
	for next, want := range map[string]tesselv1.CommitmentState{"ledger": tesselv1.CommitmentState_FULFILLED, "books": tesselv1.CommitmentState_IN_DOUBT} {
		synctest.Test(t, func(t *testing.T) {
			l, name := new(ledger), "ledger"
			b := book(t, time.Hour, &tessel.Performer[int]{Do: l.book}, func(cfg *node.Config) {
				cfg.FoundsAt = 6
				cfg.Kinds[0].Systems["book"] = kind.System{Name: name, Call: kind.TargetAddress("book", "http://a.invalid"), Window: time.Hour}
			})
			b.Kill("s1", "s2", "s3")
			name = next
			l.mend()
			b.Start("s1", "s2", "s3")
			require.Equal(t, want, b.after(2*time.Minute).State)
		})
	}
}

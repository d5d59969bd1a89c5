package node_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// Borrowers at two sites ask a lender for grants, and time out and retire at any moment. Meanwhile either site loses steps.
// No two grants have one name, even in steps that are lost, so each can be followed.

var grantSeeds = flag.Int("grant-seeds", 4, "how many seeds TestEachGrantIsTakenOrReturnedOnceThroughLosses runs")

const lender = "west/lender/a"

// loanPlan is what becomes of one borrower.
type loanPlan struct {
	Within, AnswersAfter time.Duration
	// Greets has the lender send a plain message too, which makes a later reply look like a repeat.
	Greets, Retires bool
}

type loan struct {
	Grant, Borrower string
	Returned        bool
}

type loans map[string]loan

// lending has the kinds of one run.
type lending struct {
	lenders   *tessel.Kind[loans]
	borrowers *tessel.Kind[string]
	borrow    *tessel.CommandType[loanPlan, tessel.None]
	want      *tessel.CommandType[loanPlan, string]
}

func newLending(t *testing.T) *lending {
	l := &lending{lenders: tessel.Define[loans]("lender"), borrowers: tessel.Define[string]("borrower")}
	changed := tessel.Event(l.lenders, "changed", func(all *loans, one loan) {
		if *all == nil {
			*all = loans{}
		}
		(*all)[one.Grant] = one
	})
	grant := func(d *tessel.Decision, borrower string) string {
		name := fmt.Sprint(borrower, "@", d.Now().UnixMilli())
		changed.Record(d, loan{Grant: name, Borrower: borrower})
		return name
	}
	answer := tessel.Command(l.lenders, "answer", func(d *tessel.Decision, _ loans, q tessel.Question) error {
		l.want.Answer(d, q, grant(d, q.From))
		return nil
	})
	greet := tessel.Command(l.borrowers, "greet", func(*tessel.Decision, string, tessel.None) error { return nil })
	l.want = tessel.CommandWithReply(l.lenders, "want", func(d *tessel.Decision, _ loans, p loanPlan) (string, error) {
		if p.Greets {
			greet.Tell(d, d.From(), tessel.None{})
		}
		if p.AnswersAfter == 0 {
			return grant(d, d.From()), nil
		}
		q := d.AnswerLater()
		answer.Schedule(d, "answer "+q.ID, d.Now().Add(p.AnswersAfter), q)
		return "", nil
	})
	tessel.OnReturned(l.lenders, l.want, func(d *tessel.Decision, all loans, r tessel.Returned[string]) {
		assert.Equal(t, loan{Grant: r.Reply, Borrower: r.Asker}, all[r.Reply], "the lender frees what it has not granted, or has freed")
		changed.Record(d, loan{r.Reply, r.Asker, true})
	})

	took := tessel.Event(l.borrowers, "took", func(has *string, grant string) { *has = grant })
	l.borrow = tessel.Command(l.borrowers, "borrow", func(d *tessel.Decision, _ string, p loanPlan) error {
		l.want.Ask(d, lender, p, p.Within)
		return nil
	})
	tessel.OnAnswer(l.borrowers, l.want, func(d *tessel.Decision, _ string, a tessel.Answer[loanPlan, string]) {
		if took.Record(d, a.Reply); a.Question.Retires {
			d.Retire()
		}
	})
	return l
}

// lendingRun is one seed's.
type lendingRun struct {
	*lending
	*rand.Rand
	t          *testing.T
	east, west *clerksSite
	backups    map[*clerksSite][][]byte
	sent       int
}

func (r *lendingRun) anySite() *clerksSite { return []*clerksSite{r.east, r.west}[r.IntN(2)] }

func (r *lendingRun) upTo(most time.Duration) time.Duration {
	return time.Duration(1+r.Int64N(most.Milliseconds())) * time.Millisecond
}

func (r *lendingRun) work(lasts time.Duration) {
	var callers sync.WaitGroup
	defer callers.Wait()
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(r.upTo(200 * time.Millisecond)) {
		r.sent++
		at, p := r.anySite(), loanPlan{Within: r.upTo(3 * time.Second), Greets: r.IntN(2) == 0, Retires: r.IntN(3) > 0}
		if r.IntN(4) > 0 {
			p.AnswersAfter = r.upTo(4 * time.Second)
		}
		borrower := fmt.Sprint(at.Name, "/borrower/", r.sent)
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(r.t.Context(), 200*time.Millisecond)
			defer cancel()
			_, _, _ = r.borrow.Send(ctx, at.client, borrower, p) // Any answer will do, since it is the grants that are judged.
		})
	}
}

// lose restores a site from any of its backups, or has it go on from a server that was away.
func (r *lendingRun) lose(s *clerksSite) {
	servers := s.Servers()
	whole := len(servers) == len(s.Founders)
	if r.work(2 * time.Second); whole {
		r.backups[s] = append(r.backups[s], s.Backup())
	}
	if !whole || r.IntN(2) == 0 {
		r.work(r.upTo(4 * time.Second))
		from := r.IntN(len(r.backups[s]))
		r.t.Logf("restoring %s from backup %d of %d", s.Name, from+1, len(r.backups[s]))
		s.Restore(r.backups[s][from])
	} else {
		r.t.Log("abandoning two servers of", s.Name)
		s.Kill(servers[0])
		r.work(r.upTo(4 * time.Second))
		s.Kill(servers[1:]...)
		s.Start(servers[0])
		time.Sleep(5 * time.Second) // The other site must have ceased to hear them too.
		_, err := abandon(r.t, s.Site, true, servers[1:]...)
		require.NoError(r.t, err)
	}
	s.client = s.Client()
}

func (r *lendingRun) homeOf(borrower string) *clerksSite {
	return map[string]*clerksSite{"east": r.east, "west": r.west}[borrower[:4]]
}

func (r *lendingRun) loans() loans {
	all, _, err := r.lenders.Load(r.t.Context(), r.west.client, lender)
	require.NoError(r.t, err)
	return all
}

func (r *lendingRun) isTaken(one loan) bool {
	has, _, err := r.borrowers.Load(r.t.Context(), r.homeOf(one.Borrower).client, one.Borrower)
	require.NoError(r.t, err)
	return has == one.Grant
}

// rule does as the manual says with each item that awaits a ruling and is first in its queue. It returns how many there were.
func (r *lendingRun) rule(s *clerksSite) (count int) {
	ctx, api, all := r.t.Context(), s.client.API(), r.loans()
	var parked []*tesselv1.Parked
	for req := new(tesselv1.ListParkedRequest); ; {
		page, err := api.ListParked(ctx, req)
		require.NoError(r.t, err)
		if parked, req.PageToken = append(parked, page.Parked...), page.NextPageToken; req.PageToken == "" {
			break
		}
	}
	for _, p := range parked {
		if p.Behind != 0 || !refusal.Is(p.Failure, refusal.MayRepeat) {
			continue
		}
		count++
		var err error
		message := p.Item.GetMessage()
		if message.Answer.GetReturned() == nil || r.isOwed(all, string(message.Data[1:len(message.Data)-1])) {
			_, err = api.RetryParked(ctx, &tesselv1.RetryParkedRequest{Subject: p.Subject, Id: p.Id})
		} else {
			_, err = api.DiscardParked(ctx, &tesselv1.DiscardParkedRequest{Subject: p.Subject, Id: p.Id, By: "kim", Reason: "it is false"})
		}
		require.NoError(r.t, err)
	}
	return count
}

func (r *lendingRun) isOwed(all loans, grant string) bool {
	one, granted := all[grant]
	return granted && !one.Returned && !r.isTaken(one)
}

// tookAsEcho excuses a borrower that has lost the step which returned its grant. Its actions are in doubt.
func (r *lendingRun) tookAsEcho(borrower string) bool {
	return slices.ContainsFunc(describe(r.t, r.homeOf(borrower).client, borrower).Recent, func(e *tesselv1.JournalEntry) bool {
		return e.Entry.Cause.GetQuestion().GetPart() == tesselv1.QuestionPart_ANSWER && e.Entry.EchoMs > 0
	})
}

func TestEachGrantIsTakenOrReturnedOnceThroughLosses(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(*grantSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &lendingRun{lending: newLending(t), Rand: rand.New(rand.NewPCG(seed, 1)), backups: map[*clerksSite][][]byte{}}
			withClerks(t, r.prepare, func(t *testing.T, _, _ *clerksSite) {
				r.t = t
				for range 2 + r.IntN(2) {
					r.lose(r.anySite())
				}
				r.work(2 * time.Second)
				rulings := 0
				for more := 1; more > 0; rulings += more {
					time.Sleep(10 * time.Second)
					more = r.rule(r.east) + r.rule(r.west)
				}
				all, returns := r.loans(), 0
				for _, one := range all {
					if taken := r.isTaken(one); one.Returned {
						returns++
						assert.True(t, !taken || r.tookAsEcho(one.Borrower), "%s was both taken and returned", one.Grant)
					} else {
						assert.True(t, taken, "%s was neither taken nor returned", one.Grant)
					}
				}
				t.Logf("%d grants, %d returns, %d rulings", len(all), returns, rulings)
				require.NotZero(t, returns)
			})
		})
	}
}

func (r *lendingRun) prepare(east, west *clerksSite) {
	r.east, r.west = east, west
	for _, s := range []*clerksSite{east, west} {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Kinds = append(cfg.Kinds, r.lenders.Hosted(), r.borrowers.Hosted())
		}
	}
}

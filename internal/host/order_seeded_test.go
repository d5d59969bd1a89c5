package host_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

const (
	// standingBacklog is how long the handlers of the messages that keep going round take.
	standingBacklog = 4 * time.Second
	// Outcomes take up to half of the subject's time, and an input may lose a few turns besides.
	takenWithin = 2*standingBacklog + 8*time.Second
	// beat parts the events of one story, so that their order is plain to a host whose turns take a second.
	beat = 6 * time.Second
)

// story is what befalls one commitment. Word of it reaches the inbox at a time, and a beat later its call or check returns, or it may start.
type story struct {
	at          time.Duration
	word        func(s *site, id string)
	key         string
	call, check kind.Ending
	// Unless it is slow, the call returns at once.
	slow, waits bool
}

func newStory(r *rand.Rand, name string) story {
	ending := []tesselv1.CommitmentState{tesselv1.CommitmentState_FULFILLED, tesselv1.CommitmentState_CANCELLED}[r.IntN(2)]
	st := story{
		at: beat + time.Duration(r.IntN(5000))*time.Millisecond, word: func(s *site, id string) { s.report(id, ending) },
		key: []string{"", name}[r.IntN(2)], check: []kind.Ending{kind.Done, kind.Failed}[r.IntN(2)],
	}
	switch r.IntN(7) {
	case 0:
		st.slow, st.call, st.word = true, st.check, func(*site, string) {}
	case 1, 2:
		st.slow, st.call = true, []kind.Ending{kind.Done, kind.Failed, kind.Unknown, kind.NotSent, kind.Accepted}[r.IntN(5)]
	case 3:
		st.call = kind.Accepted
	case 4:
		st.call = kind.Unknown
	case 5:
		st.call, st.word = kind.Unknown, func(s *site, id string) {
			ruling := &tesselv1.Ruling{Commitment: id, Settlement: &tesselv1.Settlement{State: ending, By: "operator"}}
			s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}})
		}
	default:
		st.waits, st.call, st.word = true, kind.Done, func(s *site, id string) {
			s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id, By: "operator"}}})
		}
	}
	return st
}

// stage plays the outside system's part. A promise's destination is the index of its story.
type stage struct {
	stories []story
	began   time.Time
	calls   []atomic.Int64
}

func (g *stage) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	i, _ := strconv.Atoi(c.Promise.Destination)
	if g.calls[i].Add(1); g.stories[i].slow {
		g.sleepUntil(ctx, g.stories[i].at+beat)
	}
	return kind.Result{Ending: g.stories[i].call}
}

func (g *stage) Check(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	i, _ := strconv.Atoi(c.Promise.Destination)
	g.sleepUntil(ctx, g.stories[i].at+beat)
	return kind.Result{Ending: g.stories[i].check}
}

func (g *stage) sleepUntil(ctx context.Context, at time.Duration) {
	sleep(ctx, time.Until(g.began.Add(at)))
}

// play returns how each story ends. It also requires that each sort of input is taken in time.
func play(t *testing.T, stories []story, crowded bool) []string {
	s := openSite(t)
	g := &stage{stories: stories, began: time.Now(), calls: make([]atomic.Int64, len(stories))}
	a := s.start("a", func(config *host.Config) {
		config.Kinds[0].Performers["drive"], config.Kinds[0].ReportWithin = g, map[string]time.Duration{"drive": time.Hour}
	})
	var plan script
	for i, st := range stories {
		promise := &tesselv1.Promise{Action: "drive", Destination: strconv.Itoa(i), Key: st.key}
		if st.waits {
			promise.EarliestStart = in(st.at + beat)
		}
		plan.Opens = append(plan.Opens, promise)
	}
	ids := a.save(box, plan).Commitments
	if pass(time.Second / 2); crowded {
		crowd(a)
	}
	var all sync.WaitGroup
	endings := make([]string, len(stories))
	for i, st := range stories {
		all.Go(func() {
			g.sleepUntil(s.ctx, st.at)
			st.word(s, ids[i])
			time.Sleep(takenWithin)
			c := s.commitment(box, ids[i])
			assert.True(t, c.State.Settled(), "story %d has not ended", i)
			endings[i] = fmt.Sprint(c.State, " by ", c.Settlement.GetBasis(), ", calls: ", g.calls[i].Load())
		})
	}
	g.sleepUntil(s.ctx, stories[0].at)
	s.post(queued("q", script{Note: "queued"}, time.Hour))
	a.save(other, mail(1, script{Note: "mail"}))
	direct := script{Note: "direct", Timers: []*tesselv1.Timer{timer("t", takenWithin, script{Note: "timer"})}}.to(box)
	direct.QueueSeconds = 60
	a.begin(direct)
	time.Sleep(takenWithin)
	assert.Equal(t, []int{1, 1, 1}, []int{s.noted("queued"), s.noted("mail"), s.noted("direct")})
	time.Sleep(takenWithin)
	assert.Equal(t, 1, s.noted("timer"))
	all.Wait()
	return endings
}

// crowd gives box endless messages, which fill over a page, endless outcomes, and handlers that keep failing.
func crowd(a *node) {
	round := mail(50, script{Again: true, Sleep: standingBacklog / 100, Bulk: strings.Repeat("x", 12_000)})
	for _, s := range []script{round, round, lifts(10, script{Refuse: "broken"}), lifts(30, script{Again: true, Sleep: 50 * time.Millisecond})} {
		a.begin(s.to(box))
	}
}

func TestABacklogOfEverySortChangesNoSettlementAndShutsNothingOut(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			stories := make([]story, 12)
			for i := range stories {
				stories[i] = newStory(r, fmt.Sprint("job-", i))
			}
			var calm, crowded []string
			synctest.Test(t, func(t *testing.T) { calm = play(t, stories, false) })
			synctest.Test(t, func(t *testing.T) { crowded = play(t, stories, true) })
			require.Equal(t, calm, crowded)
		})
	}
}

package host_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// target answers each call as a function says, after 10 ms.
type target struct {
	answer func(*tesselv1.Commitment) kind.Result

	mu             sync.Mutex
	calls          []time.Time
	done           map[string]int
	underWay, most int
}

func (s *site) startWith(answer func(*tesselv1.Commitment) kind.Result) (*node, *target) {
	to := &target{answer: answer, done: map[string]int{}}
	return s.start("a", func(c *host.Config) { c.Kinds[0].Performers["lift"] = to }), to
}

func (to *target) Do(_ context.Context, c *tesselv1.Commitment) kind.Result {
	to.mu.Lock()
	result := to.answer(c)
	to.calls, to.underWay, to.most = append(to.calls, time.Now()), to.underWay+1, max(to.most, to.underWay+1)
	if result.Ending == kind.Done {
		to.done[c.Id]++
	}
	to.mu.Unlock()
	time.Sleep(10 * time.Millisecond)
	to.mu.Lock()
	defer to.mu.Unlock()
	to.underWay--
	return result
}

func (*target) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }
func (*target) CanCheck() bool                                          { return false }

func (to *target) record() (calls []time.Time, done, most int) {
	to.mu.Lock()
	defer to.mu.Unlock()
	return slices.Clone(to.calls), len(to.done), to.most
}

func TestAnOutageCostsAFewProbesAndLosesNothing(t *testing.T) {
	for name, ending := range map[string]kind.Ending{"refusing": kind.NotSent, "no answer": kind.Unknown} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				const subjects, total = 30, 1500
				back := time.Now().Add(5 * time.Minute)
				a, to := s.startWith(func(*tesselv1.Commitment) kind.Result {
					if time.Now().Before(back) {
						return kind.Result{Ending: ending, Reason: "down"}
					}
					return kind.Result{Ending: kind.Done}
				})
				for i := range total {
					a.save(fmt.Sprint(box, i%subjects), lift)
					time.Sleep(199 * time.Millisecond)
				}
				failed, _, _ := to.record()
				require.InDelta(t, 18, len(failed), 2)
				require.InDelta(t, 30, failed[len(failed)-1].Sub(failed[len(failed)-2]).Seconds(), 0.1)
				require.Len(t, a.Breakers(), 1)
				require.Equal(t, "down", a.Breakers()[0].Reason)

				pass(40 * time.Second)
				calls, done, _ := to.record()
				owed, entries := 0, 0
				for i := range subjects {
					owed, entries = owed+int(s.describe(fmt.Sprint(box, i)).OwesCount), entries+len(s.journal(fmt.Sprint(box, i)))
				}
				require.Equal(t, total, done+owed)
				require.Len(t, calls, done+len(failed))
				if ending == kind.NotSent {
					require.Zero(t, owed)
				} else {
					require.Len(t, failed, owed, "only a call that was made is in doubt")
				}
				require.Less(t, float64(entries), 1.1*2*total)
				require.Empty(t, a.Breakers())
				first := calls[len(failed):]
				require.GreaterOrEqual(t, first[30].Sub(first[0]), 40*time.Millisecond, "it comes back by degrees")
			})
		})
	}
}

func TestATargetIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		back := time.Now().Add(2 * time.Minute)
		a, to := s.startWith(func(*tesselv1.Commitment) kind.Result {
			if wait := time.Until(back); wait > 0 {
				return kind.Result{Ending: kind.NotSent, RetryAfter: wait}
			}
			return kind.Result{Ending: kind.Done}
		})
		for range 10 {
			a.owe()
			pass(time.Second)
		}
		pass(time.Until(back) + time.Second)
		calls, done, _ := to.record()
		require.Equal(t, []int{11, 10}, []int{len(calls), done})
	})
}

func TestCommitmentsThatAlwaysFailDoNotHoldUpTheRest(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, _ := s.startWith(func(c *tesselv1.Commitment) kind.Result {
			if len(c.Promise.Data) > 0 {
				return kind.Result{Ending: kind.NotSent}
			}
			return kind.Result{Ending: kind.Done}
		})
		a.save(box, script{Opens: slices.Repeat(lift.Opens, 250)}) // So the next are all tried at once.
		pass(time.Second)
		a.save(box, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Data: []byte("{}")}}, 200)})
		pass(5 * time.Minute)
		for i := range 20 {
			id := a.owe()
			if pass(time.Second); i == 0 {
				pass(30 * time.Second) // Until a call succeeds, the target may be down.
			}
			require.Equal(t, fulfilled, s.commitment(box, id).State, i)
			pass(time.Duration(i%3) * 20 * time.Second)
		}
	})
}

func TestABacklogGoesMoreSlowlyWhileSavesAreSlow(t *testing.T) {
	most := map[bool]int{}
	for _, slow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := openSite(t)
			down := time.Now().Add(time.Second)
			a, to := s.startWith(func(*tesselv1.Commitment) kind.Result {
				if since := time.Since(down); since > 0 && since < 5*time.Second {
					return kind.Result{Ending: kind.NotSent}
				}
				return kind.Result{Ending: kind.Done}
			})
			a.delay.Store(int64(time.Millisecond))
			a.owe()
			pass(time.Second)
			a.save(box, script{Opens: slices.Repeat(lift.Opens, 3)})
			pass(2 * time.Second)
			for i := range 20 {
				a.save(fmt.Sprint(box, i), script{Opens: slices.Repeat(lift.Opens, 100)})
			}
			if slow {
				a.delay.Store(int64(20 * time.Millisecond))
			}
			pass(time.Minute)
			var done int
			_, done, most[slow] = to.record()
			require.Equal(t, 2004, done)
		})
	}
	require.Greater(t, most[false], 200)
	require.Less(t, most[true], 30)
}

func TestAQuickActionEarnsSlotsButNoMoreCallsAtOnce(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const callers, each, limit = 64, 20, 4
		var hung atomic.Bool
		var underWay, most, calls atomic.Int32
		thaw := make(chan struct{})
		a := s.start("a", func(c *host.Config) {
			c.Kinds[0].CallsAtOnce = limit + 1 // One is for checks.
			c.Kinds[0].Performers["lift"] = performerFunc(func() {
				calls.Add(1)
				most.Store(max(most.Load(), underWay.Add(1)))
				defer underWay.Add(-1)
				if time.Sleep(10 * time.Microsecond); hung.Load() {
					<-thaw
				}
			})
		})
		a.delay.Store(int64(5 * time.Millisecond))
		load := func(each int) {
			var all sync.WaitGroup
			for i := range callers {
				all.Go(func() {
					for range each {
						a.save(fmt.Sprint(box, i), lift)
					}
				})
			}
			all.Wait()
		}
		load(each)
		hung.Store(true)
		load(1)
		require.Greater(t, a.Stats().Releases, int64(4*limit))
		pass(time.Second)
		require.EqualValues(t, limit, a.Stats().Releases, "what could not start is handed back")
		close(thaw)
		pass(time.Minute)
		require.EqualValues(t, callers*(each+1), calls.Load())
		require.LessOrEqual(t, most.Load(), int32(limit))
	})
}

// performerFunc is an action that always succeeds.
type performerFunc func()

func (f performerFunc) Do(context.Context, *tesselv1.Commitment) kind.Result {
	f()
	return kind.Result{Ending: kind.Done}
}

func (performerFunc) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

func TestATargetWhoseFailuresAreNotAllHarmlessPutsFewInDoubt(t *testing.T) {
	for name, fail := range map[string]func(call int64, since time.Duration) (kind.Ending, time.Duration){
		"every tenth is unclear": func(call int64, _ time.Duration) (kind.Ending, time.Duration) {
			if call%10 == 0 {
				return kind.Unknown, time.Second
			}
			return kind.NotSent, time.Second
		},
		"it refuses slowly and then hangs": func(_ int64, since time.Duration) (kind.Ending, time.Duration) {
			if since > 20*time.Second {
				return kind.Unknown, time.Minute
			}
			return kind.NotSent, 5 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				to := &sickTarget{fail: fail, began: time.Now()}
				a := s.start("a", func(c *host.Config) { c.Kinds[0].Performers["lift"] = to })
				a.save(box, script{Opens: slices.Repeat(lift.Opens, 3)})
				pass(6 * time.Second)
				for i := range 20 {
					a.save(fmt.Sprint(box, i), script{Opens: slices.Repeat(lift.Opens, 10)})
				}
				pass(5 * time.Minute)
				require.LessOrEqual(t, to.unclear.Load(), int64(20))
			})
		})
	}
}

func TestAHungTargetOfAnActionThatRepeatsGetsOneCallAtATime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const timeout = 10 * time.Second
		to := &sickTarget{fail: func(int64, time.Duration) (kind.Ending, time.Duration) { return kind.Unknown, timeout }}
		repeat := tesselv1.Repeat_DEDUPLICATED
		a := s.start("a", func(c *host.Config) { c.Kinds[0].Performers["lift"] = to; declaring(repeat)(c) })
		three := script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Repeat: repeat}}, 3)}
		a.save(box, three)
		pass(timeout + time.Millisecond)
		for i := range 100 {
			a.save(fmt.Sprint(box, i), three)
		}
		for range 12 {
			before := to.calls.Load()
			pass(timeout)
			require.LessOrEqual(t, to.calls.Load()-before, int64(1))
		}
		require.Greater(t, to.calls.Load(), int64(6))
	})
}

// sickTarget fails each call as a function says.
type sickTarget struct {
	performerFunc
	fail           func(call int64, since time.Duration) (kind.Ending, time.Duration)
	began          time.Time
	calls, unclear atomic.Int64
}

func (to *sickTarget) Do(ctx context.Context, _ *tesselv1.Commitment) kind.Result {
	ending, after := to.fail(to.calls.Add(1), time.Since(to.began))
	if ending == kind.Unknown {
		to.unclear.Add(1)
	}
	syncx.Sleep(ctx, after)
	return kind.Result{Ending: ending}
}

func TestAStreamOfRefusedPayloadsHoldsUpNoSoundOne(t *testing.T) {
	refusePayloads(t, 20, false)
	refusePayloads(t, 50, false)
}

func TestATargetThatRefusesMostPayloadsFromTheStartIsNotTakenForDead(t *testing.T) {
	refusePayloads(t, 80, true)
}

func TestAPerformerThatPutsOffMostPayloadsFromTheStartIsNotTakenForDead(t *testing.T) {
	refusePayloads(t, 80, false)
}

func refusePayloads(t *testing.T, percent int, answers bool) {
	t.Run(fmt.Sprint(percent), func(t *testing.T) {
		run(t, func(t *testing.T, s *site) {
			a, to := s.startWith(func(c *tesselv1.Commitment) kind.Result {
				if len(c.Promise.Data) > 0 {
					return kind.Result{Ending: kind.NotSent, Refused: answers}
				}
				return kind.Result{Ending: kind.Done}
			})
			random, sound := rand.New(rand.NewPCG(1, 2)), 0
			for i := range 600 {
				promise := &tesselv1.Promise{Action: "lift", Data: []byte("bad")}
				if random.IntN(100) >= percent {
					promise.Data, sound = nil, sound+1
				}
				a.save(fmt.Sprint(box, i%100), script{Opens: []*tesselv1.Promise{promise}})
				pass(50 * time.Millisecond)
			}
			_, done, _ := to.record()
			require.Equal(t, sound, done, "sound ones wait")
		})
	})
}

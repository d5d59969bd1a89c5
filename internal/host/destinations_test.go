package host_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// halfDead is an action that serves two cranes. Any payload names the one that is down.
type halfDead struct{ *crane }

func (p halfDead) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if len(c.Promise.Data) > 0 {
		return kind.Result{Ending: kind.NotSent}
	}
	return p.crane.Do(ctx, c)
}

// oweAmongDead opens a sound commitment between so many for the dead crane, and returns its state five minutes later.
func (s *site) oweAmongDead(dead string, before, after int) tesselv1.CommitmentState {
	a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = halfDead{s.crane} })
	var id string
	for i := range before + after {
		a.save(fmt.Sprint(other, i), script{Opens: []*tesselv1.Promise{{Action: "lift", Destination: dead, Data: []byte("{}")}}})
		if pass(time.Millisecond); i == before-1 {
			id = a.owe()
		}
	}
	pass(5 * time.Minute)
	return s.commitment(box, id).State
}

func TestANewCommitmentDoesNotWaitBehindADeadCranesBacklog(t *testing.T) {
	run(t, func(t *testing.T, s *site) { require.Equal(t, fulfilled, s.oweAmongDead("", 50, 0)) })
}

func TestOneDeadCraneBehindASharedActionHoldsUpNoOther(t *testing.T) {
	for _, dead := range []string{"", "crane 7"} {
		t.Run(dead, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				require.Equal(t, fulfilled, s.oweAmongDead(dead, 50, 50), "it waits behind the dead crane")
			})
		})
	}
}

// oweAmongCranes has some subjects owe 400 lifts, of which only the middle one is for a crane that works. It returns how many were done within a minute.
func (s *site) oweAmongCranes(subjects, dead int, named bool) (done int) {
	a, to := s.startWith(func(c *tesselv1.Commitment) kind.Result {
		if strings.Contains(string(c.Promise.Data), `"crane":71,`) {
			return kind.Result{Ending: kind.Done}
		}
		return kind.Result{Ending: kind.NotSent}
	})
	for i := range 400 {
		crane := 7 + i%dead
		if i == 200 {
			crane = 71
		}
		data := fmt.Appendf(nil, `{"box":"b%d","crane":%d,"row":%d}`, i, crane, i/7%5)
		promise := &tesselv1.Promise{Action: "lift", Data: data}
		if named {
			promise.Destination = fmt.Sprint(crane)
		}
		a.save(fmt.Sprint(other, i%subjects), script{Opens: []*tesselv1.Promise{promise}})
		pass(time.Millisecond)
	}
	pass(time.Minute)
	_, done, _ = to.record()
	return done
}

func TestTheOneSoundCraneIsCalledAmongDeadOnes(t *testing.T) {
	for _, subjects := range []int{1, 30, 400} {
		for _, dead := range []int{1, 50} {
			t.Run(fmt.Sprint(subjects, "/", dead), func(t *testing.T) {
				run(t, func(t *testing.T, s *site) { require.Equal(t, 1, s.oweAmongCranes(subjects, dead, true)) })
			})
		}
	}
}

func TestAProbeFindsTheCommitmentThatIsUnlikeThoseThatFailed(t *testing.T) {
	for _, subjects := range []int{1, 30, 400} {
		for _, dead := range []int{1, 3} {
			t.Run(fmt.Sprint(subjects, "/", dead), func(t *testing.T) {
				run(t, func(t *testing.T, s *site) { require.Equal(t, 1, s.oweAmongCranes(subjects, dead, false)) })
			})
		}
	}
}

func TestASubjectsCommitmentsThatHaveFailedTakeTurnsToProbe(t *testing.T) {
	for repeat, ending := range map[tesselv1.Repeat]kind.Ending{0: kind.NotSent, tesselv1.Repeat_DEDUPLICATED: kind.Unknown} {
		t.Run(repeat.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				c := &cranes{ending: ending, after: time.Second, back: time.Now().Add(5 * time.Minute)}
				a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = c; declaring(repeat)(cfg) })
				var opens []*tesselv1.Promise
				for _, crane := range []string{"dead", "dead", "dead", "sound", "dead"} {
					opens = append(opens, &tesselv1.Promise{Action: "lift", Repeat: repeat, Data: []byte(crane)})
				}
				a.save(box, script{Opens: opens})
				pass(time.Until(c.back) + 5*32*time.Second)
				require.EqualValues(t, 1, c.done.Load(), "those in front take every probe")
			})
		})
	}
}

// closingCranes answers each check by closing the key.
type closingCranes struct{ *cranes }

func (closingCranes) CanCheck() bool { return true }

func (closingCranes) Check(context.Context, *tesselv1.Commitment) kind.Result {
	return kind.Result{Ending: kind.Failed}
}

func TestASubjectsCommitmentsThatGetFreshKeysTakeTurnsToProbe(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		c := &cranes{ending: kind.Unknown, back: time.Now().Add(5 * time.Minute)}
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = closingCranes{c} })
		var opens []*tesselv1.Promise
		for _, crane := range []string{"dead", "dead", "dead", "sound", "dead"} {
			opens = append(opens, &tesselv1.Promise{Action: "lift", Data: []byte(crane)})
		}
		a.save(box, script{Opens: opens})
		pass(time.Until(c.back) + 5*32*time.Second)
		require.EqualValues(t, 1, c.done.Load(), "those in front take every probe")
	})
}

func TestACommitmentThatIsAlwaysAskedToWaitLeavesProbesToTheNext(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		back := time.Now().Add(time.Second)
		a, to := s.startWith(func(c *tesselv1.Commitment) kind.Result {
			switch {
			case len(c.Promise.Data) > 0:
				return kind.Result{Ending: kind.NotSent, RetryAfter: 2 * time.Second}
			case time.Now().Before(back):
				return kind.Result{Ending: kind.NotSent}
			}
			return kind.Result{Ending: kind.Done}
		})
		a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: []byte("busy")}, {Action: "lift"}}})
		pass(10 * time.Second)
		_, done, _ := to.record()
		require.Equal(t, 1, done)
	})
}

// cranes is an action that serves many. Only one of them is sound.
type cranes struct {
	subjects, commitments int
	// The others fail like this, after so long.
	ending kind.Ending
	after  time.Duration
	repeat tesselv1.Repeat
	// The sound one fails too, until it is back.
	back time.Time
	done atomic.Int64
}

func (c *cranes) Do(ctx context.Context, owed *tesselv1.Commitment) kind.Result {
	if string(owed.Promise.Data) == "sound" && !time.Now().Before(c.back) {
		c.done.Add(1)
		return kind.Result{Ending: kind.Done}
	}
	syncx.Sleep(ctx, c.after)
	return kind.Result{Ending: c.ending}
}

func (*cranes) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }
func (*cranes) CanCheck() bool                                          { return false }

// owe opens the commitments once a breaker is open. One in every so many is for the sound crane, and the rest for two dead ones.
func (c *cranes) owe(s *site, every int) {
	a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = c; declaring(c.repeat)(cfg) })
	a.save(box, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Destination: "0", Repeat: c.repeat}}, 3)})
	pass(c.after + time.Second)
	opens := make([]*tesselv1.Promise, c.commitments)
	for i := range opens {
		if opens[i] = (&tesselv1.Promise{Action: "lift", Destination: fmt.Sprint(i % 2), Repeat: c.repeat}); i%every == every*9/10 {
			opens[i].Destination, opens[i].Data = "sound", []byte("sound")
		}
	}
	for i, some := range slices.Collect(slices.Chunk(opens, min(c.commitments/c.subjects, 100))) {
		a.save(fmt.Sprint(other, i%c.subjects), script{Opens: some})
	}
}

func TestTwoDeadCranesBehindASharedActionHoldUpNoOther(t *testing.T) {
	for _, subjects := range []int{1, 20, 300} {
		for _, after := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(subjects, "/", after), func(t *testing.T) {
				run(t, func(t *testing.T, s *site) {
					c := &cranes{subjects: subjects, commitments: 300, ending: kind.NotSent, after: after}
					if after > 0 {
						c.ending, c.repeat = kind.Unknown, tesselv1.Repeat_DEDUPLICATED
					}
					c.owe(s, 30)
					pass(30 * time.Second)
					require.EqualValues(t, 10, c.done.Load(), "they wait behind the dead cranes")
				})
			})
		}
	}
}

func TestACraneThatComesBackDoesNotWaitForOneThatStaysDead(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		c := &cranes{subjects: 1, commitments: 500, ending: kind.NotSent, back: time.Now().Add(25 * time.Second)}
		c.owe(s, c.commitments)
		pass(time.Until(c.back) + 15*time.Second)
		require.EqualValues(t, 1, c.done.Load(), "it waits behind the dead crane")
	})
}

func TestACraneWhoseCallsAreSlowToFailHoldsUpNoOther(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		c := &cranes{subjects: 400, commitments: 400, ending: kind.NotSent, after: 10 * time.Second}
		c.owe(s, 400)
		pass(time.Minute)
		require.EqualValues(t, 1, c.done.Load(), "it waits behind the dead crane")
	})
}

func TestTwoCranesWhoseCallsAreSlowToFailHoldUpNoOther(t *testing.T) {
	for _, subjects := range []int{1, 20, 300} {
		t.Run(fmt.Sprint(subjects), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				c := &cranes{subjects: subjects, commitments: 300, ending: kind.NotSent, after: 10 * time.Second}
				c.owe(s, 30)
				pass(30 * time.Second)
				require.EqualValues(t, 10, c.done.Load(), "they wait behind the dead cranes")
			})
		})
	}
}

func TestACraneWhoseCallsEndInDoubtHoldsUpNoOther(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		c := &cranes{subjects: 400, commitments: 400, ending: kind.Unknown}
		c.owe(s, 400)
		pass(time.Minute)
		require.EqualValues(t, 1, c.done.Load(), "it waits behind the dead crane")
	})
}

func TestACommitmentThatHasFailedDoesNotWaitBehindLaterOnes(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		c := &cranes{ending: kind.NotSent, back: time.Now().Add(time.Second)}
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = c })
		a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: []byte("sound")}}})
		for range 600 {
			a.save(other, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Data: []byte("dead")}}, 4)})
			pass(time.Second)
		}
		require.EqualValues(t, 1, c.done.Load(), "later ones take every probe")
	})
}

// slowCrane asks its first call to wait a second. A call with a payload takes a minute.
type slowCrane struct {
	*crane
	asked *atomic.Bool
}

func (p slowCrane) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if !p.asked.Swap(true) {
		return kind.Result{Ending: kind.NotSent, RetryAfter: time.Second}
	}
	if len(c.Promise.Data) > 0 {
		syncx.Sleep(ctx, time.Minute)
	}
	return p.crane.Do(ctx, c)
}

func TestTwoSlowCallsHoldUpNoOtherLongAfterAnOutage(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = slowCrane{s.crane, new(atomic.Bool)} })
		first := a.owe()
		pass(time.Hour)
		require.Equal(t, fulfilled, s.commitment(box, first).State)
		a.save(other, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Data: []byte("slow")}}, 2)})
		quick := a.owe()
		pass(10 * time.Second)
		require.Equal(t, fulfilled, s.commitment(box, quick).State, "it waits behind the slow calls")
	})
}

func TestSlowCallsHoldUpTheirOwnDestinationOnlyForSeconds(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		asked := new(atomic.Bool)
		asked.Store(true)
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = slowCrane{s.crane, asked} })
		a.save(other, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Data: []byte("slow")}}, 100)})
		quick := a.owe()
		pass(10 * time.Second)
		require.Equal(t, fulfilled, s.commitment(box, quick).State)
	})
}

func TestCranesThatHangLeaveRoomForASoundOneOfTheSameSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		c := &cranes{ending: kind.Unknown, after: time.Hour}
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = c })
		for i := range 20 {
			a.save(box, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Destination: fmt.Sprint(i)}}, 300)})
		}
		pass(70 * time.Second)
		require.LessOrEqual(t, a.Stats().Actions, int64(2048))
		require.Equal(t, tesselv1.Breaker_SLOW, a.Breakers()[0].Trouble)
		a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Destination: "sound", Data: []byte("sound")}}})
		pass(time.Millisecond)
		require.EqualValues(t, 1, c.done.Load())
	})
}

func TestAWaitHoldsOnlyTheDestinationThatAskedForIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, to := s.startWith(func(c *tesselv1.Commitment) kind.Result {
			if c.Promise.Destination == "busy" {
				return tryLater(time.Minute)
			}
			return kind.Result{Ending: kind.Done}
		})
		for _, crane := range []string{"busy", "busy", "sound", ""} {
			a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Destination: crane}}})
			pass(time.Second)
		}
		calls, done, _ := to.record()
		require.Equal(t, []int{3, 2}, []int{len(calls), done})
		require.Equal(t, "busy", a.Breakers()[0].Destination)
	})
}

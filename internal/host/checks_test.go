package host_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// closingCrane closes each key that it is asked about, whether or not its answer arrives, and refuses it from then on.
type closingCrane struct {
	*crane
	closed *sync.Map
}

func (s *site) closingCrane() func(*host.Config) {
	c := closingCrane{s.crane, new(sync.Map)}
	return func(config *host.Config) { config.Kinds[0].Performers["lift"] = c }
}

func (c closingCrane) Do(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	if _, closed := c.closed.Load(commitment.IdempotencyKey); closed && kind.Ending(c.ending.Load()) != kind.Unknown {
		return kind.Result{Ending: kind.Failed, Reason: "the key is closed"}
	}
	return c.crane.Do(ctx, commitment)
}

func (c closingCrane) Check(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	c.closed.Store(commitment.IdempotencyKey, true)
	return c.crane.Check(ctx, commitment)
}

func TestAKeyThatWasClosedBeforeItsDoubtWasSavedIsNotUsedAgain(t *testing.T) {
	for name, loseDoubt := range map[string]func(s *site, b *node, crane func(*host.Config)){
		"the host that checked is fenced": func(s *site, b *node, crane func(*host.Config)) {
			s.start("c", crane)
			s.fence(b, true)
		},
		"it must record the doubt again": func(_ *site, b *node, _ func(*host.Config)) {
			b.setRefuse(func(*pb.Command) *pb.Result {
				b.refuse.Store(nil)
				return &pb.Result{Verdict: pb.Verdict_BROKEN_CHAIN}
			})
			b.commands.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				crane := s.closingCrane()
				a := s.start("a", crane)
				s.crane.ends(kind.NotSent)
				s.crane.busy.shut()
				id := a.owe()
				synctest.Wait()
				s.crane.ends(kind.Done)
				require.NoError(t, a.HandOver(t.Context(), box, "", "moved"))
				b := s.start("b", crane)
				b.save(box, script{})
				b.commands.shut()
				s.fence(a, true)
				pass(time.Second)
				require.Positive(t, s.crane.checks.Load())

				loseDoubt(s, b, crane)
				pass(50 * time.Millisecond)
				s.crane.busy.open()
				pass(time.Minute)
				require.EqualValues(t, 1, requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1).FreshKeys)
			})
		})
	}
}

func TestAServerChecksAnOnBoardActionUnlessItIsHarmless(t *testing.T) {
	for repeat, want := range map[tesselv1.Repeat]tesselv1.CommitmentState{tesselv1.Repeat_DEDUPLICATED: fulfilled, tesselv1.Repeat_HARMLESS: inDoubt} {
		t.Run(repeat.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				const tractor, id = 77, "haul"
				begin := &tesselv1.Begin{Host: &tesselv1.Host{Name: "t1", Class: tesselv1.HostClass_TRACTOR, Boot: tractor, LeaseMs: 1000}}
				entry := &tesselv1.Entry{Position: 1, Epoch: 1, Run: tractor, Begin: begin, Commitments: []*tesselv1.CommitmentChange{
					st.Open(id, &tesselv1.Promise{Action: "lift", Repeat: repeat, OnBoard: true}), st.Release(id),
				}}
				origin := chain.Origin(box)
				s.accept(&pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Subject: box, PreviousHash: origin[:], Entry: pb.Encode(entry)}}})
				s.crane.finds(kind.Done)
				s.start("a", declaring(repeat))
				s.takeOver(box)
				pass(time.Minute)
				require.Equal(t, want, s.commitment(box, id).State)
				require.Equal(t, want == fulfilled, s.crane.checks.Load() > 0)
				require.Zero(t, s.crane.tries.Load())
			})
		})
	}
}

func TestAHarmlessActionIsNotCancelledByAKeyThatItsOwnCheckClosed(t *testing.T) {
	for _, want := range []tesselv1.CommitmentState{fulfilled, cancelled} {
		t.Run(want.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.ends(kind.Unknown)
				id := s.start("a", s.closingCrane(), declaring(tesselv1.Repeat_HARMLESS)).oweWith(tesselv1.Repeat_HARMLESS)
				pass(10 * time.Minute)
				require.Positive(t, s.crane.checks.Load())
				s.crane.ends(map[tesselv1.CommitmentState]kind.Ending{fulfilled: kind.Done, cancelled: kind.Failed}[want])
				pass(2 * time.Minute)
				s.crane.finds(kind.Failed)
				pass(2 * time.Minute)
				c := s.commitment(box, id)
				require.Equal(t, want, c.State, c)
				require.EqualValues(t, 1, c.FreshKeys)
			})
		})
	}
}

func TestAHarmlessActionThatWasRestoredKeepsItsKeyOpen(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		s.crane.finds(kind.Failed)
		s.start("a", s.closingCrane(), declaring(tesselv1.Repeat_HARMLESS))
		echo := queued("q", script{Opens: []*tesselv1.Promise{{Action: "lift", Repeat: tesselv1.Repeat_HARMLESS}}}, time.Hour)
		echo.EchoMs = 1000
		s.post(echo)
		pass(10 * time.Minute)
		id := s.describe(box).Owes[0].Id
		s.crane.ends(kind.Done)
		pass(2 * time.Minute)
		c := s.commitment(box, id)
		require.True(t, c.Reopened)
		require.Equal(t, fulfilled, c.State, c)
	})
}

// deafCrane leaves each call in doubt, and answers no check.
type deafCrane struct{ asked *sync.Map }

func (deafCrane) Do(context.Context, *tesselv1.Commitment) kind.Result {
	time.Sleep(time.Second)
	return kind.Result{}
}

func (c deafCrane) Check(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	c.asked.Store(commitment.Id, true)
	<-ctx.Done()
	return kind.Result{}
}

func TestASubjectsDoubtsTakeTurnsWhileTheirChecksHang(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const doubts = 250
		crane := deafCrane{new(sync.Map)}
		a := s.start("a", func(c *host.Config) { c.Kinds[0].Performers["lift"], c.WithoutBreakers = crane, true })
		a.save(box, script{Opens: slices.Repeat(lift.Opens, doubts)})
		pass(3*time.Minute + 10*time.Second) // Each minute has room for 64.
		asked := 0
		for range crane.asked.Range {
			asked++
		}
		require.Equal(t, doubts, asked)
	})
}

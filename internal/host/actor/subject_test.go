package actor_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/actor"
)

var stale = &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, "not now")}

// awake returns a rig whose subject holds its first epoch, with one entry saved.
func awake(t *testing.T) *rig {
	r := newRig(t)
	r.send("first")
	require.Equal(t, actor.EndWaiting, r.turns())
	r.turns(r.loaded(new(pb.Image)))
	require.NotNil(t, r.answer(pb.Accepted).Begin)
	require.Equal(t, actor.EndBare, r.turns())
	require.Equal(t, []actor.Hold{{By: r, Run: run}}, effects[actor.Hold](r))
	r.mover.decided = nil
	return r
}

func TestACommitmentIsSavedThenCalledThenSettled(t *testing.T) {
	r := awake(t)
	request := r.send("move")
	require.Equal(t, actor.EndWaiting, r.turns())
	require.Empty(t, r.calls, "nothing starts before its release is saved")
	require.NotContains(t, r.receipts, request)

	opening := r.answer(pb.Accepted)
	require.Equal(t, actor.EndWaiting, r.turns())
	require.True(t, opening.Commitments[1].GetRelease())
	require.Equal(t, opening.Position, r.receipts[request].Position)
	require.Equal(t, []actor.Notice{{Commitment: opening.Commitments[0].Id, Opened: true}}, r.notices)

	require.True(t, r.call(kind.Done))
	r.turns()
	require.Len(t, r.notices, 1, "nobody is told of a settlement before it is saved")
	r.answer(pb.Accepted)
	require.Equal(t, actor.EndBare, r.turns())
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, r.notices[1].Settlement.State)
	require.Equal(t, []string{"move", "settled"}, r.mover.decided)
	require.Zero(t, r.counts)
	require.Empty(t, r.others)
}

func TestARejectedStepUndoesThoseBehindItWhichAreDecidedAgainInOrder(t *testing.T) {
	r := awake(t)
	r.send("move")
	r.send("second")
	r.turns()
	r.answer(stale)
	r.send("third")
	r.turns()
	require.Empty(t, r.loads, "it loads only once all its steps have their results")
	r.answer(stale)
	r.turns()
	require.Empty(t, r.calls)
	require.Zero(t, r.counts)

	r.answerLookups()
	r.turns(r.loaded(held(1)))
	require.Equal(t, []string{"move", "second", "move", "second", "third"}, r.mover.decided)
	require.EqualValues(t, 2, r.answer(pb.Accepted).Position)
}

func TestAFencedSubjectStartsNothingMoreAndReportsItsSavedRelease(t *testing.T) {
	r := awake(t)
	r.send("move")
	r.turns()
	r.answer(pb.Accepted)
	lost := r.send("second")
	r.turns()
	r.answer(&pb.Result{Verdict: pb.Verdict_FENCED})
	require.Equal(t, actor.EndEmpty, r.turns())

	require.False(t, r.call(kind.Done))
	require.Equal(t, tesselv1.Status_UNKNOWN, r.receipts[lost].Status)
	require.Equal(t, []actor.Hold{{By: r}}, effects[actor.Hold](r))
	require.True(t, effects[actor.PostReport](r)[0].Report.GetUnstarted())
}

func TestARequestFollowsTheMessagesWhoseWakesCameBeforeIt(t *testing.T) {
	r := awake(t)
	r.mail().Woken = true
	r.send("request")
	r.turns()
	require.Empty(t, r.mover.decided)

	read := effects[*actor.Read](r)[0]
	message := &tesselv1.InboxItem{Sequence: 1, Item: &tesselv1.InboxItem_Message{Message: &tesselv1.Delivery{Command: "message", From: "yard/box/2"}}}
	read.Answer = &pb.Answer{Answer: &pb.Answer_Inbox{Inbox: &pb.Inbox{Items: []*tesselv1.InboxItem{message}}}}
	r.turns(read)
	require.Equal(t, []string{"message", "request"}, r.mover.decided)
}

func TestACallThatWasNotSentIsReleasedAgainWhenItsAlarmRings(t *testing.T) {
	r := awake(t)
	r.send("move")
	r.turns()
	r.answer(pb.Accepted)
	r.turns()
	r.call(kind.NotSent)
	r.turns()
	require.True(t, r.answer(pb.Accepted).Commitments[0].GetHandBack())
	require.Equal(t, actor.EndIdle, r.turns())
	require.Empty(t, r.steps)

	r.uptime = effects[actor.SetAlarm](r)[0].At
	r.turns(actor.Rang{At: r.uptime})
	require.True(t, r.answer(pb.Accepted).Commitments[0].GetRelease())
}

// journal is as much of a shard as one subject's random events need.
type journal struct {
	position uint64
	owed     []*tesselv1.Commitment
}

func (j *journal) save(entry *tesselv1.Entry) {
	j.position = entry.Position
	for _, change := range entry.Commitments {
		if i := slices.IndexFunc(j.owed, func(c *tesselv1.Commitment) bool { return c.Id == change.Id }); i < 0 {
			j.owed = append(j.owed, commitment.Fold(nil, box, change, entry))
		} else if j.owed[i] = commitment.Fold(j.owed[i], box, change, entry); j.owed[i].State.Settled() {
			j.owed = slices.Delete(j.owed, i, i+1)
		}
	}
}

func (j *journal) image() *pb.Image {
	image := held(j.position)
	for _, c := range j.owed {
		image.Commitments = append(image.Commitments, c.CloneVT())
	}
	return image
}

func TestEventsInAnyOrderAnswerEachRequestAndCallEachSavedReleaseOnce(t *testing.T) {
	for seed := range uint64(200) {
		r, random, j := awake(t), rand.New(rand.NewPCG(seed, 0)), &journal{position: 1}
		called, doomed, moves := map[string]bool{}, 0, 0
		for round := 0; round < 100 || len(r.receipts) < r.requests || len(j.owed)+len(r.steps) > 0; round++ {
			require.Less(t, round, 5000, "seed %d makes no headway", seed)
			switch choice := random.IntN(6); {
			case choice == 0 && round < 100:
				r.send([]string{"move", "note"}[random.IntN(2)])
			case choice == 1 && len(r.calls) > 0:
				c := r.calls[0].Commitment
				require.True(t, slices.ContainsFunc(j.owed, func(saved *tesselv1.Commitment) bool { return commitment.Under(saved, c.Release) }), "seed %d", seed)
				require.False(t, called[c.Id], "seed %d", seed)
				called[c.Id] = r.call(kind.Done)
			case choice == 2 && len(r.loads) > 0:
				r.mail().Add(r.loaded(j.image()))
			case choice == 3:
				r.answerLookups()
				r.uptime += time.Millisecond
				r.mail().Add(actor.Rang{At: r.uptime})
			case len(r.steps) == 0:
			case doomed > 0 || round < 100 && random.IntN(20) == 0:
				// All that is decided before the subject hears of it follows a step that is not there.
				r.answer(stale)
				r.turns()
				doomed = len(r.steps)
			default:
				entry := r.answer(pb.Accepted)
				require.Equal(t, j.position+1, entry.Position, "seed %d", seed)
				if j.save(entry); len(entry.Events) > 0 && entry.Events[0].Type == "move" {
					moves++
				}
			}
			if random.IntN(3) > 0 {
				r.turns()
			}
		}
		require.Equal(t, actor.EndIdle, max(r.turns(), actor.EndIdle), "seed %d", seed)
		require.Len(t, called, moves, "seed %d", seed)
		require.Zero(t, r.counts, "seed %d", seed)
	}
}

func TestThePackageHasNoGoroutineLockOrClock(t *testing.T) {
	barred := []string{"sync.Mutex", "sync.RWMutex", "sync.WaitGroup", "time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "syncx.Sleep", "base.Await"}
	names, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt:
				t.Errorf("%s has a %T", name, node)
			case *ast.SelectorExpr:
				if of, is := node.X.(*ast.Ident); is {
					require.NotContains(t, barred, of.Name+"."+node.Sel.Name, name)
				}
			}
		}
	}
}

package route_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/routing/route"
)

var post = &pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: "s/k/a"}}}

func TestARefusalIsBelievedOnlyIfNoOtherCopyCanLand(t *testing.T) {
	linked(t, func(t *testing.T, worker *route.Router, l *leader) {
		full := &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.InboxFull, "full")}
		l.results = map[int64]*pb.Result{1: full, 2: nil, 3: full, 4: nil}

		result, err := worker.Command(t.Context(), 0, post)
		require.NoError(t, err)
		require.Equal(t, full.Refusal.Code, result.Refusal.Code)

		_, err = worker.Command(t.Context(), 0, post)
		require.True(t, refusal.Is(err, refusal.Unknown), err)

		result, err = worker.Command(t.Context(), 0, post)
		require.NoError(t, err)
		require.Equal(t, pb.Verdict_ACCEPTED, result.Verdict)
	})
}

func TestACommandIsNotSentAgainOnceItsCallerHasGone(t *testing.T) {
	linked(t, func(t *testing.T, worker *route.Router, l *leader) {
		l.results = map[int64]*pb.Result{1: nil}
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Millisecond)
		defer cancel()
		_, err := worker.Command(ctx, 0, post)
		require.True(t, refusal.Is(err, refusal.Unknown), err)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, l.commands.Load())
	})
}

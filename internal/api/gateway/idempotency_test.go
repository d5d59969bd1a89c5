package gateway_test

import (
	"cmp"
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAnIdempotencyKeyMayBeQuotedOrBare(t *testing.T) {
	w := newWeb(t)
	const send = "POST /v1/subjects/" + tractor
	for header, id := range map[string]string{`"job 1"`: "job 1", `"a\"b\\"`: `a"b\`, `"open`: `"open`, `"a"b"`: `"a"b"`, `"\n"`: `"\n"`} {
		before := w.site.Length(tractor)
		first := w.do(send, `{"command":"c"}`, "Idempotency-Key", header)
		require.Equal(t, http.StatusOK, first.status, first.body)
		require.Equal(t, first.body, w.do(send, `{"command":"c"}`, "Idempotency-Key", id).body)
		w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: id, Command: "c"})
		require.Equal(t, before+1, w.site.Length(tractor), header)
	}
	require.Equal(t, http.StatusOK, w.do(send, `{"command":"c","request_id":"x"}`, "Idempotency-Key", `"x"`).status)
	require.Equal(t, http.StatusOK, w.do(send, `{"command":"c","request_id":"\"y\""}`, "Idempotency-Key", `"y"`).status)
	w.requireError(w.do(send, `{"command":"c"}`, "Idempotency-Key", `""`), http.StatusBadRequest, refusal.Invalid)
}

func TestARetryFindsTheRequestThatRanWithItsQuotes(t *testing.T) {
	w := newWeb(t)
	w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: `"job"`, Command: "c"})
	require.Equal(t, http.StatusOK, w.do("POST /v1/subjects/"+tractor, `{"command":"c"}`, "Idempotency-Key", `"job"`).status)
	require.EqualValues(t, 1, w.site.Length(tractor))
}

func TestAKeyKeepsItsQuotesWhileATractorOfTheFirstReleaseWould(t *testing.T) {
	w := newWeb(t)
	w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: "earlier", Command: "c"})
	w.backend.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
		answer, err := w.site.Query(ctx, shard, q)
		outcome := cmp.Or(answer.GetOutcome().CloneVT(), new(pb.Outcome))
		outcome.FirstReleaseTractor = true
		return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: outcome}}, err
	})
	for _, key := range []string{`"earlier"`, `"job"`} {
		require.Equal(t, http.StatusOK, w.do("POST /v1/subjects/"+tractor, `{"command":"c"}`, "Idempotency-Key", key).status)
	}
	w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: `"job"`, Command: "c"}) // As that tractor would.
	require.EqualValues(t, 2, w.site.Length(tractor))
}

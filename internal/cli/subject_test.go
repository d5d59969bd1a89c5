package cli

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
)

// answering gives every request one status.
type answering struct {
	tesselv1.SubjectsClient
	status tesselv1.Status
}

func (a answering) GetOutcome(context.Context, *tesselv1.GetOutcomeRequest, ...grpc.CallOption) (*tesselv1.Receipt, error) {
	return &tesselv1.Receipt{Status: a.status}, nil
}

func TestARejectedRequestIsNoSuccess(t *testing.T) {
	for status, want := range map[tesselv1.Status]int{
		tesselv1.Status_SAVED: exitOK, tesselv1.Status_QUEUED: exitOK, tesselv1.Status_PROVISIONAL: exitOK, tesselv1.Status_REJECTED: exitRefused,
	} {
		var out bytes.Buffer
		r, exit := &remote{Reader: paging.Reader{API: answering{status: status}}, json: true, out: &out}, exitOK
		if err := r.report(r.outcome(t.Context(), new(tesselv1.GetOutcomeRequest))); err != nil {
			exit = exitCode(t.Context(), failure{err})
		}
		require.Equal(t, want, exit, status)
		require.JSONEq(t, `{"status":"`+status.String()+`"}`, out.String())
	}
}

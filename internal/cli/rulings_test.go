package cli

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// fifthServer has one long action in doubt, and takes any ruling, as version 5 does one whose report_by it does not know.
type fifthServer struct {
	tesselv1.UnimplementedSubjectsServer
	// laterReport comes just after the first look.
	laterReport    bool
	inbox          []*tesselv1.InboxItem
	unlisted       uint32
	looks, rulings atomic.Int64
}

func (*fifthServer) SendStream(stream tesselv1.Subjects_SendStreamServer) (err error) {
	for ; err == nil; time.Sleep(apiwire.Heartbeat) {
		err = stream.Send(&tesselv1.ReceiptBatch{Routes: &tesselv1.Routes{Site: "north", Self: -1}, Version: 5})
	}
	return err
}

func (s *fifthServer) GetCommitment(_ context.Context, req *tesselv1.GetCommitmentRequest) (*tesselv1.Commitment, error) {
	reportBy := &timestamppb.Timestamp{Seconds: 1}
	if s.looks.Add(1) > 1 && s.laterReport {
		reportBy.Seconds++
	}
	return &tesselv1.Commitment{Subject: req.Subject, Id: req.Id, State: tesselv1.CommitmentState_IN_DOUBT, Acceptance: &tesselv1.Acceptance{ReportBy: reportBy}}, nil
}

func (s *fifthServer) Describe(context.Context, *tesselv1.DescribeRequest) (*tesselv1.Description, error) {
	return &tesselv1.Description{Inbox: s.inbox, InboxCount: uint32(len(s.inbox)) + s.unlisted}, nil
}

func (s *fifthServer) ResolveCommitment(_ context.Context, req *tesselv1.ResolveCommitmentRequest) (*tesselv1.Decided, error) {
	s.rulings.Add(1)
	return &tesselv1.Decided{Commitment: &tesselv1.Commitment{State: req.State, Settlement: &tesselv1.Settlement{Basis: tesselv1.Basis_RULING}}}, nil
}

func TestAFileCancelsALongActionAtVersion5UnlessItWasReportedSince(t *testing.T) {
	reportOn := func(id string) []*tesselv1.InboxItem {
		return []*tesselv1.InboxItem{{Item: &tesselv1.InboxItem_Report{Report: &tesselv1.Report{Commitment: id}}}}
	}
	for _, one := range []struct {
		server  *fifthServer
		said    string
		rulings int64
	}{
		{new(fifthServer), "1 ruled", 1},
		{&fifthServer{inbox: reportOn("2")}, "1 ruled", 1},
		{&fifthServer{laterReport: true}, "was reported under way", 0},
		{&fifthServer{inbox: reportOn("1")}, "may wait for its holder", 0},
		{&fifthServer{unlisted: 1}, "may wait for its holder", 0},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		old, server := one.server, grpc.NewServer()
		tesselv1.RegisterSubjectsServer(server, old)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)

		var out strings.Builder
		file := strings.NewReader("subject,id,report_by,ruling,reason\nnorth/log/a,1,1970-01-01T00:00:01Z,cancelled,I looked\n")
		Run(t.Context(), []string{"commitment", "resolve-many", "--file", "-", "--yes", "--server", listener.Addr().String()}, file, &out, &out)
		require.Contains(t, out.String(), one.said)
		require.Equal(t, one.rulings, old.rulings.Load())
	}
}

func TestADryRunPlansNoRowThatTheSiteRefuses(t *testing.T) {
	knownbug.Expect(t, "the dry run planned it")
	tessel := withDoubts(t, &tesselv1.Commitment{Id: "1", Abandonments: 1})
	const file = "subject,id,ruling,reason\nnorth/log/a,1,cancelled,I looked\n"
	_, out := tessel(file, "resolve-many", "--file", "-", "--yes")
	require.Contains(t, out, "servers were abandoned")
	_, out = tessel(file, "resolve-many", "--file", "-", "--dry-run")
	require.Contains(t, out, "servers were abandoned", "the dry run planned it")
}

func TestADryRunFillsInARowThatWasOpenedAfterTheLastAbandonment(t *testing.T) {
	knownbug.Expect(t, "the row was left blank")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site := gatewaytest.NewSite()
	site.Put(&tesselv1.Commitment{Subject: "north/log/a", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, Abandonments: 1})
	backend, _ := gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north"}, listener)
	backend.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
		answer, err := site.Query(ctx, shard, q)
		if err == nil {
			answer.ForcingsBeforeOpening = 1
		}
		return answer, err
	})
	var out strings.Builder
	args := []string{"commitment", "resolve-many", "cancelled", "--all", "--reason", "I looked", "--dry-run", "--server", listener.Addr().String()}
	require.Zero(t, Run(t.Context(), args, nil, &out, &out), out.String())
	require.Contains(t, out.String(), "planned    cancelled", "the row was left blank")
}

func TestNoRulingCancelsPastAWaitingReportBeforeTheFinish(t *testing.T) {
	for waitsFor, said := range map[string]string{"1": "may wait for its holder", "2": "1 pending"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		site := gatewaytest.NewSite()
		site.Put(&tesselv1.Commitment{
			Subject: "north/log/a", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, Acceptance: &tesselv1.Acceptance{ReportBy: &timestamppb.Timestamp{Seconds: 1}},
		})
		backend, _ := gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north"}, listener)
		backend.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
			if q.GetDescribe() != nil {
				inbox := []*tesselv1.InboxItem{{Item: &tesselv1.InboxItem_Report{Report: &tesselv1.Report{Commitment: waitsFor}}}}
				return &pb.Answer{Answer: &pb.Answer_Description{Description: &tesselv1.Description{Inbox: inbox, InboxCount: 1}}}, nil
			}
			answer, err := site.Query(ctx, shard, q)
			if err == nil {
				answer.JudgedBy = 5
			}
			return answer, err
		})
		var out strings.Builder
		file := strings.NewReader("subject,id,report_by,ruling,reason\nnorth/log/a,1,1970-01-01T00:00:01Z,cancelled,I looked\n")
		Run(t.Context(), []string{"commitment", "resolve-many", "--file", "-", "--yes", "--server", listener.Addr().String()}, file, &out, &out)
		require.Contains(t, out.String(), said)
	}
}

package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// rig is a gateway and a stock gRPC client, on fake time.
type rig struct {
	*testing.T
	site    *gatewaytest.Site
	backend *gatewaytest.Backend
	gateway *gateway.Gateway
	net     env.Network
	conn    *grpc.ClientConn
	api     tesselv1.SubjectsClient
}

func inRig(t *testing.T, test func(*rig), adjust ...func(*gateway.Config)) {
	synctest.Test(t, func(t *testing.T) {
		network := fault.NewMemNetwork(1, time.Microsecond, time.Microsecond)
		listener, err := network.Boot("server").Listen("server:1")
		require.NoError(t, err)
		r := &rig{T: t, site: gatewaytest.NewSite(), net: network.Boot("client")}
		r.backend, r.gateway = gatewaytest.Serve(t, r.site, &tesselv1.Routes{Site: "north"}, listener, adjust...)
		r.conn, err = grpc.NewClient("passthrough:///server:1", grpc.WithContextDialer(r.net.Dial),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
		require.NoError(t, err)
		defer r.conn.Close()
		r.api = tesselv1.NewSubjectsClient(r.conn)
		test(r)
	})
}

func (r *rig) requireCode(want refusal.Code, err error) {
	r.Helper()
	refused, answered := apiwire.FromStatus(err)
	require.True(r, answered, "%v", err)
	require.Equal(r, string(want), refused.Code, refused.Reason)
}

func TestReflection(t *testing.T) {
	inRig(t, func(r *rig) {
		stream, err := reflection.NewServerReflectionClient(r.conn).ServerReflectionInfo(r.Context())
		require.NoError(r, err)
		require.NoError(r, stream.Send(&reflection.ServerReflectionRequest{
			MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tessel.v1.Subjects"},
		}))
		answer, err := stream.Recv()
		require.NoError(r, err)
		require.NotEmpty(r, answer.GetFileDescriptorResponse().GetFileDescriptorProto())
	})
}

func TestASendWithoutAnAnswerIsUnknownAndNamesItsID(t *testing.T) {
	inRig(t, func(r *rig) {
		r.backend.OnSend(func(req *tesselv1.SendRequest, _ func(*tesselv1.Receipt)) { r.site.Run(req) })
		_, err := r.api.Send(r.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c"})
		r.requireCode(refusal.Unknown, err)
		require.Equal(r, codes.Unknown, status.Code(err))
		receipt := status.Convert(err).Details()[1].(*tesselv1.Receipt)
		require.Equal(r, tesselv1.Status_UNKNOWN, receipt.Status)
		outcome, err := r.api.GetOutcome(r.Context(), &tesselv1.GetOutcomeRequest{Subject: tractor, RequestId: receipt.RequestId, Sequence: receipt.Sequence})
		require.NoError(r, err)
		require.Equal(r, tesselv1.Status_SAVED, outcome.Status)
	})
}

func TestARequestThatMayQueueGetsATextID(t *testing.T) {
	inRig(t, func(r *rig) {
		receipt, err := r.api.Send(r.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", QueueSeconds: 60})
		require.NoError(r, err)
		_, err = r.api.GetOutcome(r.Context(), &tesselv1.GetOutcomeRequest{Subject: tractor, RequestId: receipt.RequestId})
		require.NoError(r, err)
	})
}

func TestReadsGiveUpButFollowingGoesOn(t *testing.T) {
	inRig(t, func(r *rig) {
		stream, err := r.api.FollowJournal(r.Context(), &tesselv1.ReadJournalRequest{Subject: tractor})
		require.NoError(r, err)
		_, err = stream.Recv()
		require.NoError(r, err)

		r.backend.OnQuery(gatewaytest.NoQuorum)
		_, err = r.api.Describe(r.Context(), &tesselv1.DescribeRequest{Subject: tractor})
		r.requireCode(refusal.Unavailable, err)
		time.Sleep(time.Minute)
		r.site.Run(&tesselv1.SendRequest{Subject: tractor})
		r.backend.OnQuery(r.site.Query)
		var page *tesselv1.JournalPage
		for len(page.GetEntries()) == 0 {
			page, err = stream.Recv()
			require.NoError(r, err)
		}
		require.EqualValues(r, 1, page.Entries[0].Entry.Position)
	})
}

func TestListingPagesOverShards(t *testing.T) {
	inRig(t, func(r *rig) {
		var all []string
		for i := range 40 {
			all = append(all, fmt.Sprint(i))
			r.site.Put(&tesselv1.Commitment{Subject: fmt.Sprint("north/job/", i%20), Id: all[i]})
		}
		list := func(req *tesselv1.ListCommitmentsRequest) (ids []string) {
			for {
				page, err := r.api.ListCommitments(r.Context(), req)
				require.NoError(r, err)
				require.True(r, req.Limit == 0 || len(page.Commitments) <= int(req.Limit))
				for _, c := range page.Commitments {
					ids = append(ids, c.Id)
				}
				if req.PageToken = page.NextPageToken; req.PageToken == "" {
					return ids
				}
			}
		}
		for _, limit := range []uint32{0, 1, 3, 7, 40} {
			require.ElementsMatch(r, all, list(&tesselv1.ListCommitmentsRequest{Limit: limit}))
			require.Equal(r, []string{"3", "23"}, list(&tesselv1.ListCommitmentsRequest{Subject: "north/job/3", Limit: limit}))
		}
	})
}

func TestDecisions(t *testing.T) {
	inRig(t, func(r *rig) {
		set := func(state tesselv1.CommitmentState) {
			r.site.Put(&tesselv1.Commitment{Subject: tractor, Id: "1", State: state})
		}
		ruling := &tesselv1.ResolveCommitmentRequest{Subject: tractor, Id: "1", State: tesselv1.CommitmentState_FULFILLED, By: "kim", Reason: "saw it"}
		wish := &tesselv1.CancelCommitmentRequest{Subject: tractor, Id: "1"}

		set(tesselv1.CommitmentState_OPEN)
		_, err := r.api.ResolveCommitment(r.Context(), ruling)
		r.requireCode(refusal.WrongState, err)
		decided, err := r.api.CancelCommitment(r.Context(), wish)
		require.NoError(r, err)
		require.True(r, decided.Pending)

		set(tesselv1.CommitmentState_IN_DOUBT)
		r.backend.OnCommand(func(*pb.Command) (*pb.Result, error) { return nil, errors.New("lost") })
		_, err = r.api.ResolveCommitment(r.Context(), ruling)
		r.requireCode(refusal.Unknown, err)

		posted := make(chan *tesselv1.Settlement, 2)
		r.backend.OnCommand(func(c *pb.Command) (*pb.Result, error) {
			posted <- c.GetPost().Item.GetRuling().GetSettlement()
			time.AfterFunc(50*time.Millisecond, func() { set(ruling.State) })
			return &pb.Result{}, nil
		})
		for range 2 {
			decided, err = r.api.ResolveCommitment(r.Context(), ruling)
			require.NoError(r, err)
			require.False(r, decided.Pending)
			require.Equal(r, ruling.State, decided.Commitment.State)
		}
		require.Len(r, posted, 1)
		settlement := <-posted
		require.Equal(r, []any{tesselv1.Basis_RULING, "kim", "saw it"}, []any{settlement.Basis, settlement.By, settlement.Reason})
		_, err = r.api.CancelCommitment(r.Context(), wish)
		r.requireCode(refusal.WrongState, err)
	})
}

func TestAStalledConnectionIsClosed(t *testing.T) {
	inRig(t, func(r *rig) {
		for _, start := range []string{"G", "GET /healthz HTTP/1.1\r\n", "PRI * ", "POST /x HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{"} {
			conn, err := r.net.Dial(r.Context(), "server:1")
			require.NoError(r, err)
			_, err = io.WriteString(conn, start)
			require.NoError(r, err)
			require.NoError(r, conn.SetDeadline(time.Now().Add(time.Minute)))
			_, err = io.ReadAll(conn)
			require.NoError(r, err, start)
			require.NoError(r, conn.Close())
		}
	})
}

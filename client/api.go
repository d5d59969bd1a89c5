package client

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// How long a first attempt may take at a server that is not silent, but may be cut off from its peers.
const (
	readPatience     = time.Second
	decisionPatience = 3 * time.Second
	longPatience     = time.Minute
)

// API returns the whole public API. Each call goes from server to server until
// it has an answer or its context ends (without a deadline, after 30 s in which no large
// answer is arriving), and fails with a *tesselv1.Refusal. FollowJournal and FollowFeed resume by themselves
// and have no time limit. SendStream alone is tied to one server: SendAsync is the form that fails over.
func (c *Client) API() tesselv1.SubjectsClient {
	return api{tesselv1.NewSubjectsClient(anyServer{c}), c}
}

// Admin returns the operator's API, whose calls fail over like those of API.
func (c *Client) Admin() tesselv1.AdminClient { return tesselv1.NewAdminClient(anyServer{c}) }

type api struct {
	tesselv1.SubjectsClient
	client *Client
}

func (a api) Send(ctx context.Context, req *tesselv1.SendRequest, _ ...grpc.CallOption) (*tesselv1.Receipt, error) {
	return a.client.Send(ctx, req)
}

// anyServer stands for a connection to the cluster as a whole.
type anyServer struct{ client *Client }

func (a anyServer) Invoke(ctx context.Context, method string, req, reply any, options ...grpc.CallOption) error {
	report, _ := req.(*tesselv1.ReportCommitmentRequest)
	crossing := limits.RoundTrip(len(report.GetData()))
	if _, bounded := ctx.Deadline(); !bounded && apiwire.PatienceOf(ctx) == nil {
		usual := apiwire.WithPatience(ctx, defaultTimeout+crossing)
		defer usual.Close()
		ctx = usual
	}
	decides := method == tesselv1.Subjects_CancelCommitment_FullMethodName || method == tesselv1.Subjects_ResolveCommitment_FullMethodName ||
		method == tesselv1.Subjects_EndEcho_FullMethodName || method == tesselv1.Subjects_ReportCommitment_FullMethodName ||
		method == tesselv1.Subjects_RetryParked_FullMethodName || method == tesselv1.Subjects_DiscardParked_FullMethodName || method == tesselv1.Subjects_DiscardMessages_FullMethodName ||
		strings.HasPrefix(method, "/"+tesselv1.Admin_ServiceDesc.ServiceName) && method != tesselv1.Admin_GetSite_FullMethodName
	if trial, ok := req.(interface{ GetDryRun() bool }); ok && trial.GetDryRun() {
		decides = false
	}
	patience := readPatience
	if decides {
		patience = decisionPatience + crossing
		// Only a deadline lets it hold back a last attempt, whose answer would be cut off.
		if given := apiwire.PatienceOf(ctx); given != nil {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, given.Span)
			defer cancel()
		}
	}
	if method == tesselv1.Admin_AbandonServers_FullMethodName {
		patience = longPatience // It watches the shards for seconds before it answers.
	}
	t := a.client.newTour(req)
	t.decision = newDecision(req)
	err := t.run(ctx, patience, func(s *stay) error {
		proto.Reset(reply.(proto.Message))
		if t.decision != nil {
			return t.decision.attempt(s, method, reply, options)
		}
		err := s.conn.Invoke(s.ctx, method, req, reply, options...)
		if answer, ok := reply.(*tesselv1.ReportCommitmentResponse); ok && answer.Pending && !answer.Provisional {
			s.heldTicks = int(apiwire.PendingAfter / tick)
		}
		return err
	})
	// These may take as long as a decision, since they ask every shard, but they change nothing.
	surveys := method == tesselv1.Admin_GetLoss_FullMethodName || method == tesselv1.Admin_GetExpiry_FullMethodName
	if err != nil && decides && !surveys && t.mayHaveRun && !a.client.rulesOutAll(ctx, req, refusal.From(err)) {
		return refusal.New(refusal.Unknown, "the decision may have been saved, and is safe to repeat: %s", refusal.From(err).Reason)
	}
	return err
}

func (a anyServer) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	switch method {
	case tesselv1.Subjects_FollowJournal_FullMethodName:
		return a.client.journalFollower(ctx), nil
	case tesselv1.Subjects_FollowFeed_FullMethodName:
		return a.client.feedFollower(ctx), nil
	}
	stay, err := a.client.newTour(nil).next(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := stay.conn.NewStream(stay.ctx, desc, method, options...)
	tied := tiedStream{stream, stay}
	if err != nil {
		return nil, tied.fail(err)
	}
	return tied, nil
}

// tiedStream ends when its server breaks or falls silent.
type tiedStream struct {
	grpc.ClientStream
	stay *stay
}

func (s tiedStream) SendMsg(m any) error {
	err := s.ClientStream.SendMsg(m)
	if err == nil || errors.Is(err, io.EOF) { // RecvMsg says why.
		return err
	}
	return s.fail(err)
}

func (s tiedStream) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return s.fail(err)
	}
	return nil
}

func (s tiedStream) fail(err error) error {
	s.stay.leave()
	if errors.Is(err, io.EOF) {
		return err
	}
	refused, answered := apiwire.FromStatus(err)
	if !answered {
		return refusal.New(refusal.Unknown, "the stream broke, and its unanswered requests may have run: %s", refused.Reason)
	}
	return refused
}

package child

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

func inputOf(in *kind.Input) *input {
	return &input{
		Subject: in.Subject, Position: in.Position, Now: in.Now.UnixMilli(), OnBoard: in.OnBoard, TimeInDoubt: in.TimeInDoubt,
		Command: in.Command, Data: string(in.Data), From: in.From, Timer: in.Timer, Late: in.Late, Question: questionOf(in.Question),
	}
}

func owedOf(c *tesselv1.Commitment) *owed {
	p := c.Promise
	return &owed{
		promise: promise{
			ID: c.Id, Action: p.Action, Data: string(p.Data), Key: p.Key, Destination: p.Destination, After: p.After,
			Deadline: millisecondsOf(p.Deadline), NotBefore: millisecondsOf(p.EarliestStart), NotAfter: millisecondsOf(p.LatestStart),
		},
		Version: p.Version, Subject: c.Subject, IdempotencyKey: c.IdempotencyKey, Epoch: c.Release.GetEpoch(), Token: commitment.TokenOf(c), Trace: traceOf(p.Trace),
	}
}

func traceOf(t *tesselv1.Trace) *traceContext {
	if t == nil {
		return nil
	}
	return &traceContext{t.Traceparent, t.Tracestate}
}

func outcomeOf(c *tesselv1.Commitment) *outcome {
	end := c.Settlement
	return &outcome{
		Fulfilled: end.GetState() == tesselv1.CommitmentState_FULFILLED, Expired: kind.Expired(c), NotStarted: end.GetNotStarted(),
		Basis: end.GetBasis().String(), By: end.GetBy(), Reason: end.GetReason(), Answer: string(end.GetData()),
	}
}

func (a *actionDefinition) promise(p promise) *tesselv1.Promise {
	return &tesselv1.Promise{
		Action: a.Name, Version: a.Version, Repeat: repeats[a.Repeat], OnBoard: a.OnBoard, StartsOffline: a.StartsOffline, ReportWithinMs: uint32(a.ReportsWithinMS),
		Data: []byte(p.Data), Key: p.Key, Destination: p.Destination, After: p.After,
		Deadline: timestampOf(p.Deadline), EarliestStart: timestampOf(p.NotBefore), LatestStart: timestampOf(p.NotAfter),
	}
}

func millisecondsOf(t *timestamppb.Timestamp) *int64 {
	if t == nil {
		return nil
	}
	return new(t.AsTime().UnixMilli())
}

func timestampOf(unixMS *int64) *timestamppb.Timestamp {
	if unixMS == nil {
		return nil
	}
	return timestamppb.New(time.UnixMilli(*unixMS))
}

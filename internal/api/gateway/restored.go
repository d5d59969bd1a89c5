package gateway

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// checkEra is the refusal for a request id that a site has no record of, if it may have forgotten it in a restore.
func checkEra(at *Site, id string, firstSentUnixMS int64) *tesselv1.Refusal {
	now := at.Backend.Routes().GetEra()
	if now == lane.FirstEra || at.Operator == nil { // A tractor keeps its own ids.
		return nil
	}
	switch made := lane.EraOf(id); {
	case made == 0 && sentBefore(int64(now), id, firstSentUnixMS):
	case made == 0 || made == now:
		return nil
	case made > now:
		return refusal.New(refusal.Unavailable, "this server does not know site %s yet, or knows it from before its restore", at.Name)
	}
	return refusal.New(refusal.Superseded, "site %s was restored from a backup since the id %q was made, so the request may have run and been forgotten", at.Name, id)
}

// sentBefore dates a caller's own id against an era, which is the time of its restore. No id is remembered
// for over two RequestMemory, so one that seems older than that is taken not to hold a time at all.
func sentBefore(era int64, id string, firstSentUnixMS int64) bool {
	if firstSentUnixMS != 0 {
		return firstSentUnixMS < era
	}
	made := lane.MadeAt(id)
	return made < era && made > era-2*limits.RequestMemory.Milliseconds()
}

// sendIfKnown lets a request go on only to get its first result, and otherwise refuses it.
func sendIfKnown(to *Site, req *tesselv1.SendRequest, otherwise *tesselv1.Refusal, done func(*tesselv1.Receipt)) {
	ask := &tesselv1.GetOutcomeRequest{Subject: req.Subject, RequestId: req.RequestId, Sequence: req.Sequence}
	switch answer, err := to.shardOf(req.Subject).query(context.Background(), &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}}); {
	case err != nil:
		done(refusal.Receipt(refusal.From(err)))
	case answer.GetOutcome().GetReceipt() == nil:
		done(refusal.Receipt(otherwise))
	default:
		to.Backend.Send([]*tesselv1.SendRequest{req}, reply.Func(done))
	}
}

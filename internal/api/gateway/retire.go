package gateway

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// RetireSubject ends a subject for good.
func (a admin) RetireSubject(ctx context.Context, req *tesselv1.RetireSubjectRequest) (*tesselv1.RetireSubjectResponse, error) {
	_, notOperable := a.siteOf(req.Subject)
	at, err := a.shardOf(req.Subject, notOperable, checkSigned("a retirement", req), checkIdleSince(req))
	if err != nil {
		return nil, err
	}
	seen, err := at.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: req.Subject, FromHead: true}}, WantsValidity: true})
	if err != nil {
		return nil, err
	}
	retire := &pb.Retire{Subject: req.Subject, Retirement: &tesselv1.Retirement{By: req.By, Reason: req.Reason}, Validity: seen.Validity, DryRun: req.DryRun}
	if req.IdleSince != nil {
		retire.IdleAt = seen.GetJournal().GetHead()
		if err := checkIdle(ctx, at, req, retire.IdleAt); err != nil {
			return nil, err
		}
	}
	result, err := at.command(ctx, &pb.Command{Command: &pb.Command_Retire{Retire: retire}})
	if err != nil {
		return nil, err
	}
	return &tesselv1.RetireSubjectResponse{Subject: req.Subject, Position: result.GetRetiredAt()}, nil
}

func checkIdleSince(req *tesselv1.RetireSubjectRequest) *tesselv1.Refusal {
	if req.IdleSince != nil && !req.IdleSince.IsValid() {
		return refusal.New(refusal.Invalid, "idle_since is no valid time")
	}
	return nil
}

// checkIdle passes a subject that has retired already, so that a repeat gets the first answer.
func checkIdle(ctx context.Context, at shard, req *tesselv1.RetireSubjectRequest, head uint64) error {
	described, err := at.query(ctx, &pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: req.Subject}}})
	begins := described.GetDescription().GetHistoryBegins()
	switch subject := described.GetDescription(); {
	case err != nil || subject.GetRetired():
		return err
	case subject.GetTractor() != nil:
		return belongsTo(req.Subject, subject.Tractor.Name)
	case begins.GetTractor() != "":
		return belongsTo(req.Subject, begins.Tractor)
	case begins != nil && begins.After >= head:
		if by := time.UnixMilli(begins.SavedByUnixMs); !by.Before(req.IdleSince.AsTime()) {
			return refusal.New(refusal.WrongState, "%s may not be idle: its entries have expired, and the last may be as late as %s", req.Subject, by.UTC().Format(time.RFC3339))
		}
		return nil
	}
	read := &tesselv1.ReadJournalRequest{Subject: req.Subject, After: max(head, 1) - 1, Limit: 1, AnyHistory: true}
	answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: read}})
	if err != nil { // As in checkNeverOnBoard.
		return refusal.New(refusal.WrongState, "%s may not be idle, and its last entry cannot be read to tell: %s", req.Subject, refusal.From(err).Reason)
	}
	entries := answer.GetJournal().GetEntries()
	if head == 0 || len(entries) == 0 {
		return refusal.New(refusal.WrongState, "%s is not idle: it has yet to take its first step", req.Subject)
	}
	if last := entries[0].Entry.Time.AsTime(); !last.Before(req.IdleSince.AsTime()) {
		return refusal.New(refusal.WrongState, "%s is not idle: it took a step at %s", req.Subject, last.Format(time.RFC3339))
	}
	return checkNeverOnBoard(ctx, at, req.Subject, begins.GetAfter(), head)
}

func belongsTo(subject, tractor string) error {
	return refusal.New(refusal.WrongState, "%s is not idle: it belongs to the tractor %s", subject, tractor)
}

// checkNeverOnBoard asks the journal, since the servers forget a tractor that is off.
func checkNeverOnBoard(ctx context.Context, at shard, subject string, after, head uint64) error {
	for after < head {
		read := &tesselv1.ReadJournalRequest{Subject: subject, After: after, AnyHistory: true}
		answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: read}})
		if err != nil {
			// Its shard has just answered, so the fault is with this subject's history.
			return refusal.New(refusal.WrongState, "%s may belong to a tractor, and its journal cannot be read to tell: %s", subject, refusal.From(err).Reason)
		}
		head = answer.GetJournal().GetHead()
		for _, linked := range answer.GetJournal().GetEntries() {
			if host := linked.Entry.Begin.GetHost(); host.IsTractor() {
				return belongsTo(subject, host.Name)
			}
			after = linked.Entry.Position
		}
	}
	return nil
}

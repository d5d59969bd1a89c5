package gateway

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Board is the Backend of a tractor, which takes outside reports on its own subject with no link.
type Board interface {
	// Hear has a step record a report, and returns the commitment once that is flushed. It returns none for a report that must go to the site.
	Hear(ctx context.Context, report *tesselv1.Report) (_ *tesselv1.Commitment, provisional bool, _ error)
	// Keep flushes a report to the disk, for the site.
	Keep(ctx context.Context, report *tesselv1.Report) error
}

var reportedStates = map[tesselv1.ReportCommitmentRequest_Outcome]tesselv1.CommitmentState{
	tesselv1.ReportCommitmentRequest_DONE:    tesselv1.CommitmentState_FULFILLED,
	tesselv1.ReportCommitmentRequest_FAILED:  tesselv1.CommitmentState_CANCELLED,
	tesselv1.ReportCommitmentRequest_WORKING: tesselv1.CommitmentState_OPEN,
}

func parseReport(req *tesselv1.ReportCommitmentRequest) (subject string, _ *tesselv1.Report, _ *tesselv1.Refusal) {
	subject, id, token, err := commitment.ParseToken(req.Token)
	state, known := reportedStates[req.Outcome]
	switch {
	case err != nil:
		return "", nil, refusal.New(refusal.Invalid, "%v", err)
	case !known:
		return "", nil, refusal.New(refusal.Invalid, "outcome must be DONE, FAILED or WORKING")
	case len(req.Data) > 0 && !state.Settled():
		return "", nil, refusal.New(refusal.Invalid, "only DONE and FAILED take data")
	case len(req.Data) > limits.RequestBytes:
		return "", nil, refusal.New(refusal.TooLarge, "data has %d bytes; the limit is %d", len(req.Data), limits.RequestBytes)
	}
	report := &tesselv1.OutsideReport{Token: token, State: state, By: cmp.Or(req.By, "the outside system"), Reason: req.Reason, Data: req.Data}
	// A tractor's host may keep it for longer than the call's memory lasts.
	return subject, commitment.FromOutside(id, report.CloneVT()), cmp.Or(checkName("the token's commitment", id), checkName("by", report.By), checkReason(req.Reason))
}

// ReportCommitment takes the outside system's word on a long action.
func (s *service) ReportCommitment(ctx context.Context, req *tesselv1.ReportCommitmentRequest) (*tesselv1.ReportCommitmentResponse, error) {
	subject, report, refused := parseReport(req)
	if refused != nil {
		return nil, refused
	}
	board, onBoard := s.home.Backend.(Board)
	if !onBoard || subject != s.onBoard {
		return s.reportAtSite(ctx, subject, report)
	}
	if c, provisional, err := board.Hear(ctx, report); err != nil {
		return nil, err
	} else if c != nil {
		// No step records a report that agrees with a settlement, and that may yet be rejected.
		if provisional && c.State.Settled() && c.Settlement.Basis != tesselv1.Basis_OUTSIDE_REPORT || commitment.ShowsStart(c, report) != nil {
			if err := board.Keep(ctx, report); err != nil {
				return nil, err
			}
		}
		return &tesselv1.ReportCommitmentResponse{State: c.State, Provisional: provisional, CancelRequested: c.CancelRequested}, nil
	}
	answer, err := s.reportAtSite(ctx, subject, report)
	if !refusal.Is(err, refusal.Offline) {
		return answer, err
	}
	if err := board.Keep(ctx, report); err != nil {
		return nil, err
	}
	return &tesselv1.ReportCommitmentResponse{Pending: true, Provisional: true}, nil
}

// mayYetSync is for a release that the site lacks. A tractor that started the action offline may bring it.
func mayYetSync(d *tesselv1.Description, release *tesselv1.Release) bool {
	sameRunOrLater := release.Epoch > d.Epoch || release.Epoch == d.Epoch && release.Run == d.Run
	return d.Holder.IsTractor() && sameRunOrLater && release.Position > d.Position
}

func (s *service) reportAtSite(ctx context.Context, subject string, report *tesselv1.Report) (*tesselv1.ReportCommitmentResponse, error) {
	about, outside := &tesselv1.GetCommitmentRequest{Subject: subject, Id: report.Commitment}, report.GetOutside()
	strays := func(seen *pb.Answer, err error) bool {
		return refusal.Is(err, refusal.NotFound) || err == nil && commitment.BearingOf(seen.GetCommitment(), outside, seen.JudgedBy) == commitment.Strays
	}
	seen, err := s.lookAt(ctx, about, true)
	if strays(seen, err) && (err != nil || seen.GetCommitment().Promise.GetStartsOffline()) {
		var d *tesselv1.Description
		if d, err = s.Describe(ctx, &tesselv1.DescribeRequest{Subject: subject}); err == nil {
			seen, err = s.lookAt(ctx, about, true) // It may have synced meanwhile.
		}
		if err == nil && seen.GetCommitment().EchoMs == 0 { // An echo's release may have been saved and lost.
			commitment.VouchForOfflineCall(seen.GetCommitment(), outside, seen.JudgedBy)
		}
		if d != nil && strays(seen, err) && mayYetSync(d, outside.Token.Release) {
			return nil, refusal.New(refusal.Unavailable, "tractor %s has not synced the step that made this call; repeat the report, or send it to the tractor", d.Holder.Name)
		}
	}
	first, format := seen.GetCommitment(), seen.GetJudgedBy()
	if refused := allowReport(ctx, first); refused != nil {
		return nil, refused
	}
	if strays(seen, err) {
		outside.Stray = true
		s.monitor.noteStray(subject, report)
	}
	if err == nil && (commitment.OnOutsideReport(first, outside, format) != nil || commitment.BearsOutCancel(first, outside, format) && !seen.Reassured || commitment.ShowsStart(first, report) != nil) {
		post := &pb.Post{Subject: subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}}}
		err = s.command(ctx, subject, &pb.Command{Command: &pb.Command_Post{Post: post}})
	}
	if err != nil {
		return nil, err
	}
	decided, err := s.await(ctx, decision{about: about, withoutData: true, applied: func(c *tesselv1.Commitment) (bool, error) {
		heard, refused := commitment.Heard(first, c, outside, format)
		if refused != nil {
			return false, refused
		}
		return heard, nil
	}}, first)
	if err != nil {
		return nil, err
	}
	return &tesselv1.ReportCommitmentResponse{State: decided.Commitment.State, Pending: decided.Pending, CancelRequested: decided.Commitment.CancelRequested}, nil
}

package client

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Reported is the answer to a report on a long action.
type Reported = tesselv1.ReportCommitmentResponse

// ReportDone fulfils the commitment whose call gave the token. The answer may be nil. Every report is safe to repeat.
func (c *Client) ReportDone(ctx context.Context, token string, answer []byte) (*Reported, error) {
	return c.API().ReportCommitment(ctx, &tesselv1.ReportCommitmentRequest{Token: token, Outcome: tesselv1.ReportCommitmentRequest_DONE, Data: answer})
}

// ReportFailed cancels it. Its key stays used, since part of the work may be done.
func (c *Client) ReportFailed(ctx context.Context, token, reason string) (*Reported, error) {
	return c.API().ReportCommitment(ctx, &tesselv1.ReportCommitmentRequest{Token: token, Outcome: tesselv1.ReportCommitmentRequest_FAILED, Reason: reason})
}

// ReportWorking says that the work goes on, which keeps it out of doubt. The answer says whether it is still wanted.
func (c *Client) ReportWorking(ctx context.Context, token, progress string) (*Reported, error) {
	return c.API().ReportCommitment(ctx, &tesselv1.ReportCommitmentRequest{Token: token, Outcome: tesselv1.ReportCommitmentRequest_WORKING, Reason: progress})
}

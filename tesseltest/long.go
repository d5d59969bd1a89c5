package tesseltest

import (
	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Accept ends the call under way of an action that is declared ReportsWithin. Its commitment then awaits a report.
func (c *Commitment) Accept() {
	c.site.t.Helper()
	c.token()
	c.end(kind.Result{Ending: kind.Accepted})
}

// ReportDone is the outside system's report that a long action has succeeded. The answer may be nil.
// While the subject's tractor is silent, a report on an OnBoard action is given on board, and any other waits at the site.
func (c *Commitment) ReportDone(answer []byte) {
	c.site.t.Helper()
	c.report(&tesselv1.OutsideReport{State: tessel.Fulfilled, Data: answer})
}

// ReportFailed is its report that the action has failed, perhaps with part of the work done.
func (c *Commitment) ReportFailed(reason string) {
	c.site.t.Helper()
	c.report(&tesselv1.OutsideReport{State: tessel.Cancelled, Reason: reason})
}

// ReportWorking is its report that it is still at work.
func (c *Commitment) ReportWorking() {
	c.site.t.Helper()
	c.report(&tesselv1.OutsideReport{State: tessel.Open})
}

// ToldToStop reports whether the outside system has had a stop for the work, as it would from a performer that has one. A report must still end it.
func (c *Commitment) ToldToStop() bool {
	c.site.t.Helper()
	if o := c.site.outside; !o.isDown() {
		c.site.await("the stop to be sent", func() bool { return o.wasStopped(c.id) || !commitment.StopDue(c.Saved()) })
	}
	return c.site.outside.wasStopped(c.id)
}

func (c *Commitment) token() *tesselv1.Token {
	c.site.t.Helper()
	_, _, token, err := commitment.ParseToken(commitment.TokenOf(c.Saved()))
	if err != nil || c.Starts() == 0 {
		c.site.t.Fatalf("tesseltest: the action of %s has not started, or is not declared ReportsWithin; its commitment is %v", c.subject, c.Saved())
	}
	return token
}

func (c *Commitment) report(outside *tesselv1.OutsideReport) {
	c.site.t.Helper()
	outside.Token, outside.By = c.token(), "outside"
	if report := commitment.FromOutside(c.id, outside); c.site.fleet.of(c.subject).offline() && c.Saved().Promise.OnBoard {
		c.site.cluster.host.Hear(c.subject, report)
	} else {
		c.site.postReport(c.subject, report)
	}
	c.site.settle()
}

func (s *Site) postReport(subject string, report *tesselv1.Report) {
	s.t.Helper()
	post := &pb.Post{Subject: subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}}}
	s.must(s.cluster.command(&pb.Command{Command: &pb.Command_Post{Post: post}}))
}

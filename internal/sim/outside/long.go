package outside

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

const reportPause = 100 * time.Millisecond

// Reporting is how the system reports on long actions. Without it, only a check learns how one ended.
type Reporting struct {
	// API is that of a subject's site.
	API func(subject uint32) tesselv1.SubjectsClient
	// MayForget leaves some work without any report, for a check to find.
	MayForget bool
	// Stops is as in a scenario's plan.
	Stops bool
}

// ReportBy must come before the first long action.
func (s *System) ReportBy(r Reporting) { s.desk.reporting.Store(&r) }

// AwaitReports returns once every long action has ended and been reported on, or ctx ends.
func (s *System) AwaitReports(ctx context.Context) {
	for s.desk.hauling.Load() > 0 {
		if !syncx.Sleep(ctx, reportPause) {
			return
		}
	}
}

// haul is one long action. Its reports may come early, late, twice or never, contradict each other, or bear a wrong token.
type haul struct {
	*desk
	Request
	order record.Order
	dice  *rand.Rand
	// api is nil if it makes no reports.
	api tesselv1.SubjectsClient
	brake
	// endless work goes on until it is stopped, or the site refuses word of it.
	endless bool
}

func (h *haul) oneIn(n int) bool { return h.dice.IntN(n) == 0 }

// startHaul returns when the call is to be answered.
func (d *desk) startHaul(request Request, order record.Order) {
	h := &haul{desk: d, Request: request, order: order, dice: rand.New(rand.NewPCG(uint64(order.Step.Subject), uint64(order.Step.Seq)))}
	if r := d.reporting.Load(); r != nil && (!r.MayForget || !h.oneIn(8)) {
		h.api = r.API(order.Step.Subject)
		h.endless = r.Stops && order.Step.CalledOff() && h.oneIn(2)
	}
	d.brakes.Store(request.Key, &h.brake)
	answersLate := h.oneIn(4)
	d.hauling.Add(1)
	d.group.Go(func(context.Context) {
		defer d.hauling.Add(-1)
		h.play()
	})
	if answersLate {
		syncx.Sleep(d.ctx, order.Takes+reportPause)
	}
}

func (h *haul) play() {
	if h.oneIn(6) {
		h.report(tesselv1.ReportCommitmentRequest_FAILED, true)
	}
	silent, end := h.oneIn(4), time.Now().Add(h.order.Takes)
	for syncx.Sleep(h.ctx, min(time.Until(end), record.ReportWithin/3)) && time.Now().Before(end) && !h.stopped.Load() {
		if !silent {
			h.report(tesselv1.ReportCommitmentRequest_WORKING, false)
		}
	}
	for h.endless && !h.stopped.Load() && h.report(tesselv1.ReportCommitmentRequest_WORKING, false) {
		syncx.Sleep(h.ctx, record.ReportWithin/3)
	}
	outcome, opposite := tesselv1.ReportCommitmentRequest_DONE, tesselv1.ReportCommitmentRequest_FAILED
	if h.api != nil && h.oneIn(3) != h.stopped.Load() { // So some finish in spite of a stop.
		outcome, opposite = opposite, outcome // No answer to a check can say this, so those go on finding it at work.
	} else {
		h.hauled.Store(h.Key, true)
	}
	for range 1 + h.dice.IntN(2) {
		h.report(outcome, false)
	}
	if h.oneIn(5) {
		h.report(opposite, false)
	}
	h.awaitInbox()
}

// report tries until it has a final answer, and says whether the report was taken.
func (h *haul) report(outcome tesselv1.ReportCommitmentRequest_Outcome, stray bool) (taken bool) {
	if h.api == nil {
		return false
	}
	request := &tesselv1.ReportCommitmentRequest{Token: h.Token, Outcome: outcome}
	if subject, id, token, _ := commitment.ParseToken(h.Token); stray {
		token.Release.Epoch++
		request.Token = commitment.TokenOf(&tesselv1.Commitment{Subject: subject, Id: id, FreshKeys: token.FreshKeys, Release: token.Release, ReportWithinMs: 1})
	}
	item := &record.Report{At: record.TimeOf(h.clock.Now()), Step: h.order.Step, Commitment: h.Commitment, Outcome: uint8(outcome), Stray: stray}
	defer h.part.Write(item)
	for {
		_, err := h.api.ReportCommitment(h.ctx, request)
		if item.Refused = refusal.Is(err, refusal.WrongState) || refusal.Is(err, refusal.NotFound); err == nil || item.Refused {
			item.Answered = record.TimeOf(h.clock.Now())
			return err == nil
		}
		if !syncx.Sleep(h.ctx, reportPause) {
			return false
		}
	}
}

// awaitInbox keeps the audit waiting until the subject has taken this action's reports.
func (h *haul) awaitInbox() {
	subject, _, _, _ := commitment.ParseToken(h.Token)
	for h.api != nil && syncx.Sleep(h.ctx, 5*reportPause) {
		if now, err := h.api.Describe(h.ctx, &tesselv1.DescribeRequest{Subject: subject}); err == nil && now.InboxCount == 0 {
			return
		}
	}
}

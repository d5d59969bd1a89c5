package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	// followGap is how often an order is looked at while nothing happens.
	followGap = time.Second
	// rejectedGap is the least such gap, while a rejection is on its way to Tessel, and the vehicle's next order waits.
	rejectedGap = 50 * time.Millisecond
	// reportsPerSpan is how many reports that an order goes on are sent within its report_within.
	reportsPerSpan = 4
)

// follow tells Tessel what becomes of an order, until the order is forgotten.
func (v *vehicle) follow(ctx context.Context, o *order) {
	gap := min(followGap, o.reportWithin/reportsPerSpan)
	for next := gap; ; {
		select {
		case <-ctx.Done():
		case <-o.wake:
		case <-time.After(next):
		}
		if ctx.Err() != nil {
			return
		}
		v.mu.Lock()
		now := *o
		v.mu.Unlock()
		if now.unwanted { // It may have turned up since its last stop, or after a ruling.
			v.cancel(o)
		}
		if next = gap; now.phase == protocol.Rejected && now.callTells {
			next = min(gap, max(rejectedGap, time.Since(now.askedAt)/4))
		}
		if err := v.advance(ctx, o, &now); err != nil && ctx.Err() == nil {
			v.metrics.siteFailures.Inc()
			v.log.Warn("the site does not answer about an order", "vehicle", v.name, "commitment", o.id, "error", err)
			sleep(ctx, 10*retryGap)
		}
	}
}

// advance does what is due for an order, of which now is a copy.
func (v *vehicle) advance(ctx context.Context, o, now *order) error {
	due := now.reportWithin / reportsPerSpan
	quiet := time.Since(now.shownAt) >= due
	switch {
	case now.phase == protocol.Rejected && now.callTells:
		return v.reread(ctx, o)
	case now.hasEnded():
		return v.reportEnd(ctx, o, now)
	case now.settled:
		return nil
	case !now.shortSince.IsZero():
		v.requestState()
	case quiet && time.Since(now.askedAt) >= due:
		v.update(func() { o.askedAt = time.Now() })
		v.requestState()
	}
	switch {
	case now.phase != protocol.Working || quiet:
		return v.reread(ctx, o) // Silence is no evidence. Only a person, or the vehicle's return, ends this.
	case time.Since(now.reportedAt) >= due && !now.callTells:
		return v.reportWorking(ctx, o, now)
	}
	return nil
}

func (v *vehicle) update(change func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change()
	v.notify()
}

// reread lets go of an order once Tessel has settled it, or has taken its release back.
func (v *vehicle) reread(ctx context.Context, o *order) error {
	c, err := v.site.Get(ctx, o.subject, o.id)
	if err != nil && codeOf(err) != refusal.NotFound {
		return err
	}
	v.update(func() {
		switch {
		case c == nil || isSettled(c.State):
			if o.settled = true; o.phase == protocol.Rejected {
				v.forget(o)
			}
		case c.Release == nil || commitment.TokenOf(c) != o.token && !o.published:
			v.forget(o)
		case c.State == tesselv1.CommitmentState_IN_DOUBT && o.phase == protocol.Rejected:
			o.callTells = false // Its answer was lost.
		}
	})
	return nil
}

func (v *vehicle) reportWorking(ctx context.Context, o, now *order) error {
	began := time.Now()
	answer, err := v.site.Report(ctx, &tesselv1.ReportCommitmentRequest{Token: o.token, By: reporter, Outcome: tesselv1.ReportCommitmentRequest_WORKING, Reason: now.reason()})
	if err != nil && !isVerdict(err) {
		return err
	}
	v.update(func() { o.reportedAt = began })
	if err != nil || isSettled(answer.State) {
		return v.reread(ctx, o)
	}
	return nil
}

func (v *vehicle) reportEnd(ctx context.Context, o, now *order) error {
	report := &tesselv1.ReportCommitmentRequest{Token: o.token, By: reporter, Outcome: tesselv1.ReportCommitmentRequest_FAILED, Reason: now.reason()}
	if now.phase == protocol.Done {
		report.Outcome, report.Data = tesselv1.ReportCommitmentRequest_DONE, now.answer()
	}
	if _, err := v.site.Report(ctx, report); isVerdict(err) {
		v.log.Error("the site does not take an order's end", "vehicle", v.name, "commitment", o.id, "end", now.phase, "error", err)
	} else if err != nil {
		return err
	}
	v.metrics.ends.WithLabelValues(strings.ReplaceAll(now.phase.String(), " ", "_")).Inc()
	v.update(func() { v.forget(o) })
	return nil
}

// reporter signs reports on a site without credentials.
const reporter = "vda5050"

func codeOf(err error) refusal.Code {
	r, _ := errors.AsType[*tesselv1.Refusal](err)
	return refusal.Code(r.GetCode())
}

// isVerdict says whether the site has judged a report, and would judge it so again. A missing right is no verdict, and can be mended.
func isVerdict(err error) bool {
	return codeOf(err) == refusal.WrongState || codeOf(err) == refusal.NotFound
}

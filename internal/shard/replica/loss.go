package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A leader's part in the record of a loss; see shard/loss.go. It holds claims back itself, and not by a verdict, so that it can do so in any format.

var errLossOpen = refusal.New(refusal.Unavailable, "steps that a restore or an abandonment lost may have used the key, so claims wait for tessel loss close")

// holdForLoss lets the leader's own claims by, since those go by applyOwn.
func (r *Replica) holdForLoss(command []byte) (refused *pb.Result) {
	if r.state.Loss().GetOpen() && shard.AsksForKeys(command) {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: errLossOpen}
	}
	return nil
}

// datesNeededUntil is 0 if the shard takes requests that have no date.
func (r *Replica) datesNeededUntil() (unixMS int64) {
	loss := r.state.Loss()
	if until := lane.DatesNeededUntil(loss.GetUnixMs()); !loss.GetAllowsUndated() && r.Clock.Reached().UnixMilli() < until {
		return until
	}
	return 0
}

func (r *Replica) withDates(q *pb.Query, answer *pb.Answer) *pb.Answer {
	if standing := answer.GetStanding(); standing != nil {
		standing.AllowsUndated = r.state.Loss().GetAllowsUndated()
	}
	if q.AsksAboutDates && answer != nil {
		answer.TakesUndated = r.datesNeededUntil() == 0
	}
	return answer
}

func (r *Replica) openLosses() *tesselv1.Stalled {
	if r.state.Loss().GetOpen() {
		return &tesselv1.Stalled{OpenLosses: 1}
	}
	return nil
}

// answerLoss may be asked the same again, as any query is.
func (r *Replica) answerLoss(ctx context.Context, t *tenure, ask *pb.AskLoss) *pb.Answer {
	writtenOff, err := t.outboxRelay.rule(ctx, ask.Ruling)
	if err != nil {
		return shard.Refused(refusal.From(err))
	}
	answer := r.state.Ask(ctx, &pb.Query{Query: &pb.Query_Loss{Loss: new(pb.AskLoss)}})
	loss := answer.GetLoss()
	if loss == nil {
		return answer
	}
	if loss.NeedsDatesUntilUnixMs = r.datesNeededUntil(); r.state.Loss().GetOpen() {
		loss.OpenShards = []uint32{r.shard}
	}
	idle := t.clock(r.Clock.Uptime()) - min(r.state.Clock(), t.clock(r.Clock.Uptime())) // An idle shard logs no time.
	loss.AwaitedTractors = slices.DeleteFunc(loss.AwaitedTractors, func(a *tesselv1.AwaitedTractor) bool {
		a.LeaseMs -= min(idle, a.LeaseMs)
		return a.LeaseMs == 0
	})
	if loss.WrittenOff = shard.WithWrittenOff(loss.WrittenOff, writtenOff); ask.ListsWaiting {
		loss.Waiting = t.outboxRelay.waitingForLostFiles(ctx)
	}
	return answer
}

// rule carries out an operator's ruling, which may be nil.
func (c *outboxRelay) rule(ctx context.Context, ruling *pb.LossRuling) (writtenOff []*tesselv1.LostFiles, _ error) {
	if ruling == nil {
		return nil, nil
	}
	if keys := ruling.GetKeys(); keys != nil {
		return nil, c.importKeys(ctx, keys)
	}
	if refused := shard.CheckLoss(c.state.Loss(), ruling); refused != nil {
		return nil, refused
	}
	if ruling.GetWriteOff() != nil {
		return c.writeOff(ctx, ruling)
	}
	if ruling.GetClose() {
		if err := c.reclaimUnsettled(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.recordRuling(ctx, ruling); err != nil {
		return nil, err
	}
	c.Log.Warn("an operator has ruled on a loss", "shard", c.shard, "loss", time.UnixMilli(ruling.UnixMs).UTC(),
		"closed", ruling.GetClose(), "allows_undated", ruling.GetAllowUndated(), "by", ruling.By, "reason", ruling.Reason)
	return nil, nil
}

func (c *outboxRelay) recordRuling(ctx context.Context, ruling *pb.LossRuling) (err error) {
	if command := shard.RuleOnLoss(c.tenure.format.Load(), ruling); command != nil {
		_, err = c.applyOwn(ctx, command)
	}
	return err
}

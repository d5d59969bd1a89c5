package seeded

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/test/errand"
)

const errandsADay = 10

func (d *Day) retires() bool { return d.has(Retiring) && !d.has(Upgrade) }

// runErrands begins them all through the day. Each must end soon after the faults are lifted.
func (m *meddler) runErrands(day context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(day), m.plan.Duration+scenario.Settling)
	defer cancel()
	d, _ := m.day.diceOf(Retiring)
	var errands errgroup.Group
	for number := range errandsADay {
		at, outboxRelay, own, delay := pick(d, m.cluster.Sites...), pick(d, m.cluster.Sites...), newDice(d.Uint64(), 0), d.upTo(m.plan.Duration*3/4)
		errands.Go(func() error {
			time.Sleep(delay)
			return errand.Run(ctx, recallingClient{at.Client, at.Recall}, at.Name, outboxRelay.Name, number, own.Rand)
		})
	}
	return errands.Wait()
}

// retireHalf leaves those that owe something, as a doubt may outlast the day.
func retireHalf(ctx context.Context, cluster *reach.Cluster) (changed []uint32, _ error) {
	for i, site := range cluster.Plan.Sites {
		for _, subject := range site.Subjects[:len(site.Subjects)/2] {
			request := &tesselv1.RetireSubjectRequest{Subject: cluster.IDs[subject], By: operator, Reason: "the day is over"}
			_, err := cluster.Sites[i].Client.Admin().RetireSubject(ctx, request)
			if err != nil && !refusal.Is(err, refusal.WrongState) && !refusal.Is(err, refusal.NotFound) {
				return nil, err
			}
			changed = append(changed, subject)
		}
	}
	return changed, nil
}

type recallingClient struct {
	*client.Client
	recall reach.Recall
}

func (c recallingClient) API() tesselv1.SubjectsClient { return c.recall.Around(c.Client.API()) }

// Send finds the first result of a request whose entry has expired. With a real period its id would have been forgotten by then.
func (c recallingClient) Send(ctx context.Context, request *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	receipt, err := c.Client.Send(ctx, request)
	if c.recall == nil || receipt.GetStatus() != tesselv1.Status_UNKNOWN {
		return receipt, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	found, _ := c.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: request.Subject}) // Or the errand asks again.
	if found.GetHistoryBegins() == nil {
		return receipt, err
	}
	journal, _ := c.recall(request.Subject, found.HistoryBegins) // The scribe remembers its failures.
	for _, linked := range journal {
		if linked.Entry.Request.GetId().GetName() == request.RequestId {
			return linked.Entry.Receipt(), nil
		}
	}
	return receipt, err
}

package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// feeders is how many subjects of a site are being sent their steps at once.
	feeders = 8
	// window is how many steps a site has in flight. A step counts once more for each windowBytes of its size.
	window      = 4096
	windowBytes = 4 << 10
	// historyPatience is how long one step may take.
	historyPatience = time.Minute
)

// HistorySteps is how many steps GiveHistories sends.
func (c Config) HistorySteps() (steps int64) {
	for subject := range uint32(c.Cluster.Plan.Subjects) {
		if c.Share.has(subject) {
			steps += int64(c.Cluster.Plan.Setup(subject).History)
		}
	}
	return steps
}

// GiveHistories gives each subject its history, as fast as the cluster saves it, and counts the steps in saved.
func (c Config) GiveHistories(ctx context.Context, saved *atomic.Int64) error {
	part, err := c.createPart("history")
	if err != nil {
		return err
	}
	sites, ctx := errgroup.WithContext(ctx)
	for i, site := range c.Cluster.Sites {
		subjects := slices.DeleteFunc(c.Cluster.Plan.Sites[i].AllSubjects(), func(subject uint32) bool { return !c.Share.has(subject) })
		h := &historian{cluster: c.Cluster, site: site, part: part, saved: saved, room: semaphore.NewWeighted(window)}
		sites.Go(func() error { return h.give(ctx, subjects) })
	}
	return errors.Join(sites.Wait(), part.Close())
}

// historian sends one site's histories.
type historian struct {
	cluster *reach.Cluster
	site    *reach.Site
	part    *record.Writer
	saved   *atomic.Int64
	room    *semaphore.Weighted
	fail    context.CancelCauseFunc
}

func (h *historian) give(ctx context.Context, subjects []uint32) error {
	ctx, h.fail = context.WithCancelCause(ctx)
	defer h.fail(nil)
	// A long history cannot be shared between shards, so it starts first.
	plan := h.cluster.Plan
	slices.SortStableFunc(subjects, func(a, b uint32) int { return cmp.Compare(plan.Setup(b).History, plan.Setup(a).History) })
	err := reach.Each(ctx, feeders, subjects, h.giveOne)
	if err == nil {
		err = h.room.Acquire(ctx, window)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// giveOne records the history before its last steps are saved. If one is not, the whole set-up fails.
func (h *historian) giveOne(ctx context.Context, _ int, subject uint32) error {
	history := record.History{Subject: subject}
	for seq := range uint32(h.cluster.Plan.Setup(subject).History) {
		step := h.cluster.Plan.HistoryStep(subject, seq)
		events, err := h.send(ctx, &step)
		if err != nil {
			return err
		}
		history.Add(events, step.Commit)
	}
	if history.Steps > 0 {
		h.part.Write(&history)
	}
	return nil
}

func (h *historian) send(ctx context.Context, step *scenario.Step) (record.Tally, error) {
	request, events := behaviour.Request(h.cluster.IDs[step.Subject], step)
	weight := int64(min(window, 1+len(request.Data)/windowBytes))
	if err := h.room.Acquire(ctx, weight); err != nil {
		return events, err
	}
	h.site.Client.SendAsync(request, time.Now().Add(historyPatience), func(receipt *tesselv1.Receipt) {
		defer h.room.Release(weight)
		if receipt.Status != tesselv1.Status_SAVED {
			h.fail(fmt.Errorf("a step of the history of %s is %v: %w", request.Subject, receipt.Status, receipt.Refusal))
			return
		}
		h.saved.Add(1)
	})
	return events, nil
}

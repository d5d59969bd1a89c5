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

// HistorySteps is how many steps of history some subjects have.
func HistorySteps(plan *scenario.Plan, subjects []uint32) (steps int64) {
	for _, subject := range subjects {
		steps += int64(plan.Setup(subject).History)
	}
	return steps
}

// GiveHistories gives each subject that runs on servers its history, and counts the steps in saved.
func (c Config) GiveHistories(ctx context.Context, saved *atomic.Int64) error {
	part, err := c.createPart("history")
	if err != nil {
		return err
	}
	sites, ctx := errgroup.WithContext(ctx)
	for i, site := range c.Cluster.Sites {
		h := &Historian{Plan: c.Cluster.Plan, Part: part, Saved: saved, Send: func(request *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			site.Client.SendAsync(request, time.Now().Add(historyPatience), done)
		}}
		sites.Go(func() error { return h.Give(ctx, c.Share.Only(c.Cluster.Plan.Sites[i].Subjects)) })
	}
	return errors.Join(sites.Wait(), part.Close())
}

// Historian sends histories, as fast as they are saved.
type Historian struct {
	Plan  *scenario.Plan
	Part  *record.Writer
	Saved *atomic.Int64
	// Send calls done once, with the request's last receipt.
	Send func(request *tesselv1.SendRequest, done func(*tesselv1.Receipt))

	room *semaphore.Weighted
	fail context.CancelCauseFunc
}

// Give returns once the subjects' histories are saved. It reorders the subjects.
func (h *Historian) Give(ctx context.Context, subjects []uint32) error {
	h.room = semaphore.NewWeighted(window)
	ctx, h.fail = context.WithCancelCause(ctx)
	defer h.fail(nil)
	// A long history cannot be shared between shards, so it starts first.
	slices.SortStableFunc(subjects, func(a, b uint32) int { return cmp.Compare(h.Plan.Setup(b).History, h.Plan.Setup(a).History) })
	err := reach.Each(ctx, feeders, subjects, h.giveOne)
	if err == nil {
		err = h.room.Acquire(ctx, window)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// giveOne records the history before its last steps are saved. If one is not, the whole set-up fails.
func (h *Historian) giveOne(ctx context.Context, _ int, subject uint32) error {
	history, id := record.History{Subject: subject}, h.Plan.SubjectID(subject)
	for seq := range uint32(h.Plan.Setup(subject).History) {
		step := h.Plan.HistoryStep(subject, seq)
		events, err := h.send(ctx, id, &step)
		if err != nil {
			return err
		}
		history.Add(events, step.Commit)
	}
	if history.Steps > 0 {
		h.Part.Write(&history)
	}
	return nil
}

func (h *Historian) send(ctx context.Context, subject string, step *scenario.Step) (record.Tally, error) {
	request, events := behaviour.Request(subject, step, 0)
	weight := int64(min(window, 1+len(request.Data)/windowBytes))
	if err := h.room.Acquire(ctx, weight); err != nil {
		return events, err
	}
	h.Send(request, func(receipt *tesselv1.Receipt) {
		defer h.room.Release(weight)
		if receipt.Status != tesselv1.Status_SAVED {
			h.fail(fmt.Errorf("a step of the history of %s is %v: %w", request.Subject, receipt.Status, receipt.Refusal))
			return
		}
		h.Saved.Add(1)
	})
	return events, nil
}

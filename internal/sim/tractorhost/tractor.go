package tractorhost

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/audit"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// statusPoll is how often on-board software looks at a tractor that it waits for.
const statusPoll = 20 * time.Millisecond

const historyBackOff = 250 * time.Millisecond

// tractor is one host and its on-board software.
type tractor struct {
	crew   *Crew
	host   *behaviour.Tractor
	number uint32
	id     string
	// pauses and outages are the times for which the scenario freezes it, and leaves it no server.
	pauses, outages scenario.Windows
	// servers connects, from the tractor's own machine, when it is first used.
	servers *reach.Operator
}

func (c *Crew) startTractor(seat Seat) (t *tractor, err error) {
	t = &tractor{crew: c, number: seat.Number, id: c.Plan.SubjectID(seat.Number)}
	t.pauses, t.outages = c.Plan.Absences(seat.Number)
	cfg := behaviour.TractorConfig(c.Plan, seat.Number, c.APIs)
	cfg.DataDir, cfg.Env, cfg.Log = seat.DataDir, seat.Env, c.Log.With("tractor", cfg.Name)
	cfg.Lease, cfg.TLS = c.Lease, seat.TLS
	t.servers = (&reach.Site{Env: seat.Env, Addresses: cfg.Servers, Keys: c.Operator}).Operator()
	if t.host, err = behaviour.StartTractor(cfg, c.Plan, c.OutsideAddress, seat.LiftTime); err != nil {
		return nil, err
	}
	c.watchers.Go(func(ctx context.Context) {
		select {
		case err := <-t.host.Failed():
			c.failed.Report(fmt.Errorf("%s: %w", cfg.Name, err))
		case <-ctx.Done():
		}
	})
	if c.Life == 0 {
		c.task(t.giveHistory)
	} else {
		booted := t.host.Status()
		c.task(func(ctx context.Context) error { return t.learnVerdicts(ctx, booted) })
	}
	return t, nil
}

func (t *tractor) close() error { return errors.Join(t.host.Close(), t.servers.Close()) }

// works reports whether a step that is due at this time of the timeline is made.
func (t *tractor) works(at time.Duration) bool {
	status := t.host.Status()
	return !t.pauses.Contains(at) && (status.Holds || status.Online && !t.outages.Contains(at))
}

func (t *tractor) trouble() string {
	switch status := t.host.Status(); {
	case !status.Online:
		return "is offline"
	case !status.Holds:
		return "does not hold its subject"
	case status.Backlog > 0:
		return "has not synced"
	}
	return ""
}

func (t *tractor) await(ctx context.Context, ready func(edge.Status) bool) (edge.Status, error) {
	for {
		if status := t.host.Status(); ready(status) || !syncx.Sleep(ctx, statusPoll) {
			return status, ctx.Err()
		}
	}
}

func (t *tractor) giveHistory(ctx context.Context) error {
	if _, err := t.await(ctx, func(s edge.Status) bool { return s.Holds }); err != nil {
		return err
	}
	h := load.Historian{Plan: t.crew.Plan, Part: t.crew.part, Saved: &t.crew.history, Send: t.sendHistory}
	return h.Give(ctx, []uint32{t.number})
}

// sendHistory tries again after a refusal that is not for good, as a server's client does.
// A history comes so fast that it can open commitments more quickly than they are settled.
func (t *tractor) sendHistory(request *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	t.host.Track(request, func(receipt *tesselv1.Receipt) {
		switch {
		case receipt.ProvisionalRun != 0:
		case receipt.Status == tesselv1.Status_REFUSED && receipt.Refusal.Retryable():
			t.after(historyBackOff, func() { t.sendHistory(client.Again(request, receipt), done) })
		default:
			done(receipt)
		}
	})
}

// learnVerdicts records what becomes of the steps that earlier lives left unsynced, whose callers are gone.
func (t *tractor) learnVerdicts(ctx context.Context, booted edge.Status) error {
	status, err := t.await(ctx, func(s edge.Status) bool {
		return s.Online && (s.Holds && s.Saved >= booted.Position || s.BacklogBytes == 0)
	})
	if err != nil {
		return err
	}
	for at := now(); t.recordVerdicts(ctx, status.Saved, at) != nil; {
		if !syncx.Sleep(ctx, 5*statusPoll) {
			return ctx.Err()
		}
	}
	return nil
}

func (t *tractor) recordVerdicts(ctx context.Context, saved uint64, at record.Time) error {
	last := &tesselv1.ReadJournalRequest{Subject: t.id, After: max(saved, 1) - 1, Limit: 1}
	page, err := t.crew.Recall.Read(last, func(request *tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error) {
		return reach.Read(ctx, t.servers, tesselv1.SubjectsClient.ReadJournal, request)
	})
	if err != nil && !refusal.Is(err, refusal.WrongCursor) && !refusal.Is(err, refusal.NotFound) {
		return err
	}
	// Without a hash, the record shows that the journal lacks what the tractor takes for saved.
	synced := record.Synced{Subject: t.number, At: at, Position: saved}
	if entries := page.GetEntries(); len(entries) > 0 {
		synced.Hash = entries[0].Hash
	}
	t.crew.part.Write(&synced)
	list := func(request *tesselv1.ListRejectedRequest) (*tesselv1.RejectedPage, error) {
		return reach.Read(ctx, t.servers, tesselv1.SubjectsClient.ListRejected, request)
	}
	return audit.CopyRejected(t.crew.part, t.id, at, list)
}

package demo

import (
	"context"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

const offlineSteps = 20

// drive is the story's second part, about a subject that runs on its tractor.
type drive struct {
	*demo
	tractor *devcluster.Tractor
	onBoard *client.Client
	// owed is the commitment that was opened offline.
	owed string
}

func (d *demo) drive(ctx context.Context) (err error) {
	d.step("7. Start a tractor that runs its own subject, and drive it out of the Wi-Fi.")
	trip := &drive{demo: d}
	if trip.tractor, err = d.cluster.AddTractor("tractor-9", 0, d.crane.Targets()); err != nil {
		return err
	}
	if err := trip.tractor.AwaitHolding(ctx); err != nil {
		return err
	}
	if trip.onBoard, err = trip.tractor.Dial(); err != nil {
		return err
	}
	defer trip.onBoard.Close()
	if err := trip.workOffline(ctx); err != nil {
		return err
	}
	return trip.sync(ctx)
}

func (d *drive) record(ctx context.Context, id, data string) (*tesselv1.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return d.onBoard.Send(ctx, &tesselv1.SendRequest{Subject: d.tractor.Subject, Command: "append", Data: []byte(data), RequestId: id})
}

func (d *drive) workOffline(ctx context.Context) error {
	d.tractor.SetWiFi(false)
	provisional := 0
	for i := range offlineSteps {
		if i == offlineSteps/2 {
			d.tractor.Kill()
			if err := d.tractor.Start(); err != nil {
				return err
			}
		}
		receipt, err := d.record(ctx, fmt.Sprint("bay-", i), fmt.Sprintf(`{"events":[{"type":"bay-%d"}]}`, i))
		if err != nil {
			return err
		}
		if receipt.Status == tesselv1.Status_PROVISIONAL {
			provisional++
		}
	}
	d.check(provisional == offlineSteps, "it works on: %d events are provisional, on its own disk, with a kill -9 and a restart half-way", provisional)
	receipt, err := d.record(ctx, "job-89", fmt.Sprintf(`{"commitments":[{"target":%q,"data":{"container":"K-5120"}}]}`, crane.TargetName))
	if err != nil {
		return err
	}
	d.owed = receipt.Commitments[0]
	d.check(receipt.Status == tesselv1.Status_PROVISIONAL && d.calls() == 1, "a commitment that it opens offline waits: the crane has no new call")
	return nil
}

func (d *drive) sync(ctx context.Context) error {
	d.step("8. Drive it back.")
	d.tractor.SetWiFi(true)
	api := d.client.API()
	err := await(ctx, "the tractor's sync", func() (bool, error) {
		c, _ := paging.Call(ctx, patience, api.GetCommitment, &tesselv1.GetCommitmentRequest{Subject: d.tractor.Subject, Id: d.owed})
		return c.GetState() == tesselv1.CommitmentState_FULFILLED, nil
	})
	if err != nil {
		return err
	}
	journal, err := paging.Reader{API: api, Timeout: patience}.VerifiedJournal(ctx, d.tractor.Subject)
	events, inOrder := 0, true
	for _, e := range journal {
		for _, event := range e.Entry.Events {
			inOrder = inOrder && event.Type == fmt.Sprint("bay-", events)
			events++
		}
	}
	d.check(err == nil && inOrder && events == offlineSteps, "it has synced: the servers have all %d events, in order, once", events)
	d.check(d.calls() == 2, "the commitment is saved, and only now is the crane called")
	return err
}

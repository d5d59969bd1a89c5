package seeded

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// cancelHauls is an operator who cancels long actions all day. Any answer will do, since it is the stops that are judged.
func (m *meddler) cancelHauls(day context.Context) {
	d, _ := m.day.diceOf(Stops)
	var asking sync.WaitGroup
	defer asking.Wait()
	unsettled := []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT}
	for syncx.Sleep(day, d.upTo(time.Second)) {
		api := pick(d, m.cluster.Sites...).Client.API()
		if page, _ := api.ListCommitments(day, &tesselv1.ListCommitmentsRequest{Action: record.LongAction, States: unsettled}); len(page.GetCommitments()) > 0 {
			c := pick(d, page.Commitments...)
			asking.Go(func() {
				_, _ = api.CancelCommitment(day, &tesselv1.CancelCommitmentRequest{Subject: c.Subject, Id: c.Id, By: operator, Reason: "a whim"})
			})
		}
	}
}

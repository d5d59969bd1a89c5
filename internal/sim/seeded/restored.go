package seeded

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/reach"
)

// This file judges restores. One may lose all that was saved after its backup began, and nothing that was saved before.

// standing is what the site had saved at some moment.
type standing struct {
	heads []*tesselv1.Description
	// receipts is by job.
	receipts map[string]*tesselv1.Receipt
}

// history is a site's life from its founding or a restore, until it is lost.
type history struct {
	inherited standing
	// floor is below its own epochs, and above those of all earlier ones.
	floor uint64
}

func (r *restoring) homeOf(subject string) *reach.Site {
	return r.cluster.Sites[slices.IndexFunc(r.cluster.Sites, func(s *reach.Site) bool { return strings.HasPrefix(subject, s.Name+"/") })]
}

func (r *restoring) stand(ctx context.Context) (s standing, err error) {
	for _, subject := range r.subjects {
		if d, err := r.at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: subject}); err == nil {
			s.heads = append(s.heads, d)
		} else if !refusal.Is(err, refusal.NotFound) {
			return s, err
		}
	}
	s.receipts = r.savedReceipts(ctx)
	return s, nil
}

// savedReceipts does not wait for those that an offline tractor may have.
func (r *restoring) savedReceipts(ctx context.Context) map[string]*tesselv1.Receipt {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	saved := map[string]*tesselv1.Receipt{}
	var askers sync.WaitGroup
	defer askers.Wait()
	for _, request := range r.sent {
		askers.Go(func() {
			receipt, _ := r.at.Client.API().GetOutcome(ctx, &tesselv1.GetOutcomeRequest{Subject: request.Subject, RequestId: request.RequestId})
			if receipt.GetStatus() == tesselv1.Status_SAVED {
				r.mu.Lock()
				defer r.mu.Unlock()
				saved[request.RequestId] = receipt
			}
		})
	}
	return saved
}

// ownCalls leaves out the other site's, and those that a tractor has made since under an earlier history's releases.
func (r *restoring) ownCalls() []tessel.Call[job] {
	return slices.DeleteFunc(slices.Clone(r.lifts.made()), func(call tessel.Call[job]) bool {
		return r.homeOf(call.Subject) != r.at || call.Epoch <= r.now.floor
	})
}

func (r *restoring) beginHistory(inherited standing, floor uint64) error {
	if r.now = (history{inherited, floor}); len(r.ownCalls()) > 0 {
		return fmt.Errorf("epochs go on from %d, which is below that of %+v", floor, r.ownCalls()[0])
	}
	return nil
}

// demandHistory judges the last one, once it is at rest.
func (r *restoring) demandHistory(ctx context.Context) (err error) {
	if made, own := r.lifts.made(), r.ownCalls(); len(own) < lifters {
		err = fmt.Errorf("new work has epochs up to the floor, %d: %+v", r.now.floor, made[len(made)-1])
	}
	return errors.Join(err, r.demandFirstResults(ctx), r.insist(ctx, r.demandTrueEndings))
}

func (r *restoring) demandFirstResults(ctx context.Context) error {
	for _, request := range r.sent {
		if first := r.now.inherited.receipts[request.RequestId]; first != nil {
			if again, err := r.at.Client.Send(ctx, request); err != nil || again.Position != first.Position || !slices.Equal(again.Commitments, first.Commitments) {
				return errors.Join(fmt.Errorf("%s was saved before the backup as %v, and its retry got %v", request.RequestId, first, again), err)
			}
		}
	}
	return nil
}

// demandTrueEndings also demands that each job which was saved before the backup has come to a commitment, or is parked for a ruling.
func (r *restoring) demandTrueEndings(ctx context.Context) error {
	missing := maps.Clone(r.now.inherited.receipts)
	found := func(data []byte) (j job) {
		_ = json.Unmarshal(data, &j) // Anything else accounts for no job.
		delete(missing, j.Name)
		return j
	}
	for _, at := range r.cluster.Sites {
		if err := at.Commitments(ctx, &tesselv1.ListCommitmentsRequest{Kind: lifterKind}, func(c *tesselv1.Commitment) error {
			return r.demandTrueEnding(ctx, c, found(c.Promise.Data))
		}); err != nil {
			return err
		}
		page, err := at.Client.API().ListParked(ctx, &tesselv1.ListParkedRequest{Limit: uint32(len(r.sent))})
		if err != nil {
			return err
		}
		for _, parked := range page.Parked {
			found(parked.Item.GetMessage().GetData())
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("jobs that were saved before the backup have vanished: %v", missing)
	}
	return nil
}

func (r *restoring) demandTrueEnding(ctx context.Context, c *tesselv1.Commitment, j job) error {
	if lifted := r.lifts.lifted(j.Name); c.State.Settled() && lifted != (c.State == tesselv1.CommitmentState_FULFILLED) {
		return fmt.Errorf("it is %v that %s was lifted, but the site has %v", lifted, j.Name, c)
	}
	token := commitment.TokenOf(c)
	if c.State.Settled() || token == "" || !slices.ContainsFunc(r.lifts.made(), func(call tessel.Call[job]) bool { return call.Token == token }) {
		return nil
	}
	// Its release has survived, and its report has not.
	if answer, err := r.homeOf(c.Subject).Client.ReportDone(ctx, token, nil); err != nil || answer.State != tesselv1.CommitmentState_FULFILLED {
		return errors.Join(fmt.Errorf("a report does not fulfil %v: %+v", c, answer), err)
	}
	return nil
}

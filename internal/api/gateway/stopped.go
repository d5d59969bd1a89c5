package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// silenceWait outlasts the time for which a host that has just been switched off still counts as heard.
	// A client gives a decision 3 s before it tries another server.
	silenceWait = 2800 * time.Millisecond
	listenEvery = 200 * time.Millisecond
)

// awaitSilence refuses an operator's word that a subject's host has stopped, if the site goes on hearing it. It returns the subject as it is then.
func (a admin) awaitSilence(ctx context.Context, at *Site, now *tesselv1.Description) (_ *tesselv1.Description, err error) {
	for began := time.Now(); err == nil; now, err = a.Describe(ctx, &tesselv1.DescribeRequest{Subject: now.Subject}) {
		host := stillActing(ctx, at, now)
		if host == "" {
			if host, err = a.heardEarlier(ctx, now.Subject); host == "" {
				break
			}
		}
		if time.Since(began) >= silenceWait || !syncx.Sleep(ctx, listenEvery) {
			return nil, refusal.New(refusal.WrongState, "%s is still heard, so it has not stopped; switch it off, or take %s over without saying that it has", host, now.Subject)
		}
	}
	return now, err
}

// heardEarlier names a tractor whose run the subject's actions wait for, if that process is heard.
func (a admin) heardEarlier(ctx context.Context, id string) (string, error) {
	standing, err := a.earlierRuns(ctx, id)
	if runs := standing.GetHeardEarlier(); len(runs) > 0 {
		return runs[0].Host.Name, nil
	}
	return "", err
}

func (a admin) earlierRuns(ctx context.Context, id string) (*pb.Standing, error) {
	at, err := a.shardOf(id)
	if err != nil {
		return nil, err
	}
	answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: id, SilentDocked: true}}})
	return answer.GetStanding(), err
}

// stillActing names a host that is heard and may start the subject's actions. One that waits for an earlier run starts none,
// and the word is then about that run. If a server holds a tractor's subject, the word is about the tractor.
func stillActing(ctx context.Context, at *Site, now *tesselv1.Description) string {
	released := func(c *tesselv1.Commitment) bool {
		return c.State == tesselv1.CommitmentState_OPEN && c.Release.GetRun() == now.Run
	}
	heard := func(h *tesselv1.HostStatus) bool { return h.Heard && h.Name == now.Holder.GetName() }
	switch t := now.Tractor; {
	case t.GetServer() != "" && (t.Holds || now.Holder.IsTractor() || now.ActionWait != nil) && t.ActionsWaitUntil == nil:
		return t.Name
	case t == nil && now.ActionWait == nil && slices.ContainsFunc(now.Owes, released) && slices.ContainsFunc(status(ctx, at, 1).Hosts, heard):
		return now.Holder.Name
	}
	return ""
}

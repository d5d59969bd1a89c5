package edge

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
)

// readState answers from the tractor's own copy only if the reader allows that, since it may not be the saved one.
func (t *Tractor) readState(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	if req := q.GetState(); req.Provisional && !req.Replay && req.Subject == t.cfg.Subject {
		if run := t.ledger.heldRun(); run != 0 {
			state, err := t.ownState(ctx, run)
			return &pb.Answer{Answer: &pb.Answer_State{State: state}}, err
		}
	}
	var answer *pb.Answer
	err := t.uplink.Try(ctx, func(session *uplink.Session) (err error) {
		answer, err = session.Query(ctx, q)
		return err
	})
	return answer, err
}

// heldRun is 0 unless the tractor holds its subject.
func (l *ledger) heldRun() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.holds() || !l.trusted() {
		return 0
	}
	return l.run
}

// ownState shows no step before it is on the tractor's disk.
func (t *Tractor) ownState(ctx context.Context, run uint64) (*tesselv1.SubjectState, error) {
	l := t.ledger
	state, err := t.host.ReadState(ctx, &tesselv1.GetStateRequest{Subject: t.cfg.Subject})
	var same bool
	var saved uint64
	flushed := l.await(ctx, func() bool {
		same, saved = l.holds() && l.run == run, l.saved
		return !same || l.flushed >= state.GetPosition()
	})
	if err != nil && (same || !flushed) {
		return nil, err
	} else if !flushed || !same {
		return nil, refusal.New(refusal.Unavailable, "%s left this tractor as its state was read, or the disk is slow", t.cfg.Subject)
	}
	state.Provisional, state.ProvisionalCount = true, state.Position-min(saved, state.Position)
	return state, nil
}

package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

func (r *run) releasedUnderChosenKey() *request {
	q := r.send(box, sec)
	q.Commit, q.chosen, q.ownKey = true, "chosen", "site1/k/chosen"
	r.receipt(q, r.write(q), record.Saved, ms)
	r.release(q)
	return q
}

func (r *run) renew(q *request, key string) {
	r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_FreshKey{FreshKey: &v1.FreshKey{OldKey: q.key(), NewKey: key, Basis: v1.Basis_LOOKUP}}})
	q.ownKey = key
}

func (r *run) cancel(q *request) {
	r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_Settle{Settle: &v1.Settlement{State: cancelled, Basis: v1.Basis_UNSTARTED, By: record.Canceller}}})
}

func (r *run) fulfil(q *request) {
	r.act(q)
	r.settle(q, fulfilled, v1.Basis_REPORT)
	r.list(q, fulfilled)
}

// leaveInDoubt releases a commitment to server1 at a time.
func (r *run) leaveInDoubt(released time.Duration) {
	q, entries := r.released(), &r.journals[box].entries
	(*entries)[len(*entries)-1].Time = timestamppb.New(time.Unix(0, int64(at(released))))
	r.doubt(q)
	r.list(q, inDoubt)
}

func TestCommitmentsAreCountedByHowTheyEnded(t *testing.T) {
	r := newRun(t)
	r.expecting("load: [{to: subjects, rate: 0.00001}]\nexpect: [{once: 30%, cancelled: 10%, person: 70%, needless_doubt: 10%}]")
	r.fulfil(r.released())
	r.fulfil(r.released())
	closed, guessed := r.releasedUnderChosenKey(), r.released()
	r.settle(closed, cancelled, v1.Basis_KEY_CLOSED)
	r.list(closed, cancelled)
	r.settle(guessed, fulfilled, v1.Basis_RULING)
	r.list(guessed, fulfilled)
	r.fault("kill", 5*sec, 6*sec, box)
	r.fault("pause", 9*sec, 14*sec, box)
	r.fault("kill", 15*sec, 16*sec, box)
	r.leaveInDoubt(sec) // Its host had time to report.
	r.leaveInDoubt(4 * sec)
	r.leaveInDoubt(8 * sec)  // Its host was frozen, and then killed.
	r.leaveInDoubt(17 * sec) // Its host lives.

	result := r.check()
	require.Empty(t, result.Broken())
	require.Equal(t, checker.Endings{Once: 2, Cancelled: 1, CancelledChosenKey: 1, InDoubt: 4, NeedlessDoubt: 2, Person: 5}, result.Figures.Endings)
	shares, met := map[string]string{}, map[string]bool{}
	for _, e := range result.Expectations {
		shares[e.Figure], met[e.Figure] = e.Where, e.Met
	}
	require.Equal(t, map[string]string{"once": "2 of 7", "cancelled": "1 of 8", "person": "5 of 8", "needless_doubt": "2 of 8"}, shares)
	require.Equal(t, map[string]bool{"once": false, "cancelled": false, "person": true, "needless_doubt": false}, met)
}

package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// sequel is a step whose work runs at 2 s, with a lift that follows it and may start from 1 s until 5 s.
// The lift starts at a time, or else is called off then.
func (r *run) sequel(when time.Duration, unmet v1.Term) {
	stamp := func(d time.Duration) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(at(d)))) }
	q := r.send(box, 0)
	q.Commit = true
	promise, e := q.promise(), r.write(q)
	promise.After, promise.EarliestStart, promise.LatestStart = q.commitment(), stamp(sec), stamp(5*sec)
	e.Commitments = append(e.Commitments, &v1.CommitmentChange{Id: "lift", Change: &v1.CommitmentChange_Open{Open: promise}})
	r.receipt(q, e, record.Saved, ms)
	r.release(q)
	r.act(q).At = at(min(2*sec, 2*when-sec))
	r.settle(q, fulfilled, v1.Basis_REPORT)
	r.list(q, fulfilled)

	first := &v1.CommitmentChange{Id: "lift", Unmet: unmet, Change: &v1.CommitmentChange_CancelRequested{CancelRequested: true}}
	end := &v1.Settlement{State: cancelled, Basis: v1.Basis_UNSTARTED}
	if unmet == 0 {
		first.Change, end = &v1.CommitmentChange_Release{Release: true}, &v1.Settlement{State: fulfilled, Basis: v1.Basis_REPORT}
		r.add(&record.Action{At: at(when), Step: q.Step, Key: "site1/c/lift", Commitment: "lift", Epoch: 1})
	}
	r.append(box, &v1.Entry{Time: stamp(when), Commitments: []*v1.CommitmentChange{first, {Id: "lift", Change: &v1.CommitmentChange_Settle{Settle: end}}}})
	r.list(q, end.State, func(c *v1.Commitment) { c.Id, c.IdempotencyKey = "lift", "site1/c/lift" })
}

// halt runs twice from a step that is in no journal, and is listed with a basis unless that is 0.
func (r *run) halt(basis v1.Basis) {
	q := r.send(tractor, sec)
	q.Commit = true
	r.tell(q, record.Rejected, record.Listed, sec)
	r.act(q).Key, r.act(q).Key = record.HaltPrefix+q.key(), record.HaltPrefix+q.key()
	if basis != 0 {
		r.list(q, cancelled, func(c *v1.Commitment) {
			c.Promise.StartsOffline, c.Settlement = true, &v1.Settlement{State: cancelled, Basis: basis}
		})
	}
}

func TestTheTermsOfAStart(t *testing.T) {
	for _, c := range []struct {
		breach string
		play   func(*run)
	}{
		{"", func(r *run) { r.sequel(3*sec, 0) }},
		{"", func(r *run) { r.sequel(5*sec, v1.Term_LATEST_START) }},
		{"", func(r *run) { r.halt(v1.Basis_GIVEN_UP) }},
		{"before its earliest start", func(r *run) { r.sequel(sec-ms, 0) }},
		{"before the one that it follows", func(r *run) { r.sequel(2*sec-ms, 0) }},
		{"after its latest start", func(r *run) { r.sequel(5*sec, 0) }},
		{"terms could still be met", func(r *run) { r.sequel(5*sec-ms, v1.Term_LATEST_START) }},
		{"terms could still be met", func(r *run) { r.sequel(5*sec, v1.Term_AFTER) }},
		{"listed as never started", func(r *run) { r.halt(v1.Basis_UNSTARTED) }},
		{"neither saved nor listed", func(r *run) { r.halt(0) }},
	} {
		r := newRun(t)
		c.play(r)
		r.requireBreach(c.breach)
	}
}

// requireBreach demands a breach whose summary has some words, or with none, that there is no breach.
func (r *run) requireBreach(words string) {
	var summaries string
	for _, broken := range r.check().Broken() {
		summaries += broken.Shortest.Summary
	}
	require.Contains(r.t, summaries, words)
	require.Equal(r.t, words == "", summaries == "", summaries)
}

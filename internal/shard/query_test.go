package shard_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) record(entries, size int) {
	for range entries {
		r.ok(r.step(job, &entry{Events: []*tesselv1.Event{{Data: make([]byte, size)}}}))
	}
}

func (r *rig) snapshot(position uint64) *tesselv1.Snapshot {
	data := fmt.Append(nil, "state at ", position)
	return &tesselv1.Snapshot{Position: position, Hash: r.tables.journals[job][position-1].Hash[:], Data: data, Checksum: chain.Checksum(data)}
}

func TestReadingAJournal(t *testing.T) {
	type request = tesselv1.ReadJournalRequest
	r := newRig(t)
	require.EqualValues(t, refusal.NotFound, r.Query(st.Describe(job)).GetRefusal().Code)
	require.Empty(t, r.Query(st.Journal(&request{Subject: job})).GetJournal().Entries)
	r.ok(r.begin(job, runA))
	r.record(3, 1)
	r.ok(st.Snapshot(job, r.snapshot(3)))
	origin, second := chain.Origin(job), r.snapshot(2).Hash
	for _, c := range []struct {
		request *request
		want    string
	}{
		{&request{}, "0 [1 2 3 4]"},
		{&request{AfterHash: origin[:], Limit: 2}, "0 [1 2]"},
		{&request{After: 2, AfterHash: second}, "0 [3 4]"},
		{&request{After: 4}, "0 []"},
		{&request{After: 9, FromHead: true}, "0 []"},
		{&request{After: 2, FromSnapshot: true}, "3 [4]"},
		{&request{After: 3, FromSnapshot: true}, "0 [4]"},
		{&request{After: 5}, "wrong_cursor"},
		{&request{After: 3, AfterHash: second}, "wrong_cursor"},
		{&request{After: 2, AfterHash: second[:8]}, "wrong_cursor"},
	} {
		c.request.Subject = job
		answer := r.Query(st.Journal(c.request))
		got := answer.GetRefusal().GetCode()
		if page := answer.GetJournal(); page != nil {
			var positions []uint64
			for _, e := range page.Entries {
				positions = append(positions, e.Entry.Position)
			}
			got = fmt.Sprint(page.Snapshot.GetPosition(), positions)
			require.EqualValues(t, 4, page.Head)
		}
		require.Equal(t, c.want, got, "%v", c.request)
	}
	hash := origin
	for _, e := range r.Query(st.Journal(&request{Subject: job, Raw: true})).GetJournal().Entries {
		hash = chain.Next(hash, e.Raw)
		require.Equal(t, hash[:], e.Hash)
	}
	require.Equal(t, hash[:], r.image(job).Hash)
}

func TestAPageEndsAtItsSizeButHoldsOneEntry(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.record(2, limits.PageBytes+1)
	require.Len(t, r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job, After: 1})).GetJournal().Entries, 1)
	r.record(2, 1)
	recent := r.Query(st.Describe(job)).GetDescription().Recent
	require.Len(t, recent, 2)
	require.EqualValues(t, 5, recent[1].Entry.Position)
}

func TestTheNewestTwoSoundSnapshotsServe(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.record(5, 1)
	wrongHash, wrongSum, ahead := r.snapshot(2), r.snapshot(2), r.snapshot(6)
	wrongHash.Position, wrongSum.Checksum, ahead.Position = 3, 1, 7
	r.refused(refusal.WrongState, st.Snapshot(job, wrongHash))
	r.refused(refusal.Invalid, st.Snapshot(job, wrongSum))
	r.refused(refusal.WrongState, st.Snapshot(job, ahead))
	for _, position := range []uint64{2, 5, 3} {
		r.ok(st.Snapshot(job, r.snapshot(position)))
	}
	r.idle(st.Snapshot(job, r.snapshot(2)))
	r.idle(st.Snapshot(job, r.snapshot(5)))
	load := func(before uint64) string {
		image := r.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, SnapshotBefore: before}}}).GetImage()
		return fmt.Sprint(image.Snapshot.GetPosition(), "+", len(image.Tail))
	}
	require.Equal(t, []string{"5+1", "3+3", "0+6"}, []string{load(0), load(5), load(3)})

	for _, value := range r.tables.rows {
		if i := bytes.Index(value, []byte("state at 5")); i >= 0 {
			value[i]++
		}
	}
	require.Equal(t, "3+3", load(0))
	r.ok(st.Snapshot(job, r.snapshot(5)))
	require.Equal(t, "5+1", load(0), "a sound copy replaces a damaged one")
}

func TestLoadingDoesNotGrowWithAge(t *testing.T) {
	r := newRig(t)
	waiting(r)
	readsAfter := func(steps int) int {
		for range steps {
			name := fmt.Sprint(len(r.tables.journals[job]))
			r.ok(r.step(job, &entry{
				Request:     &tesselv1.Handled{Id: &tesselv1.RequestID{Name: name}},
				Commitments: changes{plain(name), st.Settle(name, cancelled, unstarted)},
			}))
		}
		r.ok(st.Snapshot(job, r.snapshot(uint64(len(r.tables.journals[job])-1))))
		r.tables.reads = 0
		require.Len(t, r.image(job).Commitments, 1)
		return r.tables.reads
	}
	require.Equal(t, readsAfter(10), readsAfter(1000))
}

func TestPendingPages(t *testing.T) {
	r := newRig(t)
	waiting(r)
	r.ok(st.Queue(other, id(0), nil))
	r.ok(r.begin("site/job/idle", runA))
	for after, want := range map[string][]string{"": {job}, job: {other}, other: nil} {
		got, err := r.Pending(after, 1)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	require.EqualValues(t, 1, r.Query(st.Describe(other)).GetDescription().InboxCount)
}

func TestMalformedQueries(t *testing.T) {
	for _, q := range []*pb.Query{
		nil, st.Load("nobody"), st.Journal(nil), st.Commitments(&tesselv1.ListCommitmentsRequest{Subject: "nobody"}),
		{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job}}},
	} {
		require.EqualValues(t, refusal.Invalid, newRig(t).Query(q).GetRefusal().GetCode())
	}
}

func TestADescriptionShowsAMoveBehindALongQueue(t *testing.T) {
	r := newRig(t)
	const id, queued = "yard/k/long", 150
	r.ok(r.begin(id, 1))
	for i := range queued {
		r.do(st.Queue(id, &tesselv1.RequestID{Name: fmt.Sprint(i)}, nil))
	}
	r.ok(st.Post(id, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: &tesselv1.HandOver{To: "elsewhere"}}}}))
	d := r.Query(st.Describe(id)).GetDescription()
	require.EqualValues(t, queued+1, d.InboxCount)
	require.Less(t, len(d.Inbox), queued)
	require.Equal(t, "elsewhere", d.Inbox[len(d.Inbox)-1].GetMove().GetHandOver().GetTo())
}

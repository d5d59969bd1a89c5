package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

type (
	search = tesselv1.ListSubjectsRequest
	filter = tesselv1.ListCommitmentsRequest
)

// found reads a listing one subject at a time.
func (r *rig) found(q *search) (ids []string) {
	for q.Limit = 1; ; {
		page := r.Query(&pb.Query{Query: &pb.Query_Subjects{Subjects: q}}).GetSubjects()
		require.NotNil(r, page)
		for _, s := range page.Subjects {
			ids = append(ids, s.Subject)
		}
		if q.PageToken = page.NextPageToken; q.PageToken == "" {
			return ids
		}
	}
}

// listed reads a listing one commitment at a time.
func (r *rig) listed(q *filter) (ids []string) {
	for q.Limit, q.PageToken = 1, ""; ; {
		page := r.Query(st.Commitments(q)).GetCommitments()
		require.NotNil(r, page)
		for _, c := range page.Commitments {
			ids = append(ids, c.Id)
		}
		if q.PageToken = page.NextPageToken; q.PageToken == "" {
			return ids
		}
	}
}

func TestSubjectsAreListedByKindPrefixAndHost(t *testing.T) {
	r := newRig(t)
	all := []string{"site/a-b/K1", "site/a/J", "site/a/K", "site/a/K/x", "site/a/Ké", "site/a/L", "site/a0/K2", "site/b/queued"}
	for i, id := range all[:7] {
		r.ok(r.begin(id, uint64(1+i%2)))
	}
	r.ok(st.Queue(all[7], &tesselv1.RequestID{Name: "r"}, nil))

	require.Equal(t, all, r.found(&search{}))
	require.Equal(t, all[1:6], r.found(&search{Kind: "a"}))
	require.Equal(t, all[2:5], r.found(&search{Kind: "a", NamePrefix: "K"}))
	require.Equal(t, []string{all[0], all[2], all[3], all[4], all[6]}, r.found(&search{NamePrefix: "K"}))
	require.Equal(t, []string{all[1], all[3], all[5]}, r.found(&search{Host: "s2"}))
	require.Equal(t, all[3:4], r.found(&search{Host: "s2", NamePrefix: "K"}))
	require.Empty(t, r.found(&search{Kind: "c"}))

	r.ok(st.Fence(runB, false))
	require.Empty(t, r.found(&search{Host: "s2"}), "a run that has ended holds nothing")
	r.ok(r.begin(all[1], runC))
	require.Equal(t, all[1:2], r.found(&search{Host: "s3"}))
	require.Equal(t, all, r.found(&search{}))
}

func TestSubjectsWithRejectedStepsAreListedOnce(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.begin(other, runB))
	upload := &pb.Upload{Subject: job, Anchored: true, PreviousHash: make([]byte, len(chain.Hash{}))}
	for position := range uint64(3) {
		upload.Entries = append(upload.Entries, pb.Encode(&entry{Position: 2 + position, Epoch: 1, Run: firstBoot, Events: []*tesselv1.Event{{Type: "lost"}}}))
	}
	r.apply(st.Batch(r.clock, r.wall, &pb.Command{Command: &pb.Command_Upload{Upload: upload}}))

	require.Equal(t, []string{job}, r.found(&search{Rejected: true}))
	require.Equal(t, []string{job}, r.found(&search{Rejected: true, Host: "s1"}))
	require.Empty(t, r.found(&search{Rejected: true, Host: "s2"}))
}

func dueAt(id string, at time.Time) *st.Change {
	return st.Open(id, &tesselv1.Promise{Action: "act", Deadline: timestamppb.New(at)})
}

func TestCommitmentsAreListedByDeadlineDoubtAndKey(t *testing.T) {
	r, noon := newRig(t), time.Date(2030, 1, 1, 12, 0, 0, 500, time.UTC)
	before := func(at time.Time) *filter { return &filter{DueBefore: timestamppb.New(at)} }
	doubted := &filter{States: []tesselv1.CommitmentState{inDoubt}}
	r.ok(r.begin(job, runA, dueAt("late", noon.Add(time.Hour)), dueAt("noon", noon), keyed("first", "K-1"), st.Release("late")))
	r.ok(r.begin(other, runB, dueAt("old", time.Unix(-5, 0)), keyed("second", "K-1"), keyed("longer", "K-10"), plain("free")))

	require.Equal(t, []string{"old"}, r.listed(before(noon)))
	require.Equal(t, []string{"old", "noon"}, r.listed(before(noon.Add(time.Nanosecond))))
	require.Equal(t, []string{"noon"}, r.listed(&filter{Subject: job, DueBefore: timestamppb.New(noon.Add(time.Minute))}))
	require.Equal(t, []string{"first", "second"}, r.listed(&filter{Key: "site/k/K-1"}))
	require.Equal(t, []string{"second"}, r.listed(&filter{Key: "site/k/K-1", Subject: other}))
	require.Equal(t, []string{"free"}, r.listed(&filter{Key: "site/c/free"}))
	require.Empty(t, r.listed(doubted))

	r.ok(st.Fence(runA, true))
	require.Equal(t, []string{"late"}, r.listed(doubted), "before any holder has written it down")
	r.ok(r.begin(job, runC))
	r.ok(r.take(job, st.Doubt("late")))
	require.Equal(t, []string{"late"}, r.listed(doubted))
	r.ok(r.change(job, st.Settle("late", fulfilled, byLookup), st.Settle("noon", cancelled, unstarted)))
	require.Empty(t, r.listed(doubted))
	require.Equal(t, []string{"old"}, r.listed(before(noon.Add(24*time.Hour))))
	require.Equal(t, []string{"late"}, r.listed(&filter{Key: "site/c/late"}))
}

func TestAListingReadsNoMoreOfALargeShard(t *testing.T) {
	readsAmong := func(others int) int {
		r := newRig(t)
		for i := range others {
			id := fmt.Sprint("c", i)
			r.ok(r.begin("site/job/a"+id, runA, dueAt(id, time.Unix(4e9, 0))))
		}
		r.ok(r.begin("site/job/b", runB, dueAt("wanted", time.Unix(3e9, 0)), st.Release("wanted"), st.Doubt("wanted")))
		r.tables.reads = 0
		require.Len(t, r.found(&search{NamePrefix: "b"}), 1)
		require.Len(t, r.found(&search{Host: "s2"}), 1)
		require.Empty(t, r.found(&search{Rejected: true}))
		require.Len(t, r.listed(&filter{Key: "site/c/wanted"}), 1)
		require.Len(t, r.listed(&filter{States: []tesselv1.CommitmentState{inDoubt}}), 1)
		require.Len(t, r.listed(&filter{DueBefore: timestamppb.New(time.Unix(3e9+1, 0))}), 1)
		return r.tables.reads
	}
	require.Equal(t, readsAmong(3), readsAmong(300))
}

type seekCounter struct {
	shard.Reader
	seeks int
}

func (c *seekCounter) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	c.seeks++
	return c.Reader.Scan(from, to, visit)
}

func TestASearchByNameDoesNotSeekForEachName(t *testing.T) {
	r := newRig(t)
	for i := range limits.PageItems + 1 {
		r.apply(st.Batch(0, 0, r.begin(fmt.Sprintf("site/job/K-%05d", i), runA)))
	}
	tables := &seekCounter{Reader: r.tables}
	answer, err := shard.Query(tables, &pb.Query{Query: &pb.Query_Subjects{Subjects: &search{NameContains: "none"}}})
	require.NoError(t, err)
	require.NotEmpty(t, answer.GetSubjects().NextPageToken)
	require.Less(t, tables.seeks, 10)
	require.Equal(t, []string{"site/job/K-09999"}, r.found(&search{NameContains: "9999"}))
	require.Equal(t, []string{"site/job/K-10000"}, r.found(&search{NameContains: "k-1"}))
}

func TestASearchByNameIgnoresCaseAndCompositionInAnyScript(t *testing.T) {
	r := newRig(t)
	for name, typed := range map[string]string{"ΟΔΟΣ": "οδος", "T\u00dcR": "tu\u0308r", "Straße": "STRASSE"} {
		r.ok(r.begin("site/job/"+name, runA))
		require.Equal(t, []string{"site/job/" + name}, r.found(&search{NameContains: typed}))
	}
}

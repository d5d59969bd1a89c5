package shard_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func dueBy(unixMS int64) *tesselv1.Due {
	return &tesselv1.Due{By: timestamppb.New(time.UnixMilli(unixMS)), Reason: "waits"}
}

// relabel is a step that begins the subject if need be.
func (r *rig) relabel(subject string, labels map[string]string, due *tesselv1.Due) *pb.Command {
	e := &entry{Labels: kind.LabelsOf(labels), Due: due}
	if r.image(subject).Position == 0 {
		e.Run, e.Begin = runA, &tesselv1.Begin{Host: hostOf(runA)}
	}
	return r.step(subject, e)
}

func (r *rig) subjectsOf(q *tesselv1.ListSubjectsRequest) (ids []string) {
	for q = q.CloneVT(); ; {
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

func TestListingsByLabelsAndDueTimesMatchAModel(t *testing.T) {
	type model struct {
		labels  map[string]string
		due     int64
		retired bool
	}
	r, random, models := newRig(t), rand.New(rand.NewPCG(1, 2)), map[string]*model{}
	value := func() string { return []string{"", "x", "xy", "é=;"}[random.IntN(4)] }
	for range 600 {
		id := fmt.Sprintf("site/%c/%d", 'j'+random.IntN(2), random.IntN(25))
		m := cmp.Or(models[id], &model{labels: map[string]string{}})
		if models[id] = m; m.retired {
			continue
		}
		changed := map[string]string{string(rune('a' + random.IntN(3))): value(), "ab": value()}
		var due *tesselv1.Due
		switch random.IntN(4) {
		case 0:
			due, m.due = new(tesselv1.Due), 0
		case 1, 2:
			m.due = int64(2*random.IntN(8) - 5) // Odd, and some before 1970.
			due = dueBy(m.due)
		}
		r.ok(r.relabel(id, changed, due))
		maps.Copy(m.labels, changed)
		if m.retired = random.IntN(40) == 0; m.retired {
			r.ok(r.step(id, &entry{Retires: new(tesselv1.Retirement)}))
			m.due = 0
		}

		q := &tesselv1.ListSubjectsRequest{Limit: uint32(1 + random.IntN(4)), Kind: []string{"", "", "j", "k"}[random.IntN(4)], NamePrefix: []string{"", "", "1"}[random.IntN(3)]}
		wanted, before := map[string]string{}, int64(random.IntN(18)-6)
		for _, name := range []string{"a", "ab", "c"}[:random.IntN(4)] {
			wanted[name] = cmp.Or(value(), "x")
			q.Labels = append(q.Labels, name+"="+wanted[name])
		}
		if len(wanted) == 0 || random.IntN(2) == 0 {
			q.DueBefore = dueBy(before).By
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(models)), func(id string) bool {
			for name, value := range wanted {
				if models[id].labels[name] != value {
					return true
				}
			}
			return q.DueBefore != nil && (models[id].due == 0 || models[id].due >= before) || q.Kind != "" && id[5:6] != q.Kind || q.NamePrefix != "" && id[7:8] != "1"
		})
		if q.DueBefore != nil {
			slices.SortStableFunc(want, func(a, b string) int { return cmp.Compare(models[a].due, models[b].due) })
		}
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(r.subjectsOf(q)), "%v", q)
	}
}

// countingReader counts the rows that are read.
type countingReader struct {
	shard.Reader
	rows int
}

func (c *countingReader) Get(key []byte) ([]byte, bool, error) {
	c.rows++
	return c.Reader.Get(key)
}

func (c *countingReader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	c.rows++
	return c.Reader.Scan(from, to, func(key, value []byte) bool {
		c.rows++
		return visit(key, value)
	})
}

func TestAListingReadsAsManyRowsInAShardTenTimesAsLarge(t *testing.T) {
	now, unsettled := dueBy(1000).By, []tesselv1.CommitmentState{open, inDoubt}
	subjects := func(q *tesselv1.ListSubjectsRequest) *pb.Query {
		return &pb.Query{Query: &pb.Query_Subjects{Subjects: q}}
	}
	queries := []*pb.Query{
		subjects(&tesselv1.ListSubjectsRequest{Labels: []string{"vessel=aurora"}}),
		subjects(&tesselv1.ListSubjectsRequest{Labels: []string{"bay=1", "vessel=aurora"}}),
		subjects(&tesselv1.ListSubjectsRequest{Labels: []string{"vessel=aurora"}, DueBefore: now}),
		subjects(&tesselv1.ListSubjectsRequest{DueBefore: dueBy(11).By}),
		st.Commitments(&tesselv1.ListCommitmentsRequest{Destination: "crane-14", States: unsettled}),
	}
	rowsRead := func(others int) (rows []int) {
		r := newRig(t)
		add := func(id, vessel, crane string, due int64) {
			r.ok(r.relabel(id, map[string]string{"vessel": vessel, "bay": "1"}, dueBy(due)))
			r.ok(r.change(id, st.Open(id, &tesselv1.Promise{Action: "lift", Destination: crane})))
		}
		for i := range 5 {
			add(fmt.Sprintf("site/job/%d", i), "aurora", "crane-14", 10)
			for n := range others {
				add(fmt.Sprintf("site/job/%d.%d", i, n), "borealis", "crane-1", 20)
			}
		}
		for _, q := range queries {
			counting := &countingReader{Reader: r.tables}
			answer, err := shard.Query(counting, q)
			require.NoError(t, err)
			require.Equal(t, 5, len(answer.GetSubjects().GetSubjects())+len(answer.GetCommitments().GetCommitments()), "%v", q)
			rows = append(rows, counting.rows)
		}
		return rows
	}
	require.Equal(t, rowsRead(4), rowsRead(40))
}

func manyLabels(from, count int) map[string]string {
	labels := map[string]string{}
	for i := range count {
		labels[fmt.Sprint("l", from+i)] = "v"
	}
	return labels
}

func TestLabelsAreBoundedAndWellFormed(t *testing.T) {
	r := newRig(t)
	r.ok(r.relabel(job, manyLabels(0, limits.Labels), nil))
	r.refused(refusal.TooLarge, r.relabel(job, manyLabels(limits.Labels, 1), nil))
	r.ok(r.relabel(job, map[string]string{"l0": "", "new": "v"}, nil))
	for _, bad := range []map[string]string{{"": "v"}, {"a=b": "v"}, {"l1": "a\x00b"}, {"l1": "\xff"}} {
		r.refused(refusal.Invalid, r.relabel(job, bad, nil))
	}
	r.refused(refusal.Invalid, r.relabel(job, nil, &tesselv1.Due{By: &timestamppb.Timestamp{Nanos: -1}}))
	r.refused(refusal.Invalid, r.relabel(job, nil, &tesselv1.Due{Reason: "no time"}))
	require.Len(t, r.Query(st.Describe(job)).GetDescription().Labels, limits.Labels)
	require.Empty(t, r.last.Stirred)
}

func TestASubjectThatIsDueIsLateAndIsNotIdle(t *testing.T) {
	r := newRig(t)
	r.ok(r.relabel(job, map[string]string{"vessel": "aurora"}, dueBy(1000)))
	late := func(unixMS int64) uint64 {
		stalled, err := shard.Stalled(r.tables, time.UnixMilli(unixMS))
		require.NoError(t, err)
		return stalled.Late
	}
	require.Equal(t, []uint64{0, 1}, []uint64{late(1000), late(1001)})
	r.refused(refusal.WrongState, retirement(&pb.Retire{IdleAt: 1}))
	r.ok(retirement(new(pb.Retire)))
	require.Zero(t, late(1001))
	require.Equal(t, []string{job}, r.subjectsOf(&tesselv1.ListSubjectsRequest{Labels: []string{"vessel=aurora"}}))
}

func TestWorkFromBeforeTheUpgradeIsListedByItsDestination(t *testing.T) {
	r := newRig(t)
	older := func(command *pb.Command) {
		batch := st.Batch(r.clock, r.wall, command)
		batch.Format = version.Previous
		require.Equal(t, pb.Verdict_ACCEPTED, r.apply(batch)[0].Verdict)
	}
	lift := func(id, crane string) *st.Change {
		return st.Open(id, &tesselv1.Promise{Action: "lift", Destination: crane})
	}
	owed := func() (ids []string) {
		q := &tesselv1.ListCommitmentsRequest{Destination: "crane-14", States: []tesselv1.CommitmentState{open, inDoubt}}
		for _, c := range r.Query(st.Commitments(q)).GetCommitments().Commitments {
			ids = append(ids, c.Id)
		}
		return ids
	}
	older(r.begin(job, runA, lift("a", "crane-14"), lift("b", "crane-1"), lift("c", "crane-14")))
	older(r.step(job, &entry{Labels: kind.LabelsOf(manyLabels(0, 1))}))
	require.Equal(t, []string{"a", "c"}, owed())
	r.ok(r.change(job, lift("d", "crane-14"), st.Settle("a", cancelled, unstarted)))
	r.reopen()
	r.ok(r.change(job, lift("e", "crane-14")))
	require.Equal(t, []string{"c", "d", "e"}, owed())
	require.Empty(t, r.Query(st.Describe(job)).GetDescription().Labels, "a replica of that release did not see them")
}

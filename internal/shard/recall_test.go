package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
)

func TestATractorIsToldEachIDOfTheLastDayOnce(t *testing.T) {
	const perHour, head = 120, 30*120 + 1
	r, at := newRig(t), time.Unix(1e9, 0)
	r.ok(r.begin(job, runA))
	name := func(position int) string { return fmt.Sprintf("%0255d", position) }
	for position := 2; position <= head; position++ {
		// The wall clock jumps ten days, and later back.
		at = at.Add(time.Hour/perHour + map[int]time.Duration{head - 100: 240 * time.Hour, head - 50: -240 * time.Hour}[position])
		r.ok(r.step(job, &entry{Time: timestamppb.New(at), Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: name(position)}}}))
	}
	told := func(ask *pb.GetBase) (ids int) {
		ask.Subject, ask.Version = job, version.Previous
		next := func(id *tesselv1.RequestID) {
			require.Equal(t, name(head-ids), id.Name)
			ids++
		}
		base := r.Query(&pb.Query{Query: &pb.Query_Base{Base: ask}}).GetBase()
		for _, remembered := range base.Requests {
			next(remembered.Id)
		}
		for rest := base.Rest; rest != nil; {
			recalled := r.Query(&pb.Query{Query: &pb.Query_Recall{Recall: rest}}).GetRecalled()
			for _, id := range recalled.Ids {
				next(id)
			}
			rest = recalled.Rest
		}
		return ids
	}
	day := told(new(pb.GetBase))
	require.Greater(t, day, 24*perHour)
	require.Less(t, day, 26*perHour)
	require.Equal(t, 2000, told(&pb.GetBase{RequestsAfter: head - 2000}))
	require.Equal(t, day, told(&pb.GetBase{RequestsAfter: head - 2000, EpochFloor: 1}), "that is a position in another history")
	require.Empty(t, r.Query(&pb.Query{Query: &pb.Query_Recall{Recall: &pb.Recall{Subject: job, After: head + 1, Through: head + 9}}}).GetRecalled().Ids)
}

func TestOneAnswerOfIDsReadsFewLargeEntries(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	// The newest are small, so the strides are at their longest when they reach the others.
	const large, small = 400, 511
	for i := range large + small {
		e := &entry{Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: fmt.Sprint(i)}}}
		if i < large {
			e.Events = []*tesselv1.Event{{Type: "large", Data: make([]byte, 64<<10)}}
		}
		r.ok(r.step(job, e))
	}
	told := 0
	for rest := (&pb.Recall{Subject: job, Through: large + small + 1}); rest != nil; {
		recalled := r.Query(&pb.Query{Query: &pb.Query_Recall{Recall: rest}}).GetRecalled()
		require.LessOrEqual(t, told+len(recalled.Ids)-max(told, small), 128, "that is over 8 MiB")
		told, rest = told+len(recalled.Ids), recalled.Rest
	}
	require.Equal(t, large+small, told)
}

func TestTheRowsGiveEveryIDThatTheJournalWould(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	want := map[uint64]uint64{}
	for i := range uint64(34_000) {
		id := &tesselv1.RequestID{Name: fmt.Sprint(i), Sequence: i % 2 * i}
		r.ok(r.step(job, &entry{Request: &tesselv1.Handled{Id: id}}))
		want[shard.Fingerprint(id.Name, id.Sequence)] = id.Sequence
	}
	pages := 0
	for rest := (&pb.Recall{Subject: job, Through: 34_001, Rows: new(pb.RowCursor)}); rest != nil; pages++ {
		recalled := r.Query(&pb.Query{Query: &pb.Query_Recall{Recall: rest}}).GetRecalled()
		for i, fingerprint := range recalled.Fingerprints {
			if sequence, found := want[fingerprint]; !found || sequence != recalled.Sequences[i] {
				t.Fatalf("page %d has a wrong or repeated mark", pages)
			}
			delete(want, fingerprint)
		}
		rest = recalled.Rest
	}
	require.Zero(t, len(want))
	require.Equal(t, 3, pages)
}

// Lanes are paged by count, which is sound only while no row leaves a generation that is kept.
func TestTheRowsSkipNoLaneThoughTheTableChangesBetweenPages(t *testing.T) {
	const lanes = 34_000
	r, want := newRig(t), map[uint64]bool{}
	r.ok(r.begin(job, runA))
	send := func(name string, sequence uint64) {
		r.ok(r.step(job, &entry{Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: name, Sequence: sequence}}}))
	}
	for i := range lanes {
		send(fmt.Sprint("m", i), 1)
		want[shard.Fingerprint(fmt.Sprint("m", i), 1)] = true
	}
	rest := &pb.Recall{Subject: job, Through: lanes + 1, Rows: new(pb.RowCursor)}
	for page := uint64(1); rest != nil; page++ {
		recalled := r.Query(&pb.Query{Query: &pb.Query_Recall{Recall: rest}}).GetRecalled()
		for _, fingerprint := range recalled.Fingerprints {
			delete(want, fingerprint)
		}
		if rest = recalled.Rest; page == 2 {
			r.clock += uint64(limits.RequestMemory.Milliseconds())
		}
		for i := range 100 {
			send(fmt.Sprint("a", page, "-", i), 1)
			send(fmt.Sprint("m", i*lanes/100), page+1)
		}
	}
	require.Zero(t, len(want))
}

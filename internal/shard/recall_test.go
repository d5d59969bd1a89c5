package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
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
		ask.Subject = job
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

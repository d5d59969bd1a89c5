package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func doneAt(position uint64, id string, data []byte) *pb.Command {
	token := &tesselv1.Token{Release: &tesselv1.Release{Run: firstBoot, Epoch: 1, Position: position}}
	return posted(commitment.FromOutside(id, &tesselv1.OutsideReport{Token: token, State: fulfilled, Data: data}))
}

func (r *rig) describe(subject string) *tesselv1.Description {
	return r.Query(&pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: subject}}}).GetDescription()
}

func TestEarlyReportsAreBoundedAndBlockNoInbox(t *testing.T) {
	r, large := newRig(t), make([]byte, limits.RequestBytes)
	r.ok(r.begin(job, firstBoot))
	const fit = limits.EarlyReportBytes/limits.RequestBytes - 1
	for i := range fit {
		r.ok(doneAt(2, fmt.Sprint("c", i), large))
	}
	r.ok(doneAt(2, "c0", large))
	r.refused(refusal.InboxFull, doneAt(3, "more", large))
	r.ok(doneAt(3, "small", nil))
	require.Empty(t, r.inbox(job))

	// The step at that position opens none of them.
	r.ok(r.upload(&entry{Run: firstBoot, Epoch: 1}))
	require.Len(t, r.describe(job).StrayReports, fit)
	require.Equal(t, "small", r.describe(job).EarlyReports[0].Commitment)
	require.Empty(t, r.inbox(job))
	r.ok(doneAt(3, "more", large))
}

func TestEarlyReportsAreShownOnceTheirTractorsLeaseLapses(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	for i := range limits.StrayReports + 1 {
		r.ok(doneAt(uint64(2+i), fmt.Sprint("c", i), nil))
	}
	r.ok(st.Fence(firstBoot, false))
	d := r.describe(job)
	require.Zero(t, d.EarlyReportCount)
	require.Len(t, d.StrayReports, limits.StrayReports)
	require.Equal(t, "c1", d.StrayReports[0].Commitment)
	r.refused(refusal.NotFound, doneAt(2, "c0", nil))
}

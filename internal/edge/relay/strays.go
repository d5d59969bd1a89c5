package relay

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// showStrays holds an upload's answer back until its reports are accounted for, since the tractor then forgets them.
func (l *link) showStrays(upload *pb.Upload, from caller, answer func(*pb.Down)) func(*pb.Down) {
	return func(down *pb.Down) {
		reports := outsideReportsTaken(upload, down.Result)
		if len(reports) == 0 {
			answer(down)
			return
		}
		l.tasks.Go(func(ctx context.Context) {
			var lookups sync.WaitGroup
			for _, report := range reports {
				lookups.Go(func() { l.showIfStray(ctx, from, report) })
			}
			lookups.Wait()
			answer(down)
		})
	}
}

// showIfStray also shows a report whose commitment a working shard cannot read, since the archive may be away for long.
func (l *link) showIfStray(ctx context.Context, from caller, report *tesselv1.Report) {
	ask := func(q *pb.Query) (*pb.Answer, error) {
		ctx, cancel := context.WithTimeout(ctx, queryTime)
		defer cancel()
		return l.Site.Query(ctx, from.shard, q)
	}
	about := &pb.Query{Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: from.subject, Id: report.Commitment}}}
	found, err := ask(about)
	if err != nil && refusal.From(err).Retryable() {
		standing := &pb.GetStanding{Subject: from.subject, InboxAfter: math.MaxInt64}
		if _, err := ask(&pb.Query{Query: &pb.Query_Standing{Standing: standing}}); err != nil {
			l.end(err) // The tractor uploads it again.
			return
		}
		found, err = ask(about)
	}
	if err != nil || strays(found, report) {
		l.StrayReport(from.subject, report)
	}
}

// strays allows for the shard having vouched for a call that started offline.
func strays(found *pb.Answer, report *tesselv1.Report) bool {
	c, vouched := found.GetCommitment(), report.GetOutside().CloneVT()
	commitment.VouchForOfflineCall(c, vouched, found.JudgedBy)
	return commitment.BearingOf(c, vouched, found.JudgedBy) == commitment.Strays
}

// outsideReportsTaken lists the last on each commitment, of those that the shard has taken from an upload and its rejected steps.
func outsideReportsTaken(upload *pb.Upload, result *pb.Result) (last []*tesselv1.Report) {
	add := func(report *tesselv1.Report) {
		if report.GetOutside().GetToken() != nil {
			last = append(slices.DeleteFunc(last, func(r *tesselv1.Report) bool { return r.Commitment == report.Commitment }), report)
		}
	}
	if result.GetListed() {
		for _, raw := range upload.Entries[result.SavedEntries:] {
			entry := new(tesselv1.Entry)
			_ = entry.UnmarshalVT(raw) // The shard has decoded what it lists.
			for _, change := range entry.Commitments {
				add(commitment.OutsideReportIn(change))
			}
		}
	} else if result.GetVerdict() != pb.Verdict_ACCEPTED {
		return nil
	}
	for _, report := range upload.Reports {
		add(report)
	}
	return last
}

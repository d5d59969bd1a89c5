package gateway

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pagetoken"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// shardsAtOnce bounds the queries that one listing has under way.
const shardsAtOnce = 32

// ListSubjects lists those of one site, or of all.
func (s *service) ListSubjects(ctx context.Context, req *tesselv1.ListSubjectsRequest) (*tesselv1.SubjectPage, error) {
	if refused := checkSearch(req); refused != nil {
		return nil, refused
	}
	if now := s.clock.Now(); req.Late && (req.DueBefore == nil || now.Before(req.DueBefore.AsTime())) {
		req = req.CloneVT()
		req.DueBefore = timestamppb.New(now)
	}
	if req.AllSites {
		return s.listAllSites(ctx, req)
	}
	at, refused := s.site(cmp.Or(req.Site, s.home.Name))
	if refused != nil {
		return nil, refused
	}
	return at.listSubjects(ctx, req)
}

// listSubjects asks every shard for its share of a page, and merges them.
func (at *Site) listSubjects(ctx context.Context, req *tesselv1.ListSubjectsRequest) (*tesselv1.SubjectPage, error) {
	// Subjects are spread by hash, so a shard seldom has much more than an even share. If one has, the page is short.
	limit, share := pagetoken.Limit(req), req.CloneVT()
	share.Limit, share.AllSites = uint32(min(limit, 3*limit/(2*at.Shards)+8)), false
	parts := make([]*tesselv1.SubjectPage, at.Shards)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(shardsAtOnce)
	for i := range parts {
		asking.Go(func() error {
			answer, err := shard{at.Backend, uint32(i)}.query(ctx, &pb.Query{Query: &pb.Query_Subjects{Subjects: share}})
			if answer.GetKnowsLabels() || !pagetoken.Labelled(req) {
				parts[i] = answer.GetSubjects()
			} else if refusal.Is(err, refusal.Invalid) {
				return nil // A leader of version 6 has no such subject, and cannot read the token.
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return pagetoken.Merge(parts, req), nil
}

func checkSearch(req *tesselv1.ListSubjectsRequest) *tesselv1.Refusal {
	if err := cmp.Or(subject.CheckLabel("kind", cmp.Or(req.Kind, "any")), subject.CheckLabel("host", cmp.Or(req.Host, "any"))); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	if len(req.Labels) > limits.Labels {
		return refusal.New(refusal.Invalid, "there are %d labels; the limit is %d", len(req.Labels), limits.Labels)
	}
	for _, filter := range req.Labels {
		if _, err := subject.ParseLabel(filter); err != nil {
			return refusal.New(refusal.Invalid, "%v", err)
		}
	}
	if req.DueBefore != nil && !req.DueBefore.IsValid() {
		return refusal.New(refusal.Invalid, "due_before is not a valid time")
	}
	if _, valid := pagetoken.After(req); !valid {
		return refusal.New(refusal.Invalid, "page_token did not come from this listing")
	}
	return cmp.Or(checkFilterText("name_prefix", req.NamePrefix), checkFilterText("name_contains", req.NameContains))
}

func checkFilters(req *tesselv1.ListCommitmentsRequest) *tesselv1.Refusal {
	if req.DueBefore != nil && !req.DueBefore.IsValid() {
		return refusal.New(refusal.Invalid, "due_before is not a valid time")
	}
	if req.OpenedBefore != nil && !req.OpenedBefore.IsValid() {
		return refusal.New(refusal.Invalid, "opened_before is not a valid time")
	}
	if err := subject.CheckLabel("kind", cmp.Or(req.Kind, "any")); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	return cmp.Or(checkFilterText("key", req.Key), checkFilterText("action", req.Action), checkFilterText("destination", req.Destination), checkFilterText("name_prefix", req.NamePrefix))
}

// checkFilterText allows as much as a subject's id may have, which is more than a key in full.
func checkFilterText(field, text string) *tesselv1.Refusal {
	if len(text) > limits.SubjectBytes {
		return refusal.New(refusal.Invalid, "%s has %d bytes; the limit is %d", field, len(text), limits.SubjectBytes)
	}
	if err := subject.CheckText(field, text); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	return nil
}

// spellOut puts a listing's filters as a shard takes them: a key in full, and overdue as a time.
func (s *service) spellOut(req *tesselv1.ListCommitmentsRequest, site string) *tesselv1.ListCommitmentsRequest {
	req = req.CloneVT()
	if req.Key != "" {
		req.Key = subject.FullKey(site, req.Key)
	}
	if req.Waiting && len(req.States) == 0 {
		req.States = []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN}
	}
	// Settled work is indexed by no destination, so it is listed only if it is asked for.
	if req.Destination != "" && len(req.States) == 0 && req.Subject == "" && req.Key == "" && !req.Contradicted {
		req.States = []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT}
	}
	if req.Overdue {
		if now := s.clock.Now(); req.DueBefore == nil || now.Before(req.DueBefore.AsTime()) {
			req.DueBefore = timestamppb.New(now)
		}
	}
	return req
}

package paging

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Commitments yields every commitment that a listing matches.
func (r Reader) Commitments(ctx context.Context, first *tesselv1.ListCommitmentsRequest) iter.Seq2[*tesselv1.Commitment, error] {
	return items(first.PageToken, func(token string) ([]*tesselv1.Commitment, string, error) {
		request := first.CloneVT()
		request.PageToken = token
		page, err := Call(ctx, r.Timeout, r.API.ListCommitments, request)
		return page.GetCommitments(), page.GetNextPageToken(), err
	})
}

// Parked yields all that a subject or a site has parked.
func (r Reader) Parked(ctx context.Context, first *tesselv1.ListParkedRequest) iter.Seq2[*tesselv1.Parked, error] {
	return items(first.PageToken, func(token string) ([]*tesselv1.Parked, string, error) {
		request := first.CloneVT()
		request.PageToken = token
		page, err := Call(ctx, r.Timeout, r.API.ListParked, request)
		return page.GetParked(), page.GetNextPageToken(), err
	})
}

// Subjects yields every subject that a listing matches. If some site was not reached, it ends with an error that names it.
func (r Reader) Subjects(ctx context.Context, first *tesselv1.ListSubjectsRequest) iter.Seq2[*tesselv1.SubjectSummary, error] {
	return func(yield func(*tesselv1.SubjectSummary, error) bool) {
		unreached := map[string]string{}
		for summary, err := range items(first.PageToken, func(token string) ([]*tesselv1.SubjectSummary, string, error) {
			request := first.CloneVT()
			request.PageToken = token
			page, err := Call(ctx, r.Timeout, r.API.ListSubjects, request)
			for _, site := range page.GetUnreached() {
				unreached[site.Site] = fmt.Sprintf("%s (%s)", site.Site, site.Reason)
			}
			return page.GetSubjects(), page.GetNextPageToken(), err
		}) {
			if !yield(summary, err) || err != nil {
				return
			}
		}
		if len(unreached) > 0 {
			yield(nil, refusal.New(refusal.Unavailable, "the list may lack subjects of %s", strings.Join(slices.Sorted(maps.Values(unreached)), ", and of ")))
		}
	}
}

// Rejected yields the steps of a subject that its tractor recorded and the site rejected.
func (r Reader) Rejected(ctx context.Context, subject string) iter.Seq2[*tesselv1.RejectedStep, error] {
	return items("", func(token string) ([]*tesselv1.RejectedStep, string, error) {
		page, err := Call(ctx, r.Timeout, r.API.ListRejected, &tesselv1.ListRejectedRequest{Subject: subject, PageToken: token})
		return page.GetSteps(), page.GetNextPageToken(), err
	})
}

func items[T any](first string, read func(token string) (page []*T, next string, err error)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		for token := first; ; {
			page, next, err := read(token)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
			if token = next; token == "" {
				return
			}
		}
	}
}

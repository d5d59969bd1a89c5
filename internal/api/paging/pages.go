package paging

import (
	"context"
	"iter"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

// JournalPages reads whole pages, provisional entries too, until one has nothing new.
func (r Reader) JournalPages(ctx context.Context, ask *tesselv1.ReadJournalRequest) iter.Seq2[*tesselv1.JournalPage, error] {
	return func(yield func(*tesselv1.JournalPage, error) bool) {
		for next := ask; ; {
			page, err := Call(ctx, r.Timeout, r.API.ReadJournal, next)
			if err == nil {
				next, err = apiwire.Advance(next, page)
			}
			if !yield(page, err) || err != nil || len(page.Entries)+len(page.Provisional) == 0 {
				return
			}
		}
	}
}

// FollowPages is JournalPages without end.
func (r Reader) FollowPages(ctx context.Context, ask *tesselv1.ReadJournalRequest) iter.Seq2[*tesselv1.JournalPage, error] {
	return func(yield func(*tesselv1.JournalPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := r.API.FollowJournal(ctx, ask)
		for err == nil {
			var page *tesselv1.JournalPage
			if page, err = stream.Recv(); err == nil && !yield(page, nil) {
				return
			}
		}
		yield(nil, err)
	}
}

package reach

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Recall gives all of a subject's expired entries, from a copy that was made before they went. So the checker still sees whole journals.
// A nil one recalls nothing.
type Recall func(subject string, begins *tesselv1.HistoryStart) ([]*tesselv1.JournalEntry, error)

// Read makes a read of a journal. If that is refused as expired, it gives the entries that have, with the head that the site tells of.
func (r Recall) Read(request *tesselv1.ReadJournalRequest, read func(*tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error)) (*tesselv1.JournalPage, error) {
	page, err := read(request)
	var begins *tesselv1.HistoryStart
	for r != nil && refusal.Is(err, refusal.Expired) {
		begins = refusal.From(err).HistoryBegins
		page, err = read(&tesselv1.ReadJournalRequest{Subject: request.Subject, After: begins.GetAfter(), AfterHash: begins.GetAfterHash(), Limit: 1})
	}
	if begins == nil || err != nil {
		return page, err
	}
	entries, err := r(request.Subject, begins)
	if err != nil {
		return nil, err
	}
	if entries = entries[request.After:]; request.Limit > 0 {
		entries = entries[:min(len(entries), int(request.Limit))]
	}
	return &tesselv1.JournalPage{Entries: entries, Head: page.Head}, nil
}

// Around returns an API whose ReadJournal is Read.
func (r Recall) Around(api tesselv1.SubjectsClient) tesselv1.SubjectsClient { return recalling{api, r} }

type recalling struct {
	tesselv1.SubjectsClient
	recall Recall
}

func (a recalling) ReadJournal(ctx context.Context, request *tesselv1.ReadJournalRequest, options ...grpc.CallOption) (*tesselv1.JournalPage, error) {
	return a.recall.Read(request, func(request *tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error) {
		return a.SubjectsClient.ReadJournal(ctx, request, options...)
	})
}

// API is the client's, but reads expired entries too.
func (s *Site) API() tesselv1.SubjectsClient { return s.Recall.Around(s.Client.API()) }

// Package paging reads the public API's paged answers to their end.
package paging

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/verify"
)

// Reader reads through one API.
type Reader struct {
	API tesselv1.SubjectsClient
	// Timeout bounds the wait for each page.
	Timeout time.Duration
}

// Call makes one call of the API within a timeout. The Go client extends that of a read while its answer is arriving.
func Call[Request, Answer any](ctx context.Context, timeout time.Duration,
	call func(context.Context, Request, ...grpc.CallOption) (Answer, error), request Request) (Answer, error) {
	patience := apiwire.WithPatience(ctx, timeout)
	defer patience.Close()
	return call(patience, request)
}

// Journal yields a journal's entries, at least up to where its head was at the start.
func (r Reader) Journal(ctx context.Context, first *tesselv1.ReadJournalRequest) iter.Seq2[*tesselv1.JournalEntry, error] {
	return func(yield func(*tesselv1.JournalEntry, error) bool) {
		request := first.CloneVT()
		for end := ^uint64(0); request.After < end; {
			page, err := Call(ctx, r.Timeout, r.API.ReadJournal, request)
			if err != nil {
				yield(nil, err)
			}
			if len(page.GetEntries()) == 0 {
				return
			}
			end = min(end, page.Head)
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
				request.After, request.AfterHash = entry.Entry.GetPosition(), entry.Hash
			}
		}
	}
}

// VerifiedJournal reads a whole journal, and works out its hash chain afresh.
func (r Reader) VerifiedJournal(ctx context.Context, subject string) ([]*tesselv1.JournalEntry, error) {
	var entries []*tesselv1.JournalEntry
	chain := verify.NewChain(subject)
	for entry, err := range r.Journal(ctx, &tesselv1.ReadJournalRequest{Subject: subject, Raw: true}) {
		if err == nil {
			err = chain.Add(entry)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

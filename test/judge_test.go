package test

import (
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func notFound(err error) bool { return status.Code(err) == codes.NotFound }

// judge ends the traffic and holds the site to all that was seen. It returns
// how many commitments passed through doubt.
func (tr *traffic) judge() (doubted int) {
	tr.stopWriting()
	tr.writers.Wait()
	opened := map[string]bool{}
	for _, w := range tr.subjects {
		await(tr.t, w.subject+" owes nothing", func() bool { return tr.describe(w.subject).OwesCount == 0 })
		head := tr.describe(w.subject).Position
		await(tr.t, "the follower of "+w.subject+" catches up", func() (done bool) {
			w.locked(func() { done = uint64(len(w.followed)) >= head })
			return done
		})
	}
	tr.stopReading()
	tr.readers.Wait()

	for _, w := range tr.subjects {
		journal := tr.journal(w.subject)
		tr.judgeEvents(w, journal)
		tr.judgeReads(w, journal)
		for _, receipt := range w.receipts {
			for _, id := range receipt.Commitments {
				opened[w.subject+" "+id] = true
			}
		}
		for _, e := range journal {
			for _, change := range e.Entry.Commitments {
				if change.GetDoubt() != "" {
					doubted++
				}
			}
		}
	}
	tr.t.Logf("%d commitments, %d of them once in doubt", len(opened), doubted)
	tr.judgeCommitments(opened)
	require.NoError(tr.t, tr.Obituary())
	return doubted
}

// judgeEvents finds each acknowledged event once, where its receipt says, and no other.
func (tr *traffic) judgeEvents(w *witness, journal []*tesselv1.JournalEntry) {
	found := map[string]bool{}
	for _, e := range journal {
		for _, event := range e.Entry.Events {
			require.False(tr.t, found[event.Type], "%s has %s twice", w.subject, event.Type)
			found[event.Type] = true
			receipt := w.receipts[event.Type]
			require.Equal(tr.t, tesselv1.Status_SAVED, receipt.GetStatus(), "%s %s", w.subject, event.Type)
			require.Equal(tr.t, [2]uint64{receipt.Position, receipt.Epoch}, [2]uint64{e.Entry.Position, e.Entry.Epoch}, "%s %s", w.subject, event.Type)
			require.Equal(tr.t, e.Entry.Receipt().Commitments, receipt.Commitments)
		}
	}
	for token := range w.receipts {
		require.True(tr.t, found[token], "%s lost %s", w.subject, token)
	}
}

// judgeReads finds all that readers were shown in the final journal.
func (tr *traffic) judgeReads(w *witness, journal []*tesselv1.JournalEntry) {
	require.LessOrEqual(tr.t, w.newest, uint64(len(journal)), "%s has shrunk", w.subject)
	for position, hash := range w.hashes {
		if position > 0 {
			require.Equal(tr.t, journal[position-1].Hash, hash, "%s was read at %d with another hash", w.subject, position)
		}
	}
	require.LessOrEqual(tr.t, len(w.followed), len(journal))
	for i, entry := range w.followed {
		require.Equal(tr.t, journal[i].Hash, entry.Hash, "the follower of %s had a gap or a repeat at %d", w.subject, i+1)
	}
}

// judgeCommitments matches the site's commitments, one to one, with those
// opened and with what the crane did.
func (s *site) judgeCommitments(opened map[string]bool) {
	records := s.crane.Records()
	for c, err := range s.reader.Commitments(s.t.Context(), &tesselv1.ListCommitmentsRequest{}) {
		require.NoError(s.t, err)
		require.True(s.t, opened[c.Subject+" "+c.Id], "listed twice, or never opened: %v", c)
		delete(opened, c.Subject+" "+c.Id)

		record := records[c.IdempotencyKey]
		delete(records, c.IdempotencyKey)
		require.LessOrEqual(s.t, record.Calls, 1, "the action ran twice: %v", c)
		require.True(s.t, c.State.Settled(), "%v", c)
		require.Equal(s.t, record.Moved, c.State == tesselv1.CommitmentState_FULFILLED, "the crane has %+v for %v", record, c)
		require.True(s.t, record.Moved || record.Closed && c.Promise.Key != "", "given up: %v", c)
		for n := range c.FreshKeys {
			key := subject.FreshKey(c.Subject, c.Id, n)
			require.False(s.t, records[key].Moved || records[key].Calls > 1, "the crane has %+v for the earlier key %s", records[key], key)
			delete(records, key)
		}
	}
	require.Empty(s.t, opened, "these commitments vanished")
	require.Empty(s.t, records, "the crane was called without a commitment")
}

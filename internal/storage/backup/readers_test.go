package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAReaderWithoutAHashIsNotLedIntoTheNewHistory(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		subject := named("a")
		read := func(req *tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error) {
			req.Subject = subject
			return y.client.API().ReadJournal(t.Context(), req)
		}
		kept := y.found().send(subject, order{Note: "kept"}).Position
		file := y.Backup()
		lost := y.send(subject, order{Note: "lost"}).Position
		fromHead := &tesselv1.ReadJournalRequest{FromHead: true}
		page, err := read(fromHead)
		require.NoError(t, err)
		follower, err := apiwire.Advance(fromHead, page)
		require.NoError(t, err)

		y.Restore(file)
		for i := range 3 {
			y.send(subject, order{Note: fmt.Sprint(i)})
		}
		_, err = read(&tesselv1.ReadJournalRequest{After: lost})
		require.True(t, refusal.Is(err, refusal.WrongCursor), err)
		require.ErrorContains(t, err, "after_hash")
		_, err = read(follower)
		require.True(t, refusal.Is(err, refusal.WrongCursor), err)

		for _, sound := range []*tesselv1.ReadJournalRequest{{After: kept}, {After: lost, AfterHash: y.journal(subject)[lost-1].Hash}, {After: lost, AnyHistory: true}} {
			_, err = read(sound)
			require.NoError(t, err)
		}
		require.Len(t, y.notes(subject), 4)
	})
}

package edge_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// reader follows a tractor's own API, and notes what it is told about each event.
type reader struct {
	mu   sync.Mutex
	told []string
}

func (tr *tractor) follow() *reader {
	r := new(reader)
	pages := paging.Reader{API: tr.onBoard().API()}.FollowPages(tr.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true})
	go func() {
		for page, err := range pages {
			if err != nil {
				return
			}
			r.mu.Lock()
			if page.GetWithdrawn() {
				r.told = append(r.told, "withdrawn")
			}
			r.note("saved ", page.GetEntries())
			r.note("provisional ", page.GetProvisional())
			r.mu.Unlock()
		}
	}()
	return r
}

func (r *reader) note(mark string, entries []*tesselv1.JournalEntry) {
	for _, linked := range entries {
		for _, event := range linked.Entry.Events {
			r.told = append(r.told, mark+event.Type)
		}
	}
}

func (r *reader) expect(y *yard, want ...string) {
	y.T.Helper()
	time.Sleep(5 * time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	require.Equal(y.T, want, r.told)
	r.told = nil
}

func TestProvisionalEntriesAreMarkedAndThenSavedOrWithdrawn(t *testing.T) {
	inYard(t, 31, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "a")
		r := tr.follow()
		r.expect(y, "saved a")

		tr.goOffline()
		tr.record(provisional, "b")
		tr.record(provisional, "c")
		r.expect(y, "provisional b", "provisional c")
		tr.reboot()
		tr.record(provisional, "d")
		r.expect(y, "provisional d")
		tr.heal()
		r.expect(y, "saved b", "saved c", "saved d")

		tr.goOffline()
		tr.record(provisional, "e")
		r.expect(y, "provisional e")
		tr.takeOver()
		tr.call("f")
		tr.heal()
		r.expect(y, "withdrawn", "saved f")
	})
}

func TestAnOfflineTractorAnswersOnlyWhatItCanVouchFor(t *testing.T) {
	inYard(t, 32, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(saved, "e", 3)
		cab := tr.onBoard()
		api := cab.API()
		whole, err := api.ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject})
		require.NoError(t, err)
		tr.goOffline()
		receipt, err := cab.Send(y.ctx, tr.request("job", &tesselv1.Call{Target: "crane"}))
		require.NoError(t, err)
		require.Equal(t, provisional, receipt.Status)

		soon, cancel := context.WithTimeout(y.ctx, 3*time.Second)
		defer cancel()
		_, err = api.ReadJournal(soon, &tesselv1.ReadJournalRequest{Subject: tr.subject})
		require.True(t, refusal.Is(err, refusal.Offline), err)
		page, err := api.ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, After: 2, AfterHash: whole.Entries[1].Hash})
		require.NoError(t, err)
		require.Equal(t, (&tesselv1.JournalPage{Head: 4, Entries: whole.Entries[2:]}).String(), page.String())

		d, err := api.Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, d.ProvisionalCount)
		require.Equal(t, receipt.Commitments[0], d.Owes[0].Id)
		outcome, err := api.GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: "job"})
		require.NoError(t, err)
		require.Equal(t, provisional, outcome.Status)

		refused, err := cab.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "fly"})
		require.True(t, refusal.Is(err, refusal.UnknownCommand), err)
		require.NotZero(t, refused.ProvisionalRun, "a handler's refusal is marked too")
		_, err = cab.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.True(t, refusal.Is(err, refusal.Forbidden), err)
	})
}

// A reader's query can overtake the verdict on a backlog, and then finds the successor's entries in its place.
func TestProvisionalEntriesAreWithdrawnBeforeOthersTakeTheirPlaces(t *testing.T) {
	inYard(t, 33, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "a")
		tr.goOffline()
		tr.recordMany(provisional, "e", 5)
		api := tr.onBoard().API()
		read := &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true}
		page, err := api.ReadJournal(y.ctx, read)
		require.NoError(t, err)
		read, err = apiwire.Advance(read, page)
		require.NoError(t, err)
		require.NotZero(t, read.ProvisionalAfter)
		tr.takeOver()
		tr.call("f")
		tr.heal()
		var readers sync.WaitGroup
		for i := range 20 {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * 100 * time.Microsecond)
				for {
					if page, err := api.ReadJournal(y.ctx, read); err == nil && len(page.Entries) > 0 {
						assert.True(t, page.Withdrawn)
						return
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
		readers.Wait()
	})
}

func TestAFollowerOfADockedTractorThatIsOfflineIsMadeToWait(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "a")
		tr.dock()
		tr.awaitAshore()
		time.Sleep(time.Second)
		tr.goOffline()
		stream, err := tr.onBoard().API().FollowJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true, FromHead: true})
		require.NoError(t, err)
		began := time.Now()
		for range 10 {
			_, err := stream.Recv()
			require.NoError(t, err)
		}
		require.Greater(t, time.Since(began), 5*time.Second, "on fake time")
	})
}

// lastProvisional returns a read that has seen the newest entry on board, and no saved one.
func (tr *tractor) lastProvisional() *tesselv1.ReadJournalRequest {
	head := tr.Status().Position
	page, err := tr.ownAPI().ReadJournal(tr.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true, FromHead: true, ProvisionalAfter: head - 1})
	require.NoError(tr.T, err)
	require.Len(tr.T, page.Provisional, 1)
	return &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true, ProvisionalAfter: head, ProvisionalHash: page.Provisional[0].Hash}
}

// The spool is found by a mark every few KiB, and its second file begins between two.
func TestATrimHidesNoProvisionalEntry(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(saved, "small", 3)
		tr.reboot()
		tr.awaitHolding().goOffline()
		first := tr.record(provisional, "first")
		for oldest := tr.segments()[0]; tr.segments()[0] == oldest; {
			tr.mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(100 << 10)})
		}
		read := tr.lastProvisional()
		page, err := tr.ownAPI().ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true, FromHead: true})
		require.NoError(t, err)
		assert.True(t, len(page.Provisional) > 0 && page.Provisional[0].Entry.Position == first.Position, "it is not given")

		tr.requireNeverWithdrawn(read)
	})
}

// requireNeverWithdrawn gives the tractor its link back, and reads until it has synced.
func (tr *tractor) requireNeverWithdrawn(read *tesselv1.ReadJournalRequest) {
	tr.driveFarOff()
	tr.heal()
	for !tr.Status().Online {
		time.Sleep(100 * time.Microsecond)
	}
	for api := tr.ownAPI(); ; time.Sleep(20 * time.Millisecond) {
		synced := tr.Status().BacklogBytes == 0
		page, err := api.ReadJournal(tr.ctx, read)
		require.False(tr.T, page.GetWithdrawn())
		if synced {
			require.NoError(tr.T, err)
			return
		}
	}
}

func TestSalvagedEntriesAreNotCalledWithdrawn(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "synced")
		tr.goOffline()
		tr.recordMany(provisional, "e", 1000)
		read := tr.lastProvisional()
		tr.kill()
		tr.spoil(tr.segments()[0], "synced")
		tr.start().requireNeverWithdrawn(read)
		require.Len(t, tr.events(), 1001)
	})
}

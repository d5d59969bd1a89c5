package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

const (
	book, ada = "test/book/emma", "test/member/ada"
	loanTime  = time.Hour
)

// withLoan runs a test in which ada has just borrowed the book.
func withLoan(t *testing.T, test func(*testing.T, *tesseltest.Site)) {
	tesseltest.Run(t, []tesseltest.Kind{books, members}, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, lend, book, Loan{Member: "ada", Until: site.Now().Add(loanTime)})
		test(t, site)
	})
}

func TestALateBookIsChargedOnceThroughACrash(t *testing.T) {
	withLoan(t, func(t *testing.T, site *tesseltest.Site) {
		site.Advance(2 * loanTime)
		site.Crash()
		charging := site.LastCommitment(ada)
		require.Equal(t, tessel.InDoubt, charging.State())
		require.Equal(t, fineCents, tesseltest.State(site, members, ada).OwesCents)

		charging.CheckFinds(tessel.Fulfilled)
		require.Zero(t, tesseltest.State(site, members, ada).OwesCents)
		require.Equal(t, 1, charging.Starts())
	})
}

func TestADeclinedCardLeavesTheFineOwed(t *testing.T) {
	withLoan(t, func(t *testing.T, site *tesseltest.Site) {
		site.Advance(2 * loanTime)
		site.LastCommitment(ada).Fail("declined")
		require.Equal(t, fineCents, tesseltest.State(site, members, ada).OwesCents)
	})
}

func TestABookReturnedInTimeCostsNothing(t *testing.T) {
	withLoan(t, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, giveBack, book, struct{}{})
		site.Advance(2 * loanTime)
		require.Empty(t, site.Commitments(ada))
	})
}

func TestCallersCannotFine(t *testing.T) {
	withLoan(t, func(t *testing.T, site *tesseltest.Site) {
		_, _, err := fallDue.Send(t.Context(), site, book, struct{}{})
		require.Equal(t, "not_due", tessel.RefusalCode(err))
		_, _, err = fine.Send(t.Context(), site, ada, Fine{Book: "emma", Cents: 1})
		require.Equal(t, "not_from_book", tessel.RefusalCode(err))
	})
}

func TestACheckFindsAChargeOrClosesItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cards := bank(t.TempDir())
		sent, late := tessel.Call[Fine]{IdempotencyKey: "test/c/1"}, tessel.Call[Fine]{IdempotencyKey: "test/c/2"}
		_, err := cards.charge(t.Context(), sent)
		require.NoError(t, err)
		_, err = cards.check(t.Context(), sent)
		require.NoError(t, err)

		_, err = cards.check(t.Context(), late)
		require.ErrorContains(t, err, "closed")
		_, err = cards.charge(t.Context(), late)
		require.ErrorContains(t, err, "closed")
	})
}

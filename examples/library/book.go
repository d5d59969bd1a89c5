package main

import (
	"time"

	"github.com/tessel-freight/tessel"
)

const (
	dueTimer  = "due"
	fineCents = 200
)

// A Book is on the shelf, or with a member.
type Book struct {
	Member string `json:"member"`
}

// A Loan is for a member, until a time.
type Loan struct {
	Member string    `json:"member"`
	Until  time.Time `json:"until"`
}

var (
	books    = tessel.Define[Book]("book")
	lent     = tessel.Event(books, "lent", func(b *Book, l Loan) { b.Member = l.Member })
	returned = tessel.Event(books, "returned", func(b *Book, _ struct{}) { b.Member = "" })
)

var lend = tessel.Command(books, "lend", func(d *tessel.Decision, b Book, l Loan) error {
	switch {
	case l.Member == "" || l.Until.IsZero():
		return tessel.Refuse("incomplete", "a loan needs a member and an end")
	case b.Member != "":
		return tessel.Refuse("on_loan", "%s has it", b.Member)
	}
	lent.Record(d, l)
	fallDue.Schedule(d, dueTimer, l.Until, struct{}{})
	return nil
})

var giveBack = tessel.Command(books, "return", func(d *tessel.Decision, b Book, _ struct{}) error {
	if b.Member == "" {
		return tessel.Refuse("on_shelf", "nobody has it")
	}
	returned.Record(d, struct{}{})
	d.CancelTimer(dueTimer)
	return nil
})

var fallDue = tessel.Command(books, "fall-due", func(d *tessel.Decision, b Book, _ struct{}) error {
	if d.Timer() != dueTimer {
		return tessel.Refuse("not_due", "only the book's own timer says when it is due")
	}
	fine.Tell(d, members.Subject(d.Site(), b.Member), Fine{Book: d.Name(), Cents: fineCents})
	return nil
})

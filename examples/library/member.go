package main

import "github.com/tessel-freight/tessel"

// A Member has a card on file, to which fines are charged.
type Member struct {
	OwesCents int `json:"owes_cents"`
}

// A Fine is for one late book.
type Fine struct {
	Book  string `json:"book"`
	Cents int    `json:"cents"`
}

var (
	members = tessel.Define[Member]("member")
	fined   = tessel.Event(members, "fined", func(m *Member, f Fine) { m.OwesCents += f.Cents })
	paid    = tessel.Event(members, "paid", func(m *Member, f Fine) { m.OwesCents -= f.Cents })
)

var fine = tessel.Command(members, "fine", func(d *tessel.Decision, _ Member, f Fine) error {
	if d.From() != books.Subject(d.Site(), f.Book) {
		return tessel.Refuse("not_from_book", "only the late book may fine a member")
	}
	fined.Record(d, f)
	charge.Owe(d, f)
	return nil
})

// A declined card cancels the commitment, and the fine stays owed.
var charge = tessel.Action(members, "charge", func(d *tessel.Decision, _ Member, o tessel.Outcome[Fine]) {
	if o.Fulfilled {
		paid.Record(d, o.Payload)
	}
})

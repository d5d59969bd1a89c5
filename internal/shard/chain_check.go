package shard

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/core/chain"
)

// ErrBrokenChain ends a query that met an entry which is not what was saved. The comparison of replicas decides who is at fault.
var ErrBrokenChain = errors.New("this replica's journal does not follow its hash chain")

// BrokenChainError is ErrBrokenChain, and says where.
type BrokenChainError struct {
	Subject  string
	Position uint64
}

func (e *BrokenChainError) Error() string {
	return fmt.Sprintf("%v, at entry %d of %s", ErrBrokenChain, e.Position, e.Subject)
}

func (e *BrokenChainError) Unwrap() error { return ErrBrokenChain }

// FarReader is what a [Reader] also is if it may wait for entries from elsewhere.
type FarReader interface {
	// Nearby runs work, whose reads wait for none.
	Nearby(work func())
}

// hashAtHand returns a journal's hash at a position, or nil if that would have to be fetched.
func hashAtHand(tables Reader, subject string, position uint64) (hash *chain.Hash) {
	if position == 0 {
		return new(chain.Origin(subject))
	}
	look := func() {
		unlessSealed(func() {
			must(tables.Links(subject, position-1, func(link Link) bool {
				if link.Position == position {
					hash = &link.Hash
				}
				return false
			}))
		})
	}
	if far, ok := tables.(FarReader); ok {
		far.Nearby(look)
	} else {
		look()
	}
	return hash
}

// Follows reports whether the entry extends a chain that ends with previous. If that is nil, it can check only the entry's position.
func (l Link) Follows(previous *chain.Hash) bool {
	if previous != nil {
		return l.Hash == chain.Next(*previous, l.Entry)
	}
	const positionField = 1
	field, _, tagBytes := protowire.ConsumeTag(l.Entry)
	if field != positionField { // An encoder need not put it first.
		return true
	}
	position, _ := protowire.ConsumeVarint(l.Entry[tagBytes:])
	return position == l.Position
}

// CheckLink returns a *BrokenChainError unless an entry follows the one before it.
func CheckLink(tables Reader, subject string, link Link) error {
	return guard(func() {
		if !link.Follows(hashAtHand(tables, subject, link.Position-1)) {
			must(&BrokenChainError{subject, link.Position})
		}
	})
}

// checkedLinks is links for an answer. previous is the hash at after, if the caller has it.
func (v *view) checkedLinks(h *head, after uint64, previous []byte, visit func(Link) bool) {
	if after >= h.position {
		return
	}
	var last chain.Hash
	hash := &last
	if v.checkKept(h, after); after == h.ExpiredThrough {
		last = v.firstHash(h)
	} else if copy(last[:], previous) < len(last) {
		hash = hashAtHand(v.tables, h.subject, after)
	}
	sound := true
	v.links(h, after, func(link Link) bool {
		sound = link.Follows(hash)
		after, last, hash = link.Position, link.Hash, &last
		return sound && visit(link)
	})
	if !sound {
		must(&BrokenChainError{h.subject, after})
	}
}

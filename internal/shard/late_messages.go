package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// A message to a retired subject is parked, unless its kind drops those. No host runs such a subject, so the shard has to know.
// Its leader tells it what the site's hosts declare.

// DropsLateMessages is the first format in which a kind can.
const DropsLateMessages = 7

func (m *Machine) setLateMessageRule(rule *pb.LateMessageRule) *tesselv1.Refusal {
	if !m.follows(lateMessagesMayBeDropped) {
		return errUnknownCommand
	}
	if err := subject.CheckLabel("kind", rule.GetKind()); err != nil {
		return asInvalid(err)
	}
	if key := dropKindTable.key().last(rule.Kind); rule.Drops {
		m.put(key, nil)
	} else {
		m.remove(key)
	}
	return nil
}

// DroppingKinds lists the kinds that drop late messages, as far as a shard has been told.
func DroppingKinds(tables Reader) (kinds []string, err error) {
	err = guard(func() {
		viewOf(tables).scanUnder(dropKindTable.key(), func(kind, _ []byte) bool {
			kinds = append(kinds, string(kind))
			return true
		})
	})
	return kinds, err
}

// dropsLate drops and counts a message to a subject that has retired, if its kind asks for that.
func (c *common) dropsLate(h *head) bool {
	if !c.follows(lateMessagesMayBeDropped) {
		return false
	}
	_, rest, _ := strings.Cut(h.subject, "/")
	kind, _, _ := strings.Cut(rest, "/")
	if _, drops := c.get(dropKindTable.key().last(kind)); !drops {
		return false
	}
	row := c.mailOf(h.subject)
	row.Dropped++
	c.write(mailKey(h.subject), row)
	c.applied.DroppedMessages++
	return true
}

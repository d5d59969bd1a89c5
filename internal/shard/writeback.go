package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// From format 5, a machine changes its busiest rows only in memory, and writes them back when it evicts them or is asked to.
// Whoever reads the tables without the machine asks first, and then finds what writing through would have left.

// Scope is the rows that a reader needs written. The zero Scope has none that a machine defers.
type Scope struct {
	All           bool
	Subject, Lane string
	// Pending is the index of the subjects that have work.
	Pending bool
	// Queues is the index of the outboxes that are not empty.
	Queues bool
	// Recent is the rows about mail, timers and alarms. A subject's scope has its own.
	Recent bool
	// Outgoing is those of them that hold messages on their way. A leader asks for them all the time, so for a while they will not wait.
	Outgoing bool
}

func (s Scope) coversRecent() bool { return s.All || s.Recent || s.Queues }

// Written is a scope that needs no write-back now.
func (m *Machine) Written() Scope {
	return Scope{All: !m.Unwritten(), Recent: m.buffered.bytes == 0, Outgoing: !m.buffered.hasOutgoing()}
}

// Within reports whether a scope has nothing that some written one lacks.
func (s Scope) Within(written Scope) bool {
	return written.All || s == Scope{Recent: s.Recent && written.Recent, Outgoing: s.Outgoing && written.Outgoing}
}

// Widened returns a scope to try after one has failed with ErrUnwritten.
func (s Scope) Widened(failure error) Scope {
	if !errors.Is(failure, errRecent) {
		return Everything
	}
	s.Recent = true
	return s
}

// showsRecent is for a key, or a span whose keys have one subject. That is nil for a wider span.
func (s Scope) showsRecent(t table, subject []byte) bool {
	return s.coversRecent() || s.Outgoing && isOutgoing(t) || subject != nil && string(subject) == s.Subject
}

// Everything is the scope of a checkpoint, a digest or a listing.
var Everything = Scope{All: true}

// deferrer is a cache that may have changes which the tables lack.
type deferrer interface {
	unwritten() bool
	// writeBack writes at least the rows of a scope. It reads none.
	writeBack(Scope)
}

// defers reports whether the changes of this batch may stay in memory.
func (a *applying) defers() bool { return a.follows(rowsAreWrittenBack) && !a.mirrors }

// owner says where a table's keys name the scope of their rows.
type owner byte

const (
	writtenThrough owner = iota
	keyIsSubject
	keyStartsWithSubject
	keyEndsWithLane
	// keyStartsWithQueue is keyStartsWithSubject, but queues of messages are written through.
	keyStartsWithQueue
	// keyNamesNoScope is for rows that only Everything covers.
	keyNamesNoScope
	// neverLags is for rows that are up to date, though which writes made them so depends on what was cached.
	neverLags
)

// deferredTables has the tables that may lag behind a machine.
var deferredTables = [256]owner{
	subjectTable:    keyIsSubject,
	pendingTable:    keyIsSubject,
	requestTable:    keyEndsWithLane,
	queueTable:      keyStartsWithQueue,
	outboxItemTable: keyStartsWithQueue,

	commitmentTable: keyStartsWithSubject,
	transientTable:  keyStartsWithSubject,
	openedTable:     keyStartsWithSubject,
	unsettledTable:  keyStartsWithSubject,
	doubtTable:      neverLags,
	releaseTable:    keyNamesNoScope,
	keyedTable:      keyNamesNoScope,
	deadlineTable:   keyNamesNoScope,

	destinationTable: keyNamesNoScope,
}

// deferred reports whether a row may lag behind a machine.
func deferred(key []byte) bool {
	switch by := deferredTables[ownTable(key)]; by {
	case keyEndsWithLane:
		return GroupOf(key) == nil
	case keyStartsWithQueue:
		return messagesOfSender(key) == nil
	default:
		return by != writtenThrough
	}
}

// messagesOfSender returns the start that a key shares with all its sender's queues of messages, or nil if it is not of one.
func messagesOfSender(key []byte) rowKey {
	if _, rest, _ := bytes.Cut(key, []byte{0}); len(rest) > 0 && rest[0] == toSubject {
		return key[:len(key)-len(rest)+1]
	}
	return nil
}

func (s Scope) covers(key []byte) bool {
	if !deferred(key) {
		return true
	}
	switch deferredTables[key[0]] {
	case keyIsSubject:
		return string(key[1:]) == s.Subject
	case neverLags:
		return true
	case keyStartsWithSubject, keyStartsWithQueue:
		return bytes.HasPrefix(key, table(key[0]).of(s.Subject))
	case keyEndsWithLane:
		return string(key[laneNameAt:]) == s.Lane
	default:
		return false
	}
}

func (s Scope) coversSpan(from, to []byte) bool {
	if len(from) == 0 {
		return false
	}
	var within rowKey
	switch by := deferredTables[ownTable(from)]; {
	case by == writtenThrough, by == neverLags, s.Pending && table(from[0]) == pendingTable, s.Queues && table(from[0]) == queueTable:
		return bytes.Compare(to, []byte{from[0] + 1}) <= 0
	case by == keyStartsWithQueue && !deferred(from):
		within = messagesOfSender(from)
	case (by == keyStartsWithSubject || by == keyStartsWithQueue) && s.covers(from):
		within = table(from[0]).of(s.Subject)
	default:
		return false
	}
	return bytes.Compare(to, within.end()) <= 0
}

// ErrUnwritten ends a read that went beyond its scope. It will succeed once Everything is written back.
var ErrUnwritten = errors.New("the row may not have been written back")

var errRecent = fmt.Errorf("%w, since it may be recent", ErrUnwritten)

// Confine returns tables that fail with ErrUnwritten rather than show a row that may lag. So too narrow a scope costs only time.
func (s Scope) Confine(tables Reader) Reader {
	if s.All {
		return tables
	}
	return &confined{tables, s}
}

type confined struct {
	Reader
	scope Scope
}

func (c *confined) Get(key []byte) ([]byte, bool, error) {
	if !c.scope.covers(key) {
		return nil, false, ErrUnwritten
	}
	if mayBeRecent(key) && !c.scope.showsRecent(table(key[0]), subjectIn(key)) {
		return nil, false, errRecent
	}
	return c.Reader.Get(key)
}

func (c *confined) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if !c.scope.coversSpan(from, to) {
		return ErrUnwritten
	}
	// That has held the span to one table.
	if subjectAt[from[0]] != 0 && !c.scope.showsRecent(table(from[0]), subjectOfSpan(from, to)) {
		return errRecent
	}
	return c.Reader.Scan(from, to, visit)
}

// Unwritten reports whether the machine has changes that its tables lack.
func (m *Machine) Unwritten() bool { return slices.ContainsFunc(m.deferrers, deferrer.unwritten) }

// WriteBack brings some rows up to date, between two calls of ApplyDeferring. It reads nothing, and changes no running checksum.
func (m *Machine) WriteBack(tables Tables, scope Scope) error {
	m.target = tables
	defer func() { m.target = nil }()
	if scope.Outgoing {
		m.buffered.outgoingWaitsFrom = m.clock + outgoingReadMS
	}
	return guard(func() { m.writeBack(scope) })
}

func (c *common) writeBack(scope Scope) {
	for _, d := range c.deferrers {
		if d.unwritten() {
			d.writeBack(scope)
		}
	}
}

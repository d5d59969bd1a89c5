package shard

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// table is the first byte of a row's key. In the layouts below, text ends with
// a zero byte unless it comes last, and a number is 8 bytes, big-endian.
type table byte

const (
	clockTable      table = 'T' // → the shard's clock, and from format 5 the wall clock of its last batch
	outageTable     table = 'O' // → that clock at the last outage that no server timed
	rulesTable      table = 'V' // → the newest format of batch that was applied, if above the first
	runningSumTable table = 'J' // → the sum of all writes since format 4
	upgradedTable   table = 'B' // →, if the shard had subjects before format 4; 'o' →, if an id may have a false origin
	segmentTable    table = 'S' // → the number of the last sealed entry; and ordinal → Segment
	restoreTable    table = 'F' // → the latest Restoration; 'a' → AbandonedRow; 'k' → the forcings after which keys were claimed again; 'l' → LossRow; 't' → the latest tenures; 'g' → the time up to which missing steps are given up

	liveRunTable    table = 'L' // run → RunRow
	endedRunTable   table = 'E' // run → RunRow
	yieldedRunTable table = 'Y' // run, if it has yielded and is not yet fenced →
	heldTable       table = 'H' // run, subject →
	releaseTable    table = 'R' // run, subject, commitment id →

	subjectTable  table = 's' // subject → SubjectRow
	nameTable     table = 'n' // subject →
	pendingTable  table = 'p' // subject → the run in its SubjectRow
	decisionTable table = 'g' // subject → DecisionRow
	snapshotTable table = 'z' // subject, position → Snapshot
	formsTable    table = 'v' // subject → FormsRow

	labelsTable  table = '=' // subject → LabelsRow
	byLabelTable table = '?' // a label's name, its value, subject →
	byDueTable   table = '@' // a label's name and value, or two empty texts, due time, subject →

	mailTable     table = '&' // subject → MailRow; subject, 'p', id → Parked, as discarded; subject, 's', receiver, a position, two places → DiscardedMessages
	untoldTable   table = '<' // receiver, position → RefusedMessage, until its sender's shard has it
	dropKindTable table = '$' // kind that drops late messages →

	kindChangesTable table = '%' // kind → KindChanges

	beginningTable table = '\\' // → ExpiryRow; subject, 'b' → BeginningRow; subject, 's' → Snapshot; subject, 'e', a tractor's epoch → EpochEnd

	rejectedTable table = 'j' // subject, epoch, position, start of the hash → RejectedStep

	commitmentTable table = 'c' // subject, id → CommitmentRow, if it is lasting
	transientTable  table = '_' // subject, id → CommitmentRow, while it is transient and open
	openedTable     table = 'o' // subject, ordinal → id, if it is lasting; and with a zero byte, a sparse index entry → the position that opens the next ordinal
	unsettledTable  table = 'u' // subject, ordinal → id
	shedTable       table = '[' // subject → ShedRow
	sheddingTable   table = '`' // → SheddingRow; and the shard's clock at which it may be shed, subject, commitment id →

	doubtTable    table = 'b' // subject, ordinal → id
	deadlineTable table = 'e' // deadline, subject, ordinal → id
	keyedTable    table = 'K' // idempotency key, subject, ordinal → id; and no key, a subject's tag, that subject →

	destinationTable table = '>' // destination, subject, ordinal → id, while it is unsettled

	contradictedTable table = '!' // when a settlement was contradicted, subject, commitment id →

	inboxTable   table = 'i' // subject, sequence → InboxItem
	waitingTable table = 'w' // subject, what an item is about → sequence
	senderTable  table = 'f' // subject, sender → the last outbox item taken, and its era and leaps unless those are 0
	marksTable   table = 'M' // subject, sender → Marks, if it is in another site or its steps were given up

	bySenderTable    table = 'I' // subject, sender, sequence → the inbox item's size
	callerTable      table = 'C' // subject, caller → how many requests it has waiting, and their size
	parkedTable      table = 'P' // subject, sender, id → Parked
	discardedTable   table = '#' // retired subject, a queued request that was discarded →
	parkedCountTable table = 'N' // → how many rows that table has
	retryTable       table = 'a' // alarm, subject, sender or commitment id → the shard's clock at the next try, the run that failed
	retryDueTable    table = 'A' // that clock, alarm, subject, sender or commitment id →
	trialTable       table = 'y' // subject, input → Trial

	queueTable      table = 'q' // subject, destination → the first outbox item and the last
	outboxItemTable table = 'x' // subject, destination, position, index → OutboxItem

	siteTable   table = 'U' // site → SiteRow
	seenTable   table = '(' // another site, its shard → Moments
	keptTable   table = 'X' // another site, number → OutboxItems that it has taken
	unkeptTable table = 'G' // subject, receiver → UnkeptRow
	unreadTable table = 'Q' // another site, subject whose journal the search could not read →
	cutsTable   table = 'l' // subject → Marks: where its journal went on after each forced recovery

	returnTable     table = ')' // retired subject, receiver, position, index → OutboxItem: a reply that it turned back, once that is not kept
	returnDateTable table = '*' // when it did so, the key of that row →

	unprovenTable table = 'h' // subject → OutboxItem: its first unproven entry, until the marking makes a cut of that; subject, id of a commitment that those cancelled →

	archivedTable table = 'Z' // → how many of the first segments are in the archive; site id → 1, once that site has marked its archive; and the marks of a loss → 1

	ownerTable  table = 'k' // key → KeyVerdict that names its holder
	deniedTable table = 'd' // key, subject, commitment id → KeyVerdict

	generationsTable table = ']' // → KeyGenerations; 'r' → a page token, until the keys of format 5 are claimed again
	generationTable  table = '^' // generation, the key of a row of table K, d or k → its value, or nothing if it was deleted

	timerTable table = 't' // subject, name → SetTimer
	echoTable  table = 'm' // subject, name of a timer that is an echo →
	dueTable   table = 'D' // time, subject, alarm, name or id → the timer's set_at, or the handler's failures

	presenceTable table = 'W' // a tractor's subject, silent or heard, time, subject, name → the timer's set_at

	requestTable table = 'r' // generation, subject (empty for a lane), sequence, name → RequestRow
)

// Scanned reports whether every scan comes upon a key. Other rows are seldom put in order, so a scan that goes beyond their table may miss them.
func Scanned(key []byte) bool {
	switch table(key[0]) {
	case clockTable, runningSumTable, rulesTable, formsTable, outageTable, restoreTable, subjectTable, snapshotTable, commitmentTable, transientTable, waitingTable, senderTable, marksTable, cutsTable, callerTable, parkedCountTable, generationTable, requestTable:
		return false
	default:
		return true
	}
}

// DeletesOnlyStoredRows reports whether a table's new rows are all inserted, and its deletions all of rows that it has.
func DeletesOnlyStoredRows(letter byte) bool {
	return table(letter) == byLabelTable || table(letter) == byDueTable
}

// SubjectOf names the subject whose own row has this key, if it is one. Such a row is
// never deleted, reads the same empty as absent, and is wanted together with the journal's head.
func SubjectOf(key []byte) (subject []byte, ok bool) { return key[1:], table(key[0]) == subjectTable }

// rowKey is a key, or the start of one. Like append, its methods may reuse its memory.
type rowKey []byte

const numberBytes = 8

func (t table) key() rowKey { return append(make(rowKey, 0, 96), byte(t)) }

// of starts the keys of one subject's rows.
func (t table) of(subject string) rowKey { return t.key().text(subject) }

func (k rowKey) text(s string) rowKey   { return append(append(k, s...), 0) }
func (k rowKey) last(s string) rowKey   { return append(k, s...) }
func (k rowKey) tag(b byte) rowKey      { return append(k, b) }
func (k rowKey) number(n uint64) rowKey { return binary.BigEndian.AppendUint64(k, n) }

// next is the first key after k.
func (k rowKey) next() rowKey { return append(slices.Clone(k), 0) }

// end is the first key after all that start with k.
func (k rowKey) end() rowKey {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func cutText(b []byte) (string, []byte) {
	text, rest, _ := bytes.Cut(b, []byte{0})
	return string(text), rest
}

func cutNumber(b []byte) (uint64, []byte) {
	if len(b) < numberBytes {
		damaged("a number is cut short")
	}
	return binary.BigEndian.Uint64(b), b[numberBytes:]
}

func encodeNumber(n uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, numberBytes), n)
}

func decodeNumber(b []byte) uint64 {
	n, _ := cutNumber(b)
	return n
}

// keyRoom returns memory to make a key in, which stays on its caller's stack if it can.
func keyRoom() rowKey { return make(rowKey, 0, 128) }

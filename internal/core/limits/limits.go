// Package limits holds the sizes that several layers must agree on. docs/reference/limits.md lists each.
package limits

import "time"

// Names.
const (
	SubjectBytes = 512
	// LabelBytes bounds the name of a site, kind or host.
	LabelBytes = 64
	// NameBytes bounds a request id, a key, and the name of a command, event, action or timer.
	NameBytes = 255
	// ReasonBytes bounds a reason given by a handler, an operator or an outside system.
	ReasonBytes = 4 << 10
	// FailureBytes bounds what a commitment keeps of its last failure.
	FailureBytes = 256
)

// A subject's labels and due time.
const (
	Labels = 16
	// LabelChanges lets one step remove them all, and set as many.
	LabelChanges   = 2 * Labels
	DueReasonBytes = 255
)

// Shards bounds those of one site.
const Shards = 1024

// Sizes.
const (
	RequestBytes  = 1 << 20
	EntryBytes    = 2 << 20
	SnapshotBytes = 16 << 20
	// DefinitionBytes bounds the list of one kind's events and actions, which its hosts announce.
	DefinitionBytes = 64 << 10
	// PageBytes ends a page of a read, once it holds one item.
	PageBytes = 1 << 20
	PageItems = 10_000
	// PageSubjects ends a page of subjects, which every shard has a part in.
	PageSubjects = 1_000
)

// What one subject may have waiting.
const (
	// InboxItems and InboxBytes count requests and messages only.
	InboxItems = 10_000
	InboxBytes = 16 << 20

	// Reports with more data than SmallReportBytes have as much room again.
	SmallReportBytes = 4 << 10
	// QueuedItems and QueuedBytes are the part of those that requests may take. The rest is kept for messages.
	QueuedItems = InboxItems / 4 * 3
	QueuedBytes = InboxBytes / 4 * 3
	// SenderItems and SenderBytes are one sender's share of an inbox, and one caller's.
	SenderItems = InboxItems / 2
	SenderBytes = InboxBytes / 2
	// BehindItems and BehindBytes bound what a sender adds behind an item of its own that is parked.
	BehindItems = 1_000
	BehindBytes = 4 << 20
	// With ParkedItems or ParkedBytes parked, an inbox takes no more requests or messages.
	ParkedItems = 100_000
	ParkedBytes = 64 << 20
	// With half as much, it takes no more requests that ask to be queued.
	ParkedItemsForQueued = ParkedItems / 2
	ParkedBytesForQueued = ParkedBytes / 2
	// Unsettled and UnsettledBytes count commitments that are open or in doubt.
	Unsettled      = 10_000
	UnsettledBytes = 4 << 20
	Timers         = 1_000
	TimerBytes     = 1 << 20
	// Questions and QuestionBytes count those that it waits on, and those that it has yet to answer.
	Questions     = 10_000
	QuestionBytes = 4 << 20
	// Followers counts the unsettled commitments that follow another. One step may have to mark them all.
	Followers = 256
	// ReleasedAhead counts those that a tractor holds released before their turn.
	ReleasedAhead = 32
	// OutboxItems and OutboxBytes count messages that are not yet delivered.
	OutboxItems = 100_000
	OutboxBytes = 64 << 20
	// RefusedMessages is how many of its latest refused messages are shown on it.
	RefusedMessages = 8
)

// Requests that wait for their settlements.
const (
	// AwaitSettlement is the longest that one may ask to wait.
	AwaitSettlement = time.Minute
	// AwaitingRequests is how many may wait in one process.
	AwaitingRequests = 128 << 10
	// AwaitingBytes bounds their receipts. Past it, a receipt of over SmallReceiptBytes waits no longer.
	AwaitingBytes     = 256 << 20
	SmallReceiptBytes = 1 << 10
	// SettlementsBytes bounds the settlements that one receipt gives in full. The largest fits.
	SettlementsBytes = RequestBytes + 2*ReasonBytes
)

// Trials is how many processes in a row may die while they run a subject's handlers on trial, before it is set aside.
const Trials = 4

// MaxExtendedLease is the longest lease that a server or worker can ask for when saves are slow.
const MaxExtendedLease = 30 * time.Second

// Tractors.
const (
	// TractorLease and SpoolBytes are defaults.
	TractorLease    = 30 * time.Minute
	MinTractorLease = 10 * time.Second
	MaxTractorLease = 24 * time.Hour
	SpoolBytes      = 256 << 20
	MinSpoolBytes   = 64 << 10
	// TractorRequestBytes bounds the ids that a tractor holds in memory, with their replies. Older ones are marks on its disk.
	TractorRequestBytes = 2 << 20
	TractorRequestMarks = 16_000_000
)

// Spans.
const (
	// RequestMemory is the least time for which a shard remembers a request id.
	RequestMemory = 24 * time.Hour
	// DateAhead is how far a request's date may be ahead of the site's time. A restore or an abandonment comes later than that after the loss.
	DateAhead = 5 * time.Second
	// QueueTime is the longest that a request may ask to wait in an inbox.
	QueueTime = 24 * time.Hour
)

// MinKeyWindow is the least time for which a deduplicated action's outside system may remember a key.
const MinKeyWindow = time.Second

// These bound how long the accepted work of a long action may go without a report.
const (
	MinReportWithin = 100 * time.Millisecond
	MaxReportWithin = 30 * 24 * time.Hour
)

// ImportedKeys is how many keys one call may import.
const ImportedKeys = 1000

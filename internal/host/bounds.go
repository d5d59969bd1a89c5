package host

import "time"

// Requests past these weights are refused as overloaded. A request weighs its
// data plus requestWeight, from its arrival until its answer.
const (
	requestWeight      = 512
	subjectQueueWeight = 32 << 20
	hostQueueWeight    = 256 << 20
)

// Batches.
const (
	// proposalBytes ends a proposal, once it holds one command.
	proposalBytes = 32 << 10
	// The memory of this many requests, or steps, is fetched together.
	admittedAtOnce     = 32
	acknowledgedAtOnce = 16
	// A shard is busy while it has any release under way, and busyCommands await their results.
	busyCommands = 32
)

// Concurrency.
const (
	// maxHelpers is how many handlers may be slow at once before others wait.
	maxHelpers     = 256
	maxWakeBacklog = 20_000 // For each shard.
	maxShardReads  = 32
)

// Spans.
const (
	// helpAfter is how long turns wait behind others before the workers' size is looked at.
	helpAfter = time.Millisecond
	closeWait = 2 * time.Second
)

// While memory is plentiful, each goroutine may be behind in counting it by one part in uncountedShare of the budget.
const uncountedShare = 4096

// dumpBytes bounds the dump of goroutines in which a hung handler's stack is sought.
const dumpBytes = 16 << 20

package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Requests past these weights are refused as overloaded. A request weighs its
// data plus requestWeight, from its arrival until its answer.
const (
	requestWeight      = 512
	subjectQueueWeight = 32 << 20
	hostQueueWeight    = 256 << 20
)

// What one subject may have submitted and unanswered.
const (
	maxFlights     = 4096
	maxFlightBytes = 8 << 20
)

// Batches.
const (
	// proposalBytes ends a proposal, once it holds one command.
	proposalBytes = 32 << 10
	// The memory of this many requests, or steps, is fetched together.
	admittedAtOnce = 32
	landedAtOnce   = 16
)

// Concurrency.
const (
	// maxHelpers is how many handlers may be slow at once before others wait.
	maxHelpers = 256
	// stepsPerTurn lets answers and other subjects through while one subject is hot.
	stepsPerTurn = 128
	// askedAhead is how many inbox items have their settled commitments read together.
	askedAhead     = 128
	maxWakeBacklog = 20_000 // For each shard.
	maxShardReads  = 32
	// stepReleases keeps a step within the part of an entry that handlers may not fill.
	stepReleases = 256
	// A subject does not join a longQueue for calls while memory is short.
	longQueue = 1024
)

// Spans.
const (
	// helpAfter is how long turns wait behind others before the crew's size is looked at.
	helpAfter    = time.Millisecond
	closeWait    = 2 * time.Second
	checkTimeout = time.Minute
	// findingWait is how long a subject waits for a check that may explain a late refusal.
	findingWait = 5 * time.Second
	// outboxWait is how long a refusal for a full outbox holds back steps that send.
	outboxWait = time.Second
	// unperformedEvery is how often a commitment that has no performer is listed anew.
	unperformedEvery = 10 * time.Second
	// quietPoll is how often to ask whether a long quiet time was lifted.
	quietPoll = 5 * time.Second
)

// vetoAfter is how many refusals of the subject's own work make it go on without the handler.
const vetoAfter = 2

// dumpBytes bounds the dump of goroutines in which a hung handler's stack is sought.
const dumpBytes = 16 << 20

// maxFailures is how many loads or steps may fail in a row before a subject rests.
const maxFailures = 8

var reloadBackoff = syncx.Backoff{First: 2 * time.Millisecond, Last: time.Second}

package actor

import "time"

// What one subject may have submitted and unanswered.
const (
	maxInFlight      = 4096
	maxInFlightBytes = 8 << 20
)

// Counts.
const (
	// stepsPerTurn lets answers and other subjects through while one subject is hot.
	stepsPerTurn = 128
	// askedAhead is how many inbox items have their settled commitments read together.
	askedAhead = 128
	// stepReleases keeps a step within the part of an entry that handlers may not fill.
	stepReleases = 256
	// A subject does not join a longQueue for calls while memory is short.
	longQueue = 1024
)

// Spans.
const (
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

// maxFailures is how many loads or steps may fail in a row before a subject rests.
const maxFailures = 8

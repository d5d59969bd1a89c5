package gateway

import (
	"time"
)

// Connections and calls.
const (
	maxConnections = 8192
	// One in tractorsShare of them is kept for tractors, whose steps are rejected if they cannot link in time.
	tractorsShare = 4
	// spareConnections more are let in, so that a probe is answered and a caller hears why it is not.
	spareConnections = 32
	// maxProbes counts the health checks under way, which are apart from the other calls.
	maxProbes = 1024
	// maxCalls counts gRPC and HTTP calls under way, streams included.
	maxCalls              = 16384
	maxCallsPerConnection = 4096
	// The last quarter of maxCalls is kept for connections that have under fewCalls.
	fewCalls = 16
	// maxHeldBytes counts the requests that have partly arrived, and the answers that wait for their readers.
	maxHeldBytes      = 256 << 20
	maxHeaderBytes    = 32 << 10
	maxPageTokenBytes = 4 << 10

	headerTimeout = 10 * time.Second
	// transferTimeout bounds the reading of a single request, and the writing of each writePieceBytes of an HTTP answer.
	transferTimeout = 30 * time.Second
	writePieceBytes = 64 << 10
	// lingerTimeout is how long the rest of a refused body is waited for, so that its sender can read the refusal.
	lingerTimeout = time.Second
	idleTimeout   = 2 * time.Minute
)

// Requests in flight.
const (
	maxRequests           = 256 << 10
	maxRequestBytes       = 256 << 20
	maxStreamRequests     = 64 << 10
	maxStreamRequestBytes = 64 << 20
	// A stream's requests are not read while this many bytes of receipts wait to be sent.
	pauseReceiptBytes = 4 << 20
	// maxReceiptBytes ends a stream, since requests already running can add to the wait.
	maxReceiptBytes = 128 << 20
)

// Patience.
const (
	// readTimeout outlasts an election.
	readTimeout = 3 * time.Second
	// mapTimeout is how long a call waits for the process to have its site's map, and mapPoll how often it looks.
	mapTimeout = 2 * time.Second
	mapPoll    = 5 * time.Millisecond
	// statusTimeout is how long a site's status waits for the site map to show a change.
	statusTimeout = 500 * time.Millisecond
	// sendTimeout bounds a single Send whose handler does not finish.
	sendTimeout = 30 * time.Second
)

package client

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A proxy may take in far more than its link carries in the time that a request may be on its way.
// So a link sends only what it has been seen to carry in wayTime, and the rest waits in the client.
const (
	wayTime        = 4 * time.Second
	wayTicks       = int(wayTime / tick)
	leastWayBytes  = limits.SlowestLink * int(wayTime/time.Second)
	mostBatchBytes = 96 << 10
	// A smaller report than pacedReportBytes never waits for others.
	pacedReportBytes = 1 << 10
	// mostSharers leaves each link a share that outlasts a round trip.
	mostSharers = 8
)

// outflow follows what a link has sent, until it arrives.
type outflow struct {
	// told says that the server tells what has arrived.
	batches     fifo.Queue[sentBatch]
	bytes, room int
	lastArrived uint64
	// links is how many its client has.
	links int
	// reportBytes is the data of the large reports under way. Only its answer shows that one has arrived.
	reportBytes int
	// turns are those of the reports that wait, oldest first.
	turns []turn
}

type sentBatch struct {
	lastTag uint64
	// withEarlier adds the bytes of those that were still on their way at sentAt, a tick.
	bytes, withEarlier, sentAt int
}

// share is the room that is left to this link if the others use the same line.
func (out *outflow) share() int {
	return max(out.room, leastWayBytes) / min(max(out.links, 1), mostSharers)
}

func (out *outflow) full() bool { return out.bytes >= out.share() }

// batchBytes crosses the slowest line within a first attempt's patience, since a server answers none of a batch before it has all.
func (out *outflow) batchBytes() int {
	return min(out.share()/2, mostBatchBytes)
}

// queueTicks is how long an attempt that has yet to arrive may have waited for the line.
func (out *outflow) queueTicks(tag uint64) int {
	if tag > out.lastArrived && out.bytes >= smallMessageBytes {
		return wayTicks
	}
	return 0
}

func (out *outflow) sent(lastTag uint64, bytes, now int) {
	if bytes > 0 {
		out.bytes += bytes
		out.batches.Push(sentBatch{lastTag, bytes, out.bytes, now})
	}
}

func (out *outflow) arrived(tag uint64, now int) {
	out.lastArrived = tag
	for out.batches.Len() > 0 && out.batches.First().lastTag <= tag {
		batch := out.batches.Pop()
		out.bytes -= batch.bytes
		out.carried(batch.withEarlier, now-batch.sentAt)
	}
}

// carried sizes the room. A quick crossing shows only the least that the link can carry.
func (out *outflow) carried(bytes, ticks int) {
	if carries := bytes * wayTicks / (ticks + 1); ticks >= wayTicks || carries > out.room {
		out.room = carries
	}
}

// turn is a report's place in a link's queue. It is signalled when it may be first, and have room.
type turn chan struct{}

// admit counts a large report until done is called. It returns nil if the report must wait for its turn, and leave it if it goes elsewhere.
func (out *outflow) admit(own turn, bytes, now int) (done func(answered bool, now int)) {
	if !slices.Contains(out.turns, own) {
		out.turns = append(out.turns, own)
	}
	if out.turns[0] != own || out.reportBytes > 0 && out.reportBytes+bytes > out.share() {
		return nil
	}
	out.leave(own)
	out.reportBytes += bytes
	withEarlier, sentAt := out.reportBytes, now
	return func(answered bool, now int) {
		if out.reportBytes -= bytes; answered || now-sentAt >= wayTicks {
			out.carried(withEarlier, max(now-sentAt, 0))
		}
		out.callNext()
	}
}

func (out *outflow) leave(own turn) {
	out.turns = slices.DeleteFunc(out.turns, func(other turn) bool { return other == own })
	out.callNext()
}

func (out *outflow) callNext() {
	if len(out.turns) > 0 {
		select {
		case out.turns[0] <- struct{}{}:
		default:
		}
	}
}

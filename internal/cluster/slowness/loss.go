package slowness

import "github.com/tessel-freight/tessel/internal/platform/env"

// TCP hides most lost packets, so round trips show them only now and then, as a timeout. The kernel's count of repeats shows them at once.
const (
	// A link is lossy if it repeats leastLoss of its packets, and leastRepeats of them, in lossyPeriods of its last few. One outage is not that.
	leastLoss    = 0.03
	leastRepeats = 5
	lossyPeriods = 3
)

// losses has the packets that one end of a link sent in the last periods.
type losses struct {
	total   env.Packets
	periods [lossyPeriods + 1]env.Packets
}

func (l *losses) add(total env.Packets) {
	if total.Sent < l.total.Sent || total.Repeated < l.total.Repeated || total.Needless < l.total.Needless {
		l.total = env.Packets{} // It is another connection.
	}
	copy(l.periods[:], l.periods[1:])
	l.periods[len(l.periods)-1] = env.Packets{Sent: total.Sent - l.total.Sent, Repeated: total.Repeated - l.total.Repeated, Needless: total.Needless - l.total.Needless}
	l.total = total
}

// share is that of the packets which were repeated, and lossy says whether that matters.
func (l *losses) share() (share float32, lossy bool) {
	var sent, repeated, needless, periods uint32
	for _, p := range l.periods {
		sent, repeated, needless, periods = sent+p.Sent, repeated+p.Repeated, needless+p.Needless, periods+min(p.Repeated, 1)
	}
	repeated -= min(repeated, needless)
	share = float32(repeated) / float32(max(sent, 1))
	return share, share >= leastLoss && repeated >= leastRepeats && periods >= lossyPeriods
}

// ifLossy is the share, or else zero.
func (l *losses) ifLossy() float32 {
	if share, lossy := l.share(); lossy {
		return share
	}
	return 0
}

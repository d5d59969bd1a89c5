package limits

import "time"

// CommandAge is how long a caller's request or decision may take over one hop. Its receiver
// refuses one that may be older, so none takes effect long after its caller has gone.
const CommandAge = 10 * time.Second

// ShortestHop leaves room for a slow link, since a hop is timed from a reading that is a round trip old.
const ShortestHop = 2 * time.Second

// RequestAge is CommandAge for a request, which may have asked to live for less.
func RequestAge(queueSeconds uint32) time.Duration {
	if queueSeconds == 0 {
		return CommandAge
	}
	return min(max(time.Duration(queueSeconds)*time.Second, ShortestHop), CommandAge)
}

// Reading is an uptime as a receiver tells it to its senders. It is never 0.
func Reading(uptime time.Duration) uint64 { return uint64(uptime.Milliseconds()) + 1 }

// TooOld reports whether what was sent after one reading of the receiver's clock may be over CommandAge old at another.
// A reading from the future is from before the receiver's reboot.
func TooOld(heard, now uint64) bool { return OlderThan(CommandAge, heard, now) }

// OlderThan is TooOld for another age.
func OlderThan(age time.Duration, heard, now uint64) bool {
	return heard == 0 || heard > now || now-heard > uint64(age.Milliseconds())
}

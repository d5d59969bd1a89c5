package limits

import "time"

// CommandAge is how long a caller's request or decision may take over one hop. Its receiver
// refuses one that may be older, so none takes effect long after its caller has gone.
const CommandAge = 10 * time.Second

// ShortestHop leaves room for a slow link, since a hop is timed from a reading that is a round trip old.
const ShortestHop = 2 * time.Second

// SlowestLink is the least rate, in bytes a second, at which a request of any size gets through.
const SlowestLink = 50_000

// Crossing is how long so many bytes take on the slowest link, in whole seconds.
func Crossing(bytes int) time.Duration { return time.Duration(bytes/SlowestLink) * time.Second }

// RoundTrip is Crossing for a request's data on the way to its host, and again in its step on the way back.
func RoundTrip(dataBytes int) time.Duration { return 2 * Crossing(dataBytes) }

// RequestAge is CommandAge for a request, which needs time for its data too, and may have asked to live for less.
func RequestAge(queueSeconds uint32, dataBytes int) time.Duration {
	longest := CommandAge + Crossing(dataBytes)
	if queueSeconds == 0 {
		return longest
	}
	return min(max(time.Duration(queueSeconds)*time.Second, ShortestHop), longest)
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

package limits

import "time"

// CommandAge is how long a caller's request or decision may take over one hop. Its receiver
// refuses one that may be older, so none takes effect long after its caller has gone.
const CommandAge = 10 * time.Second

// Reading is an uptime as a receiver tells it to its senders. It is never 0.
func Reading(uptime time.Duration) uint64 { return uint64(uptime.Milliseconds()) + 1 }

// TooOld reports whether what was sent after one reading of the receiver's clock may be over CommandAge old at another.
// A reading from the future is from before the receiver's reboot.
func TooOld(heard, now uint64) bool {
	return heard == 0 || heard > now || now-heard > uint64(CommandAge.Milliseconds())
}

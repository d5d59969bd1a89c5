package refusal

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

var errOutlived = New(Unavailable, "the request was held up for over %v, or for longer than it had to live", limits.CommandAge)

// Outlived refuses a request that has been in this process for too long to be passed on, and otherwise returns nil.
// A host, an inbox and another process each date a request anew. So a server or tractor asks this every time that it gives one to any of them.
func Outlived(req *tesselv1.SendRequest, sinceItCame time.Duration) *tesselv1.Refusal {
	if sinceItCame > limits.RequestAge(req.QueueSeconds, len(req.Data)) {
		return errOutlived
	}
	return nil
}

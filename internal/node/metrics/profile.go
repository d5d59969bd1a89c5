package metrics

import (
	"bytes"
	"context"
	"runtime/pprof"
	"time"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Profile returns one of the process's profiles, as go tool pprof reads it, or as text if debug is above 0.
// The one named "profile" is of the processor, over a span. Package net/http/pprof would do the
// same, but it also adds itself to the default mux of any program that embeds a server.
func Profile(ctx context.Context, name string, span time.Duration, debug int) ([]byte, error) {
	var out bytes.Buffer
	if name == "profile" {
		if err := pprof.StartCPUProfile(&out); err != nil {
			return nil, refusal.New(refusal.Overloaded, "another profile of the processor is being taken")
		}
		syncx.Sleep(ctx, span)
		pprof.StopCPUProfile()
		return out.Bytes(), ctx.Err()
	}
	profile := pprof.Lookup(name)
	if profile == nil {
		return nil, refusal.New(refusal.NotFound, "there is no profile %.100q; try profile, heap, allocs or goroutine", name)
	}
	err := profile.WriteTo(&out, debug)
	return out.Bytes(), err
}

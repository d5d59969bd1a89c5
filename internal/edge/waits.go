package edge

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const waitsFile = "waits"

// waits keeps the waits that targets ask for through a power cut. No step has them while their releases are kept.
// It goes on if the disk fails it.
type waits struct {
	log   *slog.Logger
	clock *siteClock
	// earlier is what the file held at the start. It never changes.
	earlier map[string]int64

	mu syncx.Lock
	// data is nil once the tractor has closed.
	data   *datadir.Folder
	own    map[string]int64
	warned bool
}

func openWaits(data *datadir.Folder, clock *siteClock, log *slog.Logger) *waits {
	w, saved := &waits{log: log, clock: clock, mu: syncx.NewLock(), data: data, own: map[string]int64{}}, new(pb.Waits)
	if err := data.Load(waitsFile, saved); !errors.Is(err, fs.ErrNotExist) {
		w.warn(err)
	}
	w.earlier = saved.UntilUnixSeconds
	return w
}

// EarlierWait implements host.Provisional.
func (w *waits) EarlierWait(action string) (until time.Time, found bool) {
	seconds, found := w.earlier[action]
	return time.Unix(seconds, 0), found
}

// KeepWait implements host.Provisional. It rounds up, so that calls which end together share one write.
func (w *waits) KeepWait(action string, until time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seconds := until.Unix() + 1; w.data != nil && seconds > w.own[action] {
		w.own[action] = seconds
		all := map[string]int64{}
		maps.Copy(all, w.earlier)
		maps.Copy(all, w.own)
		w.warn(w.data.Save(waitsFile, &pb.Waits{UntilUnixSeconds: all}))
		w.clock.flushDue.Ring() // By an older time, the wait would be longer after a power cut.
	}
}

func (w *waits) warn(err error) {
	if err != nil && !w.warned {
		w.warned = true
		w.log.Warn("the disk cannot keep the waits that targets ask for", "error", err)
	}
}

// close makes the calls that outlast the tractor leave the disk alone.
func (w *waits) close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.data = nil
	return nil
}

package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// partsAhead is how many parts are fetched at once, since an archive's latency would otherwise set a restore's pace.
const partsAhead = 16

// streamParts joins the parts of a point.
func (c Catalog) streamParts(ctx context.Context, p *pb.BackupProgress) (_ io.Reader, stop func()) {
	type fetch struct {
		data bytes.Buffer
		done chan error
	}
	tasks, fetches := syncx.NewGroup(), make(chan *fetch, partsAhead)
	r, w := io.Pipe()
	tasks.Go(func(ctx context.Context) {
		defer close(fetches)
		for _, part := range p.Parts {
			f := &fetch{done: make(chan error, 1)}
			select {
			case fetches <- f:
			case <-ctx.Done():
				return
			}
			go func() {
				f.done <- patiently(ctx, func() error {
					f.data.Reset()
					return c.readPart(ctx, seriesOf(p), part, &f.data)
				})
			}()
		}
	})
	tasks.Go(func(context.Context) {
		for f := range fetches {
			err := <-f.done
			if archive.IsBad(err) {
				err = fmt.Errorf("%w; tessel backup list shows earlier backups, which may do without it", err)
			} else if err != nil {
				err = fmt.Errorf("reading a backup from the archive %s: %w", c.Store, err)
			}
			if err == nil {
				_, err = f.data.WriteTo(w)
			}
			if err != nil {
				w.CloseWithError(err)
			}
		}
		w.Close()
	})
	untie := context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	return r, func() {
		untie()
		r.Close()
		tasks.Stop()
	}
}

// patiently repeats a call while the archive is out of reach, for a while.
func patiently(ctx context.Context, call func() error) error {
	err := call()
	for failed := time.Now(); err != nil && !archive.IsBad(err) && time.Since(failed) <= stallTime && syncx.Sleep(ctx, time.Second); {
		err = call()
	}
	return err
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Download asks a server for a backup, and checks that what it writes is whole. patience bounds the wait for the first server.
// The summary names any segments that were lost before.
func Download(ctx context.Context, admin tesselv1.AdminClient, patience time.Duration, mibPerSecond uint32, to io.Writer) (*pb.BackupSummary, error) {
	ctx, cancel := context.WithCancel(ctx)
	r, w := io.Pipe()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		w.CloseWithError(follow(ctx, admin, patience, &tesselv1.BackupRequest{MibPerSecond: mibPerSecond, AllowMissing: true}, func(piece *tesselv1.BackupPiece) error {
			_, err := w.Write(piece.Data)
			return err
		}))
	}()
	defer func() {
		cancel()
		r.Close()
		<-ended
	}()
	taken, err := Open(ctx, io.TeeReader(r, to))
	if err != nil {
		return nil, err
	}
	return taken.Summary, taken.Skim()
}

// TakeToArchive has a site back itself up to its archive. The summary is as for Download.
func TakeToArchive(ctx context.Context, admin tesselv1.AdminClient, patience time.Duration, mibPerSecond uint32) (*pb.BackupSummary, error) {
	summary := new(pb.BackupSummary)
	return summary, follow(ctx, admin, patience, &tesselv1.BackupRequest{MibPerSecond: mibPerSecond, AllowMissing: true, ToArchive: true}, func(piece *tesselv1.BackupPiece) error {
		summary.MissingSegments, summary.MissingObjects = piece.MissingSegments, piece.MissingObjects
		if summary.Name, summary.Taken = piece.Name, piece.Taken; len(piece.Data) > 0 {
			return errors.New("the server is too old to back up to an archive")
		}
		return nil
	})
}

// follow passes a backup's pieces on, each once, from whichever server can give the next.
func follow(ctx context.Context, admin tesselv1.AdminClient, patience time.Duration, req *tesselv1.BackupRequest, use func(*tesselv1.BackupPiece) error) error {
	d := &download{admin: admin, req: req, use: use, movedAt: time.Now()}
	for {
		err := d.attempt(ctx, patience)
		lost := refusal.Is(err, refusal.Unknown)
		if lost { // A backup changes nothing, so there is nothing to be unsure of.
			err = cmp.Or[error](ctx.Err(), refusal.New(refusal.Unavailable, "the backup broke off, since its server was lost"))
		}
		// A server may not have noticed yet that it lost this very backup.
		resumable := len(req.Resume) > 0 && (refusal.Is(err, refusal.Unavailable) || refusal.Is(err, refusal.Overloaded))
		if !resumable && (!lost || d.begun) || time.Since(d.movedAt) > stallTime || !syncx.Sleep(ctx, retryPause) {
			return err
		}
	}
}

type download struct {
	admin   tesselv1.AdminClient
	req     *tesselv1.BackupRequest
	use     func(*tesselv1.BackupPiece) error
	begun   bool
	movedAt time.Time
}

func (d *download) attempt(parent context.Context, patience time.Duration) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	late := time.AfterFunc(patience, cancel)
	stream, err := d.admin.Backup(ctx, d.req)
	if !late.Stop() {
		return refusal.New(refusal.Unavailable, "no server answered within %v", patience)
	}
	for held := []byte(nil); err == nil; {
		var piece *tesselv1.BackupPiece
		late.Reset(stallTime)
		switch piece, err = stream.Recv(); {
		case !late.Stop():
			return refusal.New(refusal.Unavailable, "the backup has got no further for %v; tessel status may say why", stallTime)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case piece.Continued:
			held = append(held, piece.Data...)
		default:
			if len(held) > 0 {
				piece.Data, held = append(held, piece.Data...), nil
			}
			err = d.use(piece)
			d.begun, d.movedAt = true, time.Now()
			if piece.Name == "" {
				d.req.Resume = piece.Resume
			}
		}
	}
	return err
}

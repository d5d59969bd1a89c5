package backup

import (
	"cmp"
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// Download asks a server for a backup, and checks that what it writes is whole. patience bounds the wait for a server.
func Download(ctx context.Context, admin tesselv1.AdminClient, patience time.Duration, mibPerSecond uint32, to io.Writer) (_ *pb.BackupSummary, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() {
		// A backup changes nothing, so there is nothing to be unsure of.
		if refusal.Is(err, refusal.Unknown) {
			err = cmp.Or[error](ctx.Err(), refusal.New(refusal.Unavailable, "the backup broke off, since its server was lost"))
		}
	}()
	late := time.AfterFunc(patience, cancel)
	stream, err := admin.Backup(ctx, &tesselv1.BackupRequest{MibPerSecond: mibPerSecond})
	if !late.Stop() {
		return nil, refusal.New(refusal.Unavailable, "no server answered within %v", patience)
	}
	if err != nil {
		return nil, err
	}
	taken, err := Open(ctx, io.TeeReader(&pieceReader{stream: stream}, to))
	if err != nil {
		return nil, err
	}
	return taken.Summary, taken.Skim()
}

type pieceReader struct {
	stream grpc.ServerStreamingClient[tesselv1.BackupPiece]
	rest   []byte
}

func (r *pieceReader) Read(buffer []byte) (int, error) {
	if len(r.rest) == 0 {
		piece, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		r.rest = piece.Data
	}
	n := copy(buffer, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

package backup_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// breaking is a backup's stream that breaks after a call. A client says "unknown", whichever end broke it.
type breaking struct {
	tesselv1.AdminClient
	grpc.ClientStream
	first func()
}

func (b breaking) Backup(context.Context, *tesselv1.BackupRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[tesselv1.BackupPiece], error) {
	return b, nil
}

func (b breaking) Recv() (*tesselv1.BackupPiece, error) {
	b.first()
	return nil, refusal.New(refusal.Unknown, "the stream broke")
}

func TestAnInterruptedBackupBlamesNoServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		_, err := backup.Download(ctx, breaking{first: func() {}}, time.Hour, 0, io.Discard)
		require.ErrorContains(t, err, "its server was lost")
		_, err = backup.Download(ctx, breaking{first: interrupt}, time.Hour, 0, io.Discard)
		require.ErrorIs(t, err, context.Canceled)
	})
}

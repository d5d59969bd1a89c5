package gateway

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Backup streams a backup of this server's site.
func (a admin) Backup(req *tesselv1.BackupRequest, stream grpc.ServerStreamingServer[tesselv1.BackupPiece]) error {
	if _, refused := a.site(a.home.Name); refused != nil {
		return refused
	}
	if a.backup == nil {
		return a.UnimplementedAdminServer.Backup(req, stream)
	}
	return a.backup(stream.Context(), req, stream.Send)
}

// TakeBackup takes a backup, and sends its pieces.
type TakeBackup func(context.Context, *tesselv1.BackupRequest, func(*tesselv1.BackupPiece) error) error

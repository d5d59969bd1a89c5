package gateway

import (
	"bufio"
	"bytes"
	"slices"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const pieceBytes = 256 << 10

// Backup streams a backup of this server's site.
func (a admin) Backup(req *tesselv1.BackupRequest, stream grpc.ServerStreamingServer[tesselv1.BackupPiece]) error {
	if _, refused := a.site(a.home.Name); refused != nil {
		return refused
	}
	if a.backup == nil {
		return a.UnimplementedAdminServer.Backup(req, stream)
	}
	to := bufio.NewWriterSize(pieceWriter{stream}, pieceBytes)
	if err := a.backup(stream.Context(), to, req.MibPerSecond); err != nil {
		return err
	}
	return to.Flush()
}

type pieceWriter struct {
	grpc.ServerStreamingServer[tesselv1.BackupPiece]
}

func (w pieceWriter) Write(data []byte) (written int, _ error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := w.Send(&tesselv1.BackupPiece{Data: bytes.Clone(piece)}); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

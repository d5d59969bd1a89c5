package archiver_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// backUp returns how far it came when it had its cut, or with some progress goes on to the end.
func (s *site) backUp(resume []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(s.T.Context())
	defer cancel()
	stream, err := s.client.Admin().Backup(ctx, &tesselv1.BackupRequest{Resume: resume})
	for err == nil {
		var piece *tesselv1.BackupPiece
		var progress pb.BackupProgress
		if piece, err = stream.Recv(); resume == nil && progress.UnmarshalVT(piece.GetResume()) == nil && progress.Cut != nil {
			return piece.Resume, nil
		}
	}
	return nil, err
}

func TestABackupGoesOnThroughAnAbandonmentOnlyIfItsHistoryDoes(t *testing.T) {
	for name, lags := range map[string]bool{"the survivor lags": true, "the survivor has it all": false} {
		t.Run(name, func(t *testing.T) {
			onSite(t, 0, func(t *testing.T, s *site) {
				if s.write(10); lags {
					s.Kill("s3")
				}
				s.write(20)
				resume, err := s.backUp(nil)
				require.NoError(t, err)
				time.Sleep(time.Second)
				s.Kill(s.Servers()...)
				s.Disks["s1"], s.Disks["s2"] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
				s.Start("s1", "s2", "s3")
				for range 10 {
					time.Sleep(3 * time.Second)
					if _, err = s.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Yes: true}); err == nil {
						break
					}
				}
				require.NoError(t, err)
				s.client = s.Client()
				s.write(30)

				if _, err = s.backUp(resume); lags {
					require.True(t, refusal.Is(err, refusal.WrongState), "%v", err)
				} else {
					require.ErrorIs(t, err, io.EOF)
				}
			})
		})
	}
}

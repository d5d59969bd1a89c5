package backup_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// A changed log stands in for a bug or a fault of memory, by which a replay takes a step otherwise than the site did.
func TestARestoreNamesTheShardsThatItReplayedOtherwiseThanTheSite(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found()
		ctx, stop := context.WithCancel(t.Context())
		var load sync.WaitGroup
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_, _, _ = y.obey.Send(ctx, y.client, named("a"), order{Note: "saved"})
			}
		})
		time.Sleep(time.Second)
		file := y.Backup()
		stop()
		load.Wait()
		y.Kill(y.Servers()...)
		restore := func(change func(*pb.Batch)) ([]uint32, error) {
			changed, err := backup.ChangeBatches(file, change)
			require.NoError(t, err)
			from, err := backup.Open(t.Context(), bytes.NewReader(changed))
			require.NoError(t, err)
			clear(y.Disks)
			err = y.TryRestoreFrom("yard1", from)
			return from.Summary.DivergedShards, err
		}

		_, err := restore(func(*pb.Batch) {})
		require.NoError(t, err)
		diverged, err := restore(func(b *pb.Batch) { b.Commands = nil })
		require.ErrorIs(t, err, backup.ErrDiverged)
		require.Len(t, diverged, 1)
		y.Found()
		require.NotEmpty(t, y.notes(named("a")), "the folder is restored all the same")
	})
}

package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

func TestASoundSitesBackupMarksNothingAsLost(t *testing.T) {
	longtest.Only(t)
	inYard(t, backUpMergedDigests)
}

func backUpMergedDigests(t *testing.T, y *yard) {
	adjust := y.Adjust
	y.Adjust = func(cfg *node.Config) {
		adjust(cfg)
		cfg.SegmentBytes = 4 << 10
	}
	y.found()
	for i := range 300 {
		y.send(named("a"), order{Job: fmt.Sprint(i), Key: fmt.Sprint(i)})
		time.Sleep(200 * time.Millisecond)
	}
	file := y.Backup()
	lost, err := backup.CountLost(file)
	require.NoError(t, err)
	require.Zero(t, lost, "files are marked as lost")

	y.Restore(file)
	y.client = y.Client()
	y.CloseLoss()
	y.send(named("b"), order{Job: "rival", Key: "0"})
	y.awaitState("rival", cancelled)
}

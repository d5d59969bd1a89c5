package backup_test

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// requireEpochsRise has a loss befall the site twice, and sets every clock back in between.
func (y *yard) requireEpochsRise(loss func()) {
	loss()
	var highest uint64
	for range 8 {
		highest = y.send(named("voice"), order{Note: "note"}).Epoch
		_, err := y.client.Admin().TakeOverSubject(y.T.Context(), &tesselv1.TakeOverSubjectRequest{Subject: named("voice")})
		require.NoError(y.T, err)
	}
	y.shiftClocks(-time.Hour)
	loss()
	require.Greater(y.T, y.send(named("voice"), order{Note: "note"}).Epoch, highest, "the epoch fell")
}

func (y *yard) shiftClocks(by time.Duration) {
	adjust := y.Adjust
	y.Adjust = func(cfg *node.Config) {
		adjust(cfg)
		clock := fault.NewClock(cfg.Env.Clock)
		clock.Jump(by)
		cfg.Env.Clock = clock
	}
	y.restart()
}

func TestEpochsRiseThroughTwoAbandonmentsThoughTheClockWentBack(t *testing.T) {
	longtest.Only(t)
	inYardOfFour(t, func(y, _ *yard) { y.requireEpochsRise(y.emptyVoice) })
}

// Nothing that the second restore can see tells it of the first.
func TestMessagesWaitAfterTwoRestoresThatTheClockMisordersUntilTheEraIsRaised(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		tell := func(note string) (epoch uint64) {
			y.client = y.Client()
			return y.send(named("voice"), order{To: dock, Then: &order{Note: note}}).Epoch
		}
		file := y.Backup()
		y.shiftClocks(time.Hour)
		y.Restore(file)
		highest := tell("first")
		quay.awaitNote("first")

		y.shiftClocks(-time.Hour)
		y.Restore(file)
		tell("second")
		var reported []string
		y.Await("the other site's word", func(status *tesselv1.SiteStatus) bool {
			reported = regexp.MustCompile(`in era (\d+)`).FindStringSubmatch(fmt.Sprint(status.Problems, status.Warnings))
			return reported != nil
		})
		require.Equal(t, []string{"first"}, quay.notes(dock))

		file = y.Backup()
		y.AboveEra, _ = strconv.ParseInt(reported[1], 10, 64)
		y.Restore(file)
		require.Greater(t, tell("third"), highest)
		quay.awaitNote("third")
		require.Equal(t, []string{"first", "second", "third"}, quay.notes(dock))

		y.AboveEra *= 10
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.ErrorContains(t, y.TryRestore("yard1", file), "is no era")
	})
}

func TestARecordOfTheLastRestoreOutranksAClockThatWentBack(t *testing.T) {
	for _, where := range []string{"in the archive", "beside the folder"} {
		t.Run(where, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				if where == "in the archive" {
					y.withArchive(fault.NewArchive(1), false)
				}
				file := y.found().Backup()
				y.shiftClocks(time.Hour)
				y.requireEpochsRise(func() {
					if where == "in the archive" {
						y.Restore(file)
					} else {
						y.Kill(y.Servers()...)
						for _, disk := range y.Disks {
							require.NoError(t, disk.RemoveAll("/data"))
						}
						require.NoError(t, y.TryRestore("yard1", file))
						y.Found()
					}
					y.client = y.Client()
				})
			})
		})
	}
}

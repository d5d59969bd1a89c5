package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestTheMessageOfAStepThatACutOffLeaderKeptIsNotDroppedAtFormatFour(t *testing.T) {
	knownbug.Expect(t, "the kept step's message was dropped")
	inYard(t, func(t *testing.T, y *yard) {
		y.Unfinished()
		quay := y.foundWithQuay()
		lost := y.keepUnsavedStep(quay)
		time.Sleep(3 * time.Second)
		_, err := y.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: lost, Yes: true, MayRepeat: true})
		require.NoError(t, err)
		y.ship("later")
		var held []*tesselv1.Parked
		y.await("the later message has arrived", func() bool {
			d, err := quay.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: dock})
			require.NoError(t, err)
			held = d.Parked
			return len(held) > 0 || slices.Contains(quay.notes(dock), "later")
		})
		require.Contains(t, fmt.Sprint(quay.notes(dock), held), "kept", "the kept step's message was dropped")
	})
}

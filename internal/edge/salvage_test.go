package edge_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func (tr *tractor) files(match func(name string) bool) []string {
	names, err := tr.disk.List("/data")
	require.NoError(tr.T, err)
	return slices.Sorted(slices.Values(slices.DeleteFunc(names, func(name string) bool { return !match(name) })))
}

func (tr *tractor) segments() []string {
	return tr.files(func(name string) bool { return strings.HasSuffix(name, ".spool") })
}

// spoil overwrites the first place where a file holds some text.
func (tr *tractor) spoil(name, text string) {
	file, err := tr.disk.OpenReadWrite("/data/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(tr.T, err)
	content, err := io.ReadAll(file)
	require.NoError(tr.T, err)
	require.Contains(tr.T, string(content), text)
	_, err = file.WriteAt([]byte("#"), int64(bytes.Index(content, []byte(text))))
	require.NoError(tr.T, errors.Join(err, file.Sync(), file.Close()))
}

func TestADamagedSpoolLosesOnlyTheDamagedStep(t *testing.T) {
	for damaged, want := range map[string]struct{ saved, rejected []string }{
		"unsynced1": {[]string{"synced0", "synced1", "synced2", "unsynced0"}, []string{"unsynced2", "unsynced3"}},
		"synced1":   {[]string{"synced0", "synced1", "synced2", "unsynced0", "unsynced1", "unsynced2", "unsynced3"}, nil},
	} {
		t.Run(damaged, func(t *testing.T) {
			inYard(t, 10, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.recordMany(tesselv1.Status_SAVED, "synced", 3)
				tr.goOffline()
				first := tr.record(provisional, "unsynced0")
				for i := range 3 {
					tr.record(provisional, fmt.Sprint("unsynced", i+1))
				}
				tr.kill()
				tr.spoil(tr.segments()[0], damaged)
				require.False(t, tr.start().Status().Holds)
				tr.reboot()
				tr.heal()
				verdict, err := tr.Await(y.ctx, first)
				require.NoError(t, err)
				require.Equal(t, tesselv1.Status_SAVED, verdict.Status)
				tr.awaitHolding().record(tesselv1.Status_SAVED, "after")
				require.Equal(t, append(want.saved, "after"), tr.events())
				require.Equal(t, want.rejected, tr.rejectedEvents())
				require.Len(t, tr.files(func(name string) bool { return strings.HasPrefix(name, "damaged-") }), 1)
			})
		})
	}
}

func TestTheSpoolIsTrimmedAndADamagedCheckpointLosesNothing(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		for i := range 60 {
			req := tr.request(fmt.Sprint("e", i))
			req.Data = largeAppend(100_000)
			_, err := tr.Send(y.ctx, req)
			require.NoError(t, err)
		}
		tr.awaitHolding().goOffline()
		unsynced := tr.recordMany(provisional, "p", 3)
		tr.kill()
		require.LessOrEqual(t, len(tr.segments()), 3)

		tr.spoil("checkpoint", "e1")
		tr.start().heal()
		require.Equal(t, unsynced, tr.awaitHolding().events()[60:])
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestALookupDoesNotDenyASalvagedRequest(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(tesselv1.Status_SAVED, "synced")
		tr.goOffline()
		tr.recordMany(provisional, "before", 1000)
		first := tr.record(provisional, "last")
		tr.kill()
		tr.spoil(tr.segments()[0], "synced")
		tr.start().driveFarOff()
		tr.heal()
		for !tr.Status().Online {
			time.Sleep(100 * time.Microsecond)
		}
		_, err := tr.lookUp("last")
		require.True(t, refusal.Is(err, refusal.Unavailable), err)
		verdict, err := tr.awaitHolding().lookUp("last")
		require.NoError(t, err)
		require.Equal(t, first.Position, verdict.Position)
	})
}

func TestARunningTractorSalvagesItsBacklog(t *testing.T) {
	for _, after := range []int{2, 200} { // A long backlog needs credit.
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			inYard(t, 10, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				answers := make(chan tesselv1.Status, 4)
				for _, id := range []string{"before", "damaged"} {
					tr.Track(tr.request(id), func(receipt *tesselv1.Receipt) { answers <- receipt.Status })
					require.Equal(t, provisional, <-answers)
				}
				whole := tr.recordMany(provisional, "whole", after)
				tr.spoil(tr.segments()[0], "damaged")
				tr.heal()
				time.Sleep(15 * time.Second)
				require.Empty(t, tr.Failed())
				require.Equal(t, []tesselv1.Status{saved, tesselv1.Status_REJECTED}, []tesselv1.Status{<-answers, <-answers})
				tr.awaitHolding().record(saved, "damaged")
				require.Equal(t, []string{"before", "damaged"}, tr.events())
				require.Equal(t, whole, tr.rejectedEvents())
				require.Len(t, tr.files(func(name string) bool { return strings.HasPrefix(name, "damaged-") }), 1)
				tr.goOffline()
				tr.reboot()
				tr.record(provisional, "in the next lane")
			})
		})
	}
}

func TestDamageToStepsThatTheSiteHasCostsARunningTractorNothing(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		time.Sleep(time.Second)
		for _, server := range y.Servers() {
			y.Net.Cut(server, tr.machine)
		}
		tr.record(provisional, "unanswered")
		tr.goOffline()
		tr.record(provisional, "later")
		require.Equal(t, []string{"unanswered"}, tr.events())
		tr.spoil(tr.segments()[0], "unanswered")
		tr.heal()
		require.Equal(t, []string{"unanswered", "later"}, tr.awaitHolding().events())
		require.EqualValues(t, 1, tr.describe().Epoch)
	})
}

package backup_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// balky takes only every third write of a point, and of the latest cut.
type balky struct {
	archive.Store
	points, cuts atomic.Int32
}

func (b *balky) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if strings.Contains(name, "/points/") && b.points.Add(1)%3 != 1 || strings.Contains(name, "/latest-cut") && b.cuts.Add(1)%3 != 1 {
		return errors.New("try again")
	}
	return b.Store.Put(ctx, name, content)
}

func TestACutThatTheArchiveRefusedIsPublishedWithoutWaitingForTheNext(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := &balky{Store: fault.NewArchive(1)}
		y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "saved"})
		time.Sleep(10 * time.Second)
		y.RestoreFrom(objects, "")
		require.Equal(t, []string{"saved"}, y.notes(named("a")))
	})
}

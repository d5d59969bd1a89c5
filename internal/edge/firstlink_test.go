package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// A server spaces its reports of new links, so a tractor that links just after another holds its subject before the site knows of its link.
func TestATractorThatHasJustLinkedIsNotCalledOffline(t *testing.T) {
	knownbug.Expect(t, "which is offline")
	inYard(t, 1, func(t *testing.T, y *yard) {
		time.Sleep(3 * time.Second) // A server that has just started calls no tractor silent.
		for i := range 100 {
			tr := y.tractor(fmt.Sprint("t", i))
			_, err := tr.client.Send(tr.ctx, tr.request("first"))
			require.NoError(t, err, "tractor %d", i)
		}
	})
}

package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A server spaces its reports of new links, so a tractor that links just after another holds its subject before the next report.
func TestATractorThatHasJustLinkedIsNotCalledOffline(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		time.Sleep(3 * time.Second) // A server that has just started calls no tractor silent.
		for i := range 100 {
			tr := y.tractor(fmt.Sprint("t", i))
			_, err := tr.client.Send(tr.ctx, tr.request("first"))
			require.NoError(t, err, "tractor %d", i)
		}
	})
}

// One that returns makes no claim, since it still holds its subject.
func TestATractorThatHasJustComeBackIsNotCalledOffline(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		var fleet []*tractor
		for i := range 20 {
			fleet = append(fleet, y.tractor(fmt.Sprint("t", i)))
		}
		for _, tr := range fleet {
			tr.kill()
		}
		time.Sleep(5 * time.Second)
		for _, tr := range fleet {
			_, err := tr.start().onBoard().Send(tr.ctx, tr.request("on board"))
			require.NoError(t, err, tr.name)
			tr.await("the site has its step", func() bool { return tr.Status().BacklogBytes == 0 })
			_, err = tr.client.Send(tr.ctx, tr.request("ashore"))
			require.NoError(t, err, tr.name)
		}
	})
}

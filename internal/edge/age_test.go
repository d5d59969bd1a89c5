package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestARequestThatOutlivedItsTimeOnBoardIsNotPassedOn(t *testing.T) {
	leaves := map[string]func(*tractor){"a dock": (*tractor).dock, "a takeover": (*tractor).takeOver}
	doors := map[string]func(*tractor, *tesselv1.SendRequest) error{
		"Send": func(tr *tractor, req *tesselv1.SendRequest) error { _, err := tr.Send(tr.ctx, req); return err },
		"the API": func(tr *tractor, req *tesselv1.SendRequest) error {
			_, err := tr.ownAPI().Send(tr.ctx, req)
			return err
		},
	}
	for name, c := range map[string]struct {
		queueSeconds uint32
		waits        time.Duration
		runs         bool
	}{"with a time to live": {2, 4 * time.Second, false}, "with none": {0, 15 * time.Second, false}, "in time": {0, time.Second, true}} {
		for how, leave := range leaves {
			for door, send := range doors {
				if c.runs && how == "a takeover" {
					continue // That waits for the handler.
				}
				t.Run(name+", "+how+", by "+door, func(t *testing.T) {
					inYard(t, 1, func(t *testing.T, y *yard) {
						tr := y.park("t1").startSleepy().awaitHolding()
						tr.Track(tr.request("slow"), func(*tesselv1.Receipt) {})
						req, ended := tr.request("behind it"), make(chan error, 1)
						req.QueueSeconds = c.queueSeconds
						go func() { ended <- send(tr, req) }()
						time.Sleep(c.waits)
						leave(tr)
						time.Sleep(time.Minute)
						if err := <-ended; c.runs {
							require.NoError(t, err)
							require.Contains(t, tr.events(), "behind it")
						} else {
							require.NotContains(t, tr.events(), "behind it")
							require.Error(t, err)
						}
					})
				})
			}
		}
	}
}

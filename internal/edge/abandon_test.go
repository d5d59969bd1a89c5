package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestATractorGoesOnAfterStepsThatItUploadedWereAbandoned(t *testing.T) {
	for name, meanwhile := range map[string]func(*tractor){
		"steps":   func(*tractor) {},
		"offline": func(*tractor) {},
		"reboot":  func(tr *tractor) { tr.reboot(); tr.awaitHolding() },
		"dock":    func(tr *tractor) { tr.dock(); tr.awaitAshore() },
		"redock":  func(tr *tractor) { tr.dock(); tr.awaitAshore(); tr.undock(); tr.awaitHolding() },
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.call("kept")
				time.Sleep(time.Second)
				y.Kill("yard3")
				time.Sleep(time.Second)
				meanwhile(tr)
				for i := range 3 {
					tr.call(fmt.Sprint("given up ", i))
				}
				time.Sleep(5 * time.Second)
				y.Kill("yard1", "yard2")
				y.Start("yard3")
				time.Sleep(3 * time.Second)
				if name == "offline" {
					tr.record(tesselv1.Status_PROVISIONAL, "offline")
				}
				_, err := y.Client().Admin().AbandonServers(y.ctx, &tesselv1.AbandonRequest{Servers: []string{"yard1", "yard2"}, Yes: true})
				require.NoError(t, err)
				time.Sleep(20 * time.Second)
				require.Equal(t, tesselv1.Status_SAVED, tr.call("afterwards").Status)
				// What was given up runs again, and is not answered with a position that is now another step's.
				for _, id := range []string{"given up 0", "kept"} {
					_, err = tr.Send(tr.ctx, tr.request(id))
					require.NoError(t, err)
				}
				time.Sleep(time.Second)
				require.Equal(t, []string{"kept", "afterwards", "given up 0"}, tr.events())
				require.Equal(t, "t1", tr.describe().Holder.GetName())
			})
		})
	}
}

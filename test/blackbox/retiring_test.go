//go:build long && linux

package blackbox

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/test/errand"
)

// errandLimit is only for an errand that never ends.
const errandLimit = 3 * time.Minute

// runErrands has subjects retire while servers are killed. It needs a cluster of its own, since what they park makes a site unwell.
func (m *machine) runErrands(seeds *rand.Rand) {
	library := m.library()
	defer library.Close()
	var count, kills atomic.Int64
	var actors []actor
	for _, at := range m.sites {
		for range 8 {
			actors = append(actors, func(ctx context.Context, rng *rand.Rand) {
				for ctx.Err() == nil {
					limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), errandLimit)
					err := errand.Run(limited, library, at.name, pick(rng, m.sites...).name, int(count.Add(1)), rng)
					if cancel(); err != nil {
						m.t.Error(err)
						return
					}
				}
			})
		}
		actors = append(actors, func(ctx context.Context, rng *rand.Rand) {
			for pause(ctx, between(rng, 500, 3000)) {
				victim := pick(rng, m.processesOf(at)...)
				victim.kill()
				pause(ctx, between(rng, 0, 1000))
				victim.start()
				kills.Add(1)
			}
		})
	}
	play(seeds, *duration/5, actors)
	m.stopAll()
	if m.t.Logf("%d errands, through %d kills", count.Load(), kills.Load()); len(m.Exits) > 0 {
		m.t.Errorf("processes failed: %q", m.Exits)
	}
}

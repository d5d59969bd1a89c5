package expiry

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A beginning keeps for good what one build made of some entries. So a new build first runs for a while, in which
// it may be rolled back, or be found to differ from the last. See journal/bugs/a-wrong-build-was-kept-for-good.md.
const mostProbation = time.Hour

// heardBuild has the uptimes between which some host has run one.
type heardBuild struct{ first, last time.Duration }

// checkBuilds fails while a host runs a build that is new to this server. One that was away for as long is new again.
func (k *Keeper) checkBuilds() (err error) {
	view, now, probation := k.Roster.View(), k.Clock.Uptime(), min(2*k.Period/slackParts, mostProbation)
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.builds, func(_ string, b heardBuild) bool { return now-b.last > max(probation, 2*reportEvery) })
	for _, name := range slices.Sorted(maps.Keys(view.Heard)) {
		code := view.Heard[name].GetCode()
		if !slices.ContainsFunc(code.GetKinds(), func(kind *tesselv1.KindCode) bool { return !kind.ReadsAll }) {
			continue
		}
		b, known := k.builds[code.Build]
		if b.last = now; !known {
			b.first = now
		}
		if k.builds[code.Build] = b; now-b.first < probation && err == nil {
			err = fmt.Errorf("the build of %s has not been seen to run for %v, and may yet be rolled back", name, probation)
		}
	}
	return err
}

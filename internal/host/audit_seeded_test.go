package host_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Subjects sleep through some of the deploys and rollbacks, so that each build meets snapshots of every other.
func TestEveryOrderOfDeploysGivesTheStateOfTheJournal(t *testing.T) {
	builds := []tariff{{Build: 1, Fee: 10, Deposit: 5}, {Build: 2, Fee: 12, Deposit: 5}, {Build: 3, Fee: 12, Deposit: 5}, {Build: 4, Fee: 10, Deposit: 7}}
	for name, c := range map[string]struct {
		lifts  int
		builds []tariff
	}{"short": {shortLifts, builds}, "long": {longLifts, builds[:3]}} { // The last build differs only in a journal's first entry.
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " journals, seed ", seed), func(t *testing.T) {
				run(t, func(_ *testing.T, s *site) {
					random, lifts := rand.New(rand.NewPCG(seed, 0)), []int{c.lifts, c.lifts}
					first := s.deploy(builds[0])
					for i, count := range lifts {
						first.charge(fmt.Sprint(box, i), count)
					}
					for range 12 {
						build := c.builds[random.IntN(len(c.builds))]
						n := s.deploy(build)
						for _, i := range random.Perm(len(lifts))[:1+random.IntN(len(lifts))] {
							id, more := fmt.Sprint(box, i), random.IntN(3)*150
							n.requireOwed(id, build.Deposit+lifts[i]*build.Fee)
							n.lift(id, more)
							lifts[i] += more
						}
					}
				})
			})
		}
	}
}

package load_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func TestSharesOfSitesMakeOneWhole(t *testing.T) {
	plan, err := scenario.Parse([]byte(`{seed: 1, duration: 1s, fleet: {sites: 3, servers: 9, tractors: 10, subjects: 50}, load: [{to: subjects, rate: 1}]}`))
	require.NoError(t, err)
	everyone := append(plan.Groups["tractors"].AllSubjects(), plan.Groups["subjects"].Subjects...)
	var taken []uint32
	names, firsts := map[string]bool{}, 0
	for site := range plan.Sites {
		for index := range site + 1 {
			share := load.Share{Index: index, Of: site + 1, Site: &plan.Sites[site]}
			for _, subject := range share.Only(everyone) {
				require.Equal(t, site, plan.SiteOf(subject))
				taken = append(taken, subject)
			}
			names[share.Name("faults")] = true
			if share.First() {
				firsts++
			}
		}
	}
	require.ElementsMatch(t, everyone, taken)
	require.Len(t, names, 6)
	require.Equal(t, 1, firsts)
}

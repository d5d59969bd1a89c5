package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARunningReplicaAndBothWitnessesProveThatNothingIsLost(t *testing.T) {
	for name, one := range map[string]struct {
		options
		before  func(*cluster)
		without []NodeID
		whole   bool
	}{
		"all three run":         {options: witnessed, whole: true},
		"no witnesses":          {},
		"one witness":           {options: options{witnesses: []NodeID{v}}},
		"a witness is lost too": {options: witnessed, without: []NodeID{w}, before: func(cl *cluster) { cl.crash(w) }},
		"the replica has restarted": {options: witnessed, before: func(cl *cluster) {
			cl.crash(a, b, c)
			cl.start(c)
		}},
		"a witness has restarted": {options: witnessed, before: func(cl *cluster) {
			cl.crash(a, b, w)
			cl.start(w)
		}},
		"a witness restarted, and was told since": {options: witnessed, whole: true, before: func(cl *cluster) {
			cl.crash(w)
			cl.start(w)
			time.Sleep(5 * time.Second)
			cl.write(0, 3, 0)
			time.Sleep(time.Second)
		}},
		"the replica was cut off": {options: witnessed, before: func(cl *cluster) {
			cl.isolate(c)
			cl.write(0, 3, 0)
			time.Sleep(time.Minute) // until the witnesses keep only the position
			cl.crash(a, b)
			cl.heal()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, one.options, func(cl *cluster) {
				cl.write(0, 3, 0)
				time.Sleep(tickInterval)
				if one.before != nil {
					one.before(cl)
				}
				if cl.node(a) != nil {
					cl.crash(a, b)
				}
				time.Sleep(5 * time.Second)
				loss, err := cl.node(c).group(0).Assess(context.Background(), append(one.without, a, b))
				require.NoError(t, err)
				require.Equal(t, one.whole, loss.Whole)
			})
		})
	}
}

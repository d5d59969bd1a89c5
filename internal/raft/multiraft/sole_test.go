package multiraft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAFormerSoleVoterWhoseLogIsLostCatchesUpFromThoseThatJoinedIt(t *testing.T) {
	for name, lose := range map[string]func(*testing.T, *image){
		"missing": func(_ *testing.T, i *image) { i.fs = vfs.NewCrashableMem() },
		"damaged": func(t *testing.T, i *image) { damage(t, *i) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{site: []NodeID{a, b, c}}, func(cl *cluster) {
				cl.crash(b, c)
				_, err := cl.force(a, b, c)
				require.NoError(t, err)
				cl.converge()
				alone := cl.backup(a).machines
				for _, id := range []NodeID{b, c} {
					cl.images[id] = emptyImage()
					cl.start(id)
					cl.change((*Group).AddLearner, id)
					cl.change((*Group).Promote, id)
				}
				cl.converge()
				cl.crash(a, b, c)
				faulty := image{fs: cl.images[a].fs, machines: alone}
				lose(cl.t, &faulty)
				cl.images[a] = faulty
				cl.start(a)
				cl.requireStuck(a, b, c)
				require.Equal(t, []NodeID{a}, cl.status(a).LostCopies)
				cl.start(b, c)
				cl.converge()
			})
		})
	}
}

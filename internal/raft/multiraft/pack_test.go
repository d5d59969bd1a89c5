package multiraft

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// logSizes returns what a group's log has grown by on disk, and by its limits' count.
func logSizes(cl *cluster, write func()) (stored, counted int) {
	g := cl.node(a).group(0)
	add := func(sign int) {
		require.NoError(cl.t, g.call(func() error {
			stored, counted = stored+sign*int(g.engine.store.wal.End()), counted+sign*int(g.log.bytesAfter(0))
			return nil
		}))
	}
	add(-1)
	write()
	add(1)
	return stored, counted
}

func TestALargeProposalIsStoredPackedAndReadWhole(t *testing.T) {
	const count, size = 10, 8 * leastPacked
	for _, packs := range []bool{false, true} {
		simulate(t, options{packs: packs, witnesses: []NodeID{v, w}}, func(cl *cluster) {
			before := cl.node(a).machine(0).Applied()
			cl.crash(c)
			stored, counted := logSizes(cl, func() { cl.write(0, count, size) })
			require.Equal(t, packs, stored < count*size/2)
			require.Greater(t, counted, count*size)

			proposals, _, err := cl.node(a).group(0).Committed(before, cl.status(a).Applied, 1<<20)
			require.NoError(t, err)
			acknowledged := cl.histories[0].acknowledged()
			require.Len(t, proposals, count)
			for i, proposal := range proposals {
				require.Equal(t, acknowledged[len(acknowledged)-count+i], string(proposal))
			}

			cl.start(c)
			cl.converge()
			cl.crash(cl.runningIDs()...)
			cl.start(a, b, c, v, w)
			cl.converge()
		})
	}
}

func TestAProposalThatCannotBePackedGoesAsItIsOrIsRefused(t *testing.T) {
	simulate(t, options{packs: true}, func(cl *cluster) {
		noise := make([]byte, leastPacked)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		for data, saved := range map[string]bool{"x" + string(noise): true, "\x00 looks packed": false} {
			r := cl.node(a).propose(0, data)
			cl.await("its outcome", r.finished)
			require.Equal(t, saved, r.saved)
		}
		cl.converge()
	})
}

func TestAMalformedPackedEntryIsAnError(t *testing.T) {
	for _, data := range []string{"\x00", "\x00\x05", "\x00\xff\xff\xff\xff\x7f", "\x00\x20\x07"} {
		_, err := unpack([]byte(data))
		require.ErrorIs(t, err, errMalformed, "%q", data)
	}
}

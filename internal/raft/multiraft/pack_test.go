package multiraft

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// packAtAnyRate lasts until a server restarts.
func packAtAnyRate(cl *cluster) {
	for _, n := range cl.running() {
		n.engine.post(func() { n.engine.packer.from = 0 })
	}
	time.Sleep(2 * tickInterval)
}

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
			packAtAnyRate(cl)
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
		packAtAnyRate(cl)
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

func TestALogOfPackedEntriesHoldsNoMoreThanItsBudget(t *testing.T) {
	const budget, size = 256 << 10, 4 * leastPacked
	simulate(t, options{packs: true, budget: budget}, func(cl *cluster) {
		packAtAnyRate(cl)
		for range 2 {
			cl.write(0, 2*budget/size, size)
			cl.crash(c)
			cl.start(c)
			cl.converge()
			time.Sleep(time.Second)
			for _, n := range cl.running() {
				g := n.group(0)
				require.NoError(t, g.call(func() error {
					assert.InDelta(t, budget/4*3, g.log.bytesAfter(0), 2*size)
					assert.LessOrEqual(t, len(g.engine.store.savings.marks), budget/size)
					return nil
				}))
			}
		}
	})
}

func TestProposalsArePackedOnlyWhileTheLogGrowsFast(t *testing.T) {
	const size = 256 << 10
	simulate(t, options{packs: true}, func(cl *cluster) {
		packed := func() bool {
			stored, _ := logSizes(cl, func() { cl.write(0, 1, size) })
			return stored < size
		}
		require.False(t, packed())
		for began := time.Now(); time.Since(began) < 2*tickInterval; time.Sleep(time.Second / (2 * packFrom / size)) {
			cl.node(a).propose(0, cl.nextValue(size))
		}
		require.True(t, packed())
		time.Sleep(2 * tickInterval)
		require.False(t, packed())
	})
}

func TestABacklogOfEntriesThatPackWellIsUnpackedALittleAtATime(t *testing.T) {
	const size = maxApplyingBytes / 4
	simulate(t, options{packs: true}, func(cl *cluster) {
		packAtAnyRate(cl)
		turn := cl.node(c).group(0).applier.turn
		turn <- struct{}{}
		cl.write(0, 12, size)
		<-turn
		cl.converge()
		m := cl.node(c).machine(0)
		m.mu.Lock()
		defer m.mu.Unlock()
		require.GreaterOrEqual(t, m.largestCall, 2*size)
		require.LessOrEqual(t, m.largestCall, maxApplyingBytes)
	})
}

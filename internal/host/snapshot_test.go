package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/host"
)

// swelling is a kind whose state has its padding only from its third event on.
type swelling struct{ scripted }

func (k swelling) New() kind.State { return swollen{&counter{kind: k.scripted}} }

type swollen struct{ *counter }

func (s swollen) Snapshot() (uint32, []byte, error) {
	if s.count < 3 {
		return 1, nil, nil
	}
	return s.counter.Snapshot()
}

func TestALargeStateFromSmallEventsCountsAgainstTheCache(t *testing.T) {
	const padding, subjects = 100_000, 20
	for name, c := range map[string]struct {
		kind        kind.Kind
		steps, fits int
	}{
		"its first":               {scripted{padding: padding}, 1, 5},
		"a later one":             {swelling{scripted{padding: padding, applyTakes: time.Millisecond}}, 3, 5},
		"too large for snapshots": {scripted{padding: limits.SnapshotBytes}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				small := func(config *host.Config) { config.Kinds[0].Kind, config.Memory.Bytes = c.kind, 11*padding }
				a := s.start("a", small)
				for i := range subjects {
					a.note(fmt.Sprint(other, i), c.steps)
				}
				pass(6 * time.Second)
				require.EqualValues(t, c.fits, a.Stats().Awake)

				for i := range subjects {
					a.save(fmt.Sprint(other, i), script{})
				}
				pass(6 * time.Second)
				require.EqualValues(t, c.fits, a.Stats().Awake, "after loads")
			})
		})
	}
}

func TestALargeStateThatALaterEventBuildsQuicklyCountsAgainstTheCache(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const padding = 100_000
		a := s.start("a", func(c *host.Config) {
			c.Kinds[0].Kind, c.Memory.Bytes = swelling{scripted{padding: padding}}, 11*padding
		})
		for i := range 20 {
			a.note(fmt.Sprint(other, i), 3)
		}
		pass(6 * time.Second)
		require.EqualValues(t, 5, a.Stats().Awake, "they weigh nothing")
	})
}

func TestALargeStandbyFromASmallEventCountsAgainstTheCache(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		large := scripted{padding: 100_000}
		a := s.start("a", running(large))
		b := s.standBy("b", large, new(replicas), func(c *host.Config) { c.Memory.Bytes = 1_100_000 })
		for i := range 20 {
			a.note(fmt.Sprint(other, i), 1)
		}
		require.EqualValues(t, 5, b.Stats().Standbys)
	})
}

func TestASlowSubjectTakesNoSnapshotThatOutweighsItsTail(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", running(scripted{padding: 1 << 20}))
		for range 100 {
			a.note(box, 1)
		}
		require.Zero(t, a.Stats().Snapshots)
	})
}

func TestSnapshotsThatFallDueTogetherGoAFewAtATime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const subjects, atOnce = 20, 4
		a, heavy := s.start("a", running(scripted{padding: 300_000})), script{Note: "x", Pad: 310_000}
		for i := range subjects {
			a.note(fmt.Sprint(other, i), 1)
		}
		a.answers.shut()
		for i := range subjects {
			a.begin(heavy.to(fmt.Sprint(other, i)))
			synctest.Wait()
		}
		a.answers.open()
		synctest.Wait()
		require.EqualValues(t, atOnce, a.Stats().Snapshots)
		for i := range subjects {
			a.note(fmt.Sprint(other, i), 1)
		}
		require.EqualValues(t, subjects, a.Stats().Snapshots, "the others follow their next steps")
	})
}

func TestSnapshotsThatReplaceUselessOnesGoAFewAtATime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const subjects, atOnce = 20, 4
		var useless atomic.Bool
		k := scripted{padding: 300_000, restores: func(int) bool { return !useless.Load() }}
		a := s.start("a", running(k), func(c *host.Config) { c.Memory.Idle = time.Minute })
		for i := range subjects {
			a.save(fmt.Sprint(other, i), script{Note: "x", Pad: 310_000})
			synctest.Wait()
		}
		pass(2 * time.Minute)
		require.Zero(t, a.Stats().Awake)
		useless.Store(true)
		a.answers.shut()
		for i := range subjects {
			a.Wake(fmt.Sprint(other, i))
			synctest.Wait()
		}
		a.answers.open()
		synctest.Wait()
		require.EqualValues(t, subjects+atOnce, a.Stats().Snapshots)
		for i := range subjects {
			a.note(fmt.Sprint(other, i), 1)
		}
		require.EqualValues(t, 2*subjects, a.Stats().Snapshots, "the others follow their next steps")
	})
}

func TestALargeStandbyThatALaterEventBuildsQuicklyCountsAgainstTheCache(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const padding = 100_000
		late := func(c *host.Config) { c.Kinds[0].Kind = swelling{scripted{padding: padding}} }
		a := s.start("a", late)
		b := s.start("b", late, func(c *host.Config) { c.Replicas, c.Memory.Bytes = &replicas{site: s}, 11*padding })
		s.setFollowing(b)
		s.chosen.Store(a)
		for i := range 20 {
			a.note(fmt.Sprint(other, i), 3)
		}
		pass(6 * time.Second)
		require.EqualValues(t, 5, b.Stats().Standbys)
	})
}

func TestAStateThatIsCopiedAtEachEventKeepsAShortTail(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var applied atomic.Int64
		copying := func(c *host.Config) {
			c.Kinds[0].Kind, c.Kinds[0].CopiesState = scripted{padding: 2 << 20, applied: &applied}, true
		}
		a := s.start("a", copying)
		a.note(box, 200)
		synctest.Wait()
		s.fence(a, true)
		applied.Store(0)
		s.start("b", copying).save(box, script{})
		require.EqualValues(t, 200-128, applied.Load())
	})
}

package host_test

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

func running(k scripted) func(*host.Config) { return func(c *host.Config) { c.Kinds[0].Kind = k } }

// fill saves count steps on box, and leaves it vacant.
func fill(s *site, k scripted, count int, step script) {
	a := s.start("a", running(k))
	for range count - 1 {
		a.begin(step.to(box))
	}
	a.save(box, step)
	synctest.Wait()
	s.fence(a, true)
}

func TestRestoreUsesTheNewestSnapshotThatWorks(t *testing.T) {
	for name, test := range map[string]struct{ newest, replayed int }{
		"newest": {768, 1000 - 768}, "older": {512, 1000 - 512}, "none": {0, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				fill(s, scripted{}, 1000, script{Note: "x"})
				var applied atomic.Int64
				b := s.start("b", running(scripted{applied: &applied, restores: func(count int) bool { return count <= test.newest }}))
				b.setRewrite(func(_ *pb.Query, answer *pb.Answer) *pb.Answer {
					if image := answer.GetImage(); image != nil {
						image.Tail = image.Tail[:100]
					}
					return answer
				})
				require.Equal(t, "1000", string(b.save(box, script{}).Data))
				require.EqualValues(t, test.replayed, applied.Load())
			})
		})
	}
}

func TestSnapshotsComeByBytesAndCostNoMoreThanTheJournal(t *testing.T) {
	for padding, snapshots := range map[int]int{0: 13, 1 << 20: 3} {
		t.Run(strconv.Itoa(padding), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a", running(scripted{padding: padding}))
				for range 40 {
					a.save(box, script{Note: "x", Pad: 100_000})
					synctest.Wait() // A snapshot that is still on its way would put the next one off.
				}
				require.EqualValues(t, snapshots, a.Stats().Snapshots)
			})
		})
	}
}

func TestAnEventThatCannotBeAppliedStopsOnlyItsSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		fill(s, scripted{}, 1, script{Note: "new"})
		b := s.start("b", running(scripted{unreadable: "new"}))
		for range 3 {
			requireCode(t, refusal.Stopped, b.send(script{}.to(box)))
		}
		require.EqualValues(t, 1, b.Stats().Loads)
		b.save(other, script{})
		require.NoError(t, b.HandOver(t.Context(), box, "", "drain"))
		require.Equal(t, "1", string(s.start("c").save(box, script{}).Data))
	})
}

func TestAnEventThatEndsARestoresGoroutineStopsOnlyItsSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		fill(s, scripted{}, 1, script{Note: "new"})
		b := s.start("b", running(scripted{exits: true}))
		for range 40 { // More than may load at once.
			requireCode(t, refusal.Stopped, b.send(script{}.to(box)))
			pass(11 * time.Second)
		}
		require.EqualValues(t, 40, b.Stats().Loads)
		b.save(other, script{})
	})
}

func TestLoadsAreBoundedAndRequestsGoFirst(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.delay.Store(int64(10 * time.Millisecond))
		for i := range 3000 {
			a.Wake(fmt.Sprint(box, i))
		}
		synctest.Wait()
		require.EqualValues(t, 32, a.querying.Load())
		a.save(box+"2999", script{})
		require.Less(t, a.Stats().Loads, uint64(200))
		pass(5 * time.Second)
		require.EqualValues(t, 3000, a.Stats().Loads)
		require.EqualValues(t, 1, a.Stats().Awake, "waking a subject that does not exist makes none")
	})
}

func TestIdleSubjectsLeaveMemoryAndStayHeld(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", running(scripted{padding: 12_000}), func(c *host.Config) { c.Memory.Bytes = 250_000 })
		s.crane.busy.shut()
		id := a.owe()
		for i := range 100 {
			a.save(fmt.Sprint(other, i), script{Note: "x", Pad: 12_000})
			synctest.Wait()
		}
		require.InDelta(t, 10, a.Stats().Awake, 1)
		require.False(t, a.offer(other+"0"))
		receipt := a.save(other+"0", script{})
		require.EqualValues(t, 1, receipt.Epoch)
		require.Equal(t, "1", string(receipt.Data))

		pass(11 * time.Minute)
		require.EqualValues(t, 1, a.Stats().Awake, "an action under way keeps its subject")
		s.crane.busy.open()
		synctest.Wait()
		require.Equal(t, fulfilled, s.commitment(box, id).State)
	})
}

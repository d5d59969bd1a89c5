package host_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/shard"
)

func running(k scripted) func(*host.Config) { return func(c *host.Config) { c.Kinds[0].Kind = k } }

// fill saves count steps on box, and leaves it vacant.
func fill(s *site, count int, step script) {
	a := s.start("a")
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
				fill(s, 1000, script{Note: "x"})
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

// A large snapshot that is on its way puts the next one off, so only the count of small ones is exact.
func TestSnapshotsOfStepsThatDoNotWaitCostNoMoreThanTheJournal(t *testing.T) {
	for padding, want := range map[int]struct{ least, most uint64 }{0: {13, 13}, 1 << 20: {1, 3}} {
		t.Run(strconv.Itoa(padding), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a, step := s.start("a", running(scripted{padding: padding})), script{Note: "x", Pad: 100_000}
				for range 39 {
					a.begin(step.to(box))
				}
				a.save(box, step)
				synctest.Wait()
				require.GreaterOrEqual(t, a.Stats().Snapshots, want.least)
				require.LessOrEqual(t, a.Stats().Snapshots, want.most)
			})
		})
	}
}

func TestAnEventThatCannotBeAppliedStopsOnlyItsSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		fill(s, 1, script{Note: "new"})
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
		fill(s, 1, script{Note: "new"})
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

// slowPages has a host read the journal 100 entries a second, and fails every nth page, if n is not 0.
func (n *node) slowPages(failing int64) {
	var pages atomic.Int64
	n.setRewrite(func(_ *pb.Query, answer *pb.Answer) *pb.Answer {
		if image := answer.GetImage(); image != nil {
			image.Tail = image.Tail[:min(len(image.Tail), 100)]
		} else if page := answer.GetJournal(); page != nil {
			if failing != 0 && pages.Add(1)%failing == 0 {
				return shard.Refused(refusal.New(refusal.Unavailable, "the archive is away"))
			}
			page.Entries = page.Entries[:min(len(page.Entries), 100)]
			sleep(n.site.ctx, time.Second)
		}
		return answer
	})
}

// revised is a release of the scripted kind that passes over the snapshots of the plain one.
type revised struct{ scripted }

type revisedState struct{ kind.State }

func (k revised) New() kind.State { return revisedState{k.scripted.New()} }

func (k revised) Restore(version uint32, data []byte) (kind.State, error) {
	if version != 2 {
		return nil, errors.New("an earlier version")
	}
	state, err := k.scripted.Restore(version, data)
	return revisedState{state}, err
}

func (s revisedState) Snapshot() (uint32, []byte, error) {
	_, data, err := s.State.Snapshot()
	return 2, data, err
}

func runningRevised(k scripted) func(*host.Config) {
	return func(c *host.Config) { c.Kinds[0].Kind = revised{k} }
}

func TestALongReplayKeepsItsProgress(t *testing.T) {
	const entries = 3000
	for name, c := range map[string]struct {
		failing int64
		killed  bool
		seconds uint32
	}{"reads fail": {failing: 4}, "hosts die": {killed: true}, "requests time out": {seconds: 5}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				fill(s, entries, script{Note: "x"})
				var b *node
				for try := range 10 {
					if b == nil || c.killed {
						b = s.start(fmt.Sprint("b", try), runningRevised(scripted{}))
						b.slowPages(c.failing)
					}
					request := script{}.to(box)
					request.QueueSeconds = c.seconds
					answer := b.begin(request)
					if c.killed {
						pass(10 * time.Second)
						b.Close()
					}
					if receipt := answer.wait(t); receipt.Status == tesselv1.Status_SAVED {
						require.Equal(t, strconv.Itoa(entries), string(receipt.Data))
						return
					}
					pass(2 * time.Second)
				}
				require.Fail(t, "the subject never loads")
			})
		})
	}
}

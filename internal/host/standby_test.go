package host_test

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

// replicas is the site's one shard, as a server's own copy.
type replicas struct {
	site *site
	left byte
	mark atomic.Uint32
	// readMarked says that the mark was set during a read.
	readMarked atomic.Bool
}

func (r *replicas) Peek(_ uint32, q *pb.Query) *pb.Answer {
	if r.mark.Load() != 0 {
		r.readMarked.Store(true)
	}
	return r.site.shard.Peek(q)
}

func (r *replicas) MarkFollowing(mark byte) { r.mark.Store(uint32(mark)) }
func (r *replicas) FollowingMark() byte     { return r.left }

// standBy starts a host that follows the shard, and leaves the chosen host as it is.
func (s *site) standBy(name string, k scripted, own *replicas, options ...func(*host.Config)) *node {
	defer s.chosen.Store(s.chosen.Load())
	own.site = s
	n := s.start(name, append(options, func(c *host.Config) { c.Replicas, c.Kinds[0].Kind = own, k })...)
	s.setFollowing(n)
	return n
}

func (s *site) setFollowing(nodes ...*node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.following = nodes
}

func (n *node) note(id string, count int) {
	for range count {
		n.save(id, script{Note: "n"})
	}
	pass(time.Second)
}

// requireEvents saves a step, whose reply counts the events in the host's state.
func (n *node) requireEvents(t *testing.T, id string, want int) {
	t.Helper()
	require.Equal(t, strconv.Itoa(want), string(n.save(id, script{}).Data))
}

func TestASuccessorThatStoodByReplaysNothing(t *testing.T) {
	for name, before := range map[string]int{"from the start": 0, "from a tail": 5, "from a snapshot": 300} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				var applied atomic.Int64
				a := s.start("a")
				a.note(box, before)
				b := s.standBy("b", scripted{applied: &applied}, new(replicas))
				pass(time.Second)
				a.note(box, 3)
				require.EqualValues(t, 1, b.Stats().Standbys)
				s.fence(a, false)
				applied.Store(0)
				b.requireEvents(t, box, before+3)
				require.Zero(t, applied.Load())
				require.Equal(t, []int64{1, 0}, []int64{int64(b.Stats().WarmLoads), b.Stats().Standbys})
			})
		})
	}
}

func TestAHostThatKeepsUpStandsByAtAnyRate(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var applied atomic.Int64
		a := s.start("a")
		b := s.standBy("b", scripted{applied: &applied}, new(replicas))
		const others = 4000
		commands, results := make([][]byte, others), slices.Repeat([]*pb.Result{{Verdict: pb.Verdict_FENCED}}, others)
		for range 200 {
			b.Follow(0, commands, results, nil)
			a.save(box, script{Note: "n"})
			pass(10 * time.Millisecond)
		}
		pass(time.Second)
		s.fence(a, false)
		applied.Store(0)
		b.requireEvents(t, box, 200)
		require.Less(t, applied.Load(), int64(10), "only a step that meets the weighing of its standby is missed")
	})
}

func TestAStandbyThatIsBehindReplaysOnlyWhatItMissed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var applied atomic.Int64
		a := s.start("a")
		b := s.standBy("b", scripted{applied: &applied}, new(replicas))
		a.note(box, 5)
		s.setFollowing()
		a.note(box, 2)
		s.fence(a, false)
		b.requireEvents(t, box, 7)
		require.EqualValues(t, 7, applied.Load())
	})
}

func TestAStandbyFromAnotherHistoryIsNotUsed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		b := s.standBy("b", scripted{}, new(replicas))
		s.setFollowing()
		lost := openSite(t)
		lost.setFollowing(b)
		lost.start("z").note(box, 2)
		require.EqualValues(t, 1, b.Stats().Standbys)

		a.save(box, script{})
		a.note(box, 1)
		s.fence(a, false)
		b.requireEvents(t, box, 1)
		require.Zero(t, b.Stats().WarmLoads)
	})
}

func TestAFencedHostStandsByForWhatItHeld(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.note(box, 3)
		a.note(other, 1)
		s.fence(a, false)
		require.NotEqual(t, tesselv1.Status_SAVED, a.send(script{Note: "refused"}.to(other)).Status)
		pass(10 * time.Second)
		require.EqualValues(t, 1, a.Stats().Standbys, "the other's state had a step that was not saved")
		a.requireEvents(t, box, 3)
		a.requireEvents(t, other, 1)
		require.EqualValues(t, 1, a.Stats().WarmLoads)
	})
}

func TestAStandbyWhoseCodeFailsIsDropped(t *testing.T) {
	for name, k := range map[string]scripted{"an error": {unreadable: "n"}, "its goroutine ends": {exits: true}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				b := s.standBy("b", k, new(replicas))
				a.save(box, script{})
				a.note(box, 2)
				require.Zero(t, b.Stats().Standbys)
				a.save(other, script{})
				pass(time.Second)
				require.EqualValues(t, 1, b.Stats().Standbys)
			})
		})
	}
}

func TestDecodersThatHangAsStandbysAreLoadedHoldUpNoOthersAndStayFew(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, old := s.start("a"), []string{box + "-a", box + "-b", box + "-c"}
		for _, id := range old {
			a.note(id, 300)
		}
		var tries atomic.Int64
		mended := make(chan struct{})
		mend := sync.OnceFunc(func() { close(mended) })
		defer mend()
		b := s.standBy("b", scripted{restores: func(int) bool {
			tries.Add(1)
			<-mended
			return true
		}}, new(replicas))
		step := func(ids ...string) {
			for _, id := range ids {
				for range 45 { // The kind first earns back the time of a load that hung.
					a.note(id, 1)
				}
			}
		}
		step(old[0], other)
		require.EqualValues(t, 1, b.Stats().Standbys)
		require.EqualValues(t, 1, tries.Load())
		step(old...)
		require.EqualValues(t, 2, tries.Load())
		mend()
		pass(time.Second)
		step(old...)
		require.EqualValues(t, 4, b.Stats().Standbys)
	})
}

func TestStandbysGiveWayToAwakeSubjectsAndExpire(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		b := s.standBy("b", scripted{}, new(replicas), func(c *host.Config) { c.Memory = host.Memory{Bytes: 20_000, Idle: time.Minute} })
		for i := range 100 {
			a.save("s/k/a"+strconv.Itoa(i), script{})
		}
		pass(time.Second)
		full := b.Stats().Standbys
		require.InDelta(t, 28, full, 4)
		for i := range 15 {
			b.save("s/k/b"+strconv.Itoa(i), script{})
		}
		pass(10 * time.Second)
		require.EqualValues(t, 15, b.Stats().Awake)
		require.InDelta(t, full/3, b.Stats().Standbys, 4)
		pass(2 * time.Minute)
		require.Zero(t, b.Stats().Standbys)
	})
}

// The marks that a follower's death leaves, after an earlier one.
const restsAll, restsAllInVersion4, restsShard0, restsShard1 = 2, 3, 4, 5

func TestAHostThatKeepsDyingAsItFollowsWaits(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, own := s.start("a"), &replicas{left: 1}
		var marked atomic.Uint32
		s.standBy("b", scripted{restores: func(int) bool { marked.Store(own.mark.Load()); return true }}, own)
		s.setFollowing()
		a.note(box, 300)
		s.setFollowing(s.nodes[1])
		a.note(box, 1)
		require.Equal(t, []uint32{restsShard0, 0}, []uint32{marked.Load(), own.mark.Load()}, "in the kind's code, and after it")
		require.False(t, own.readMarked.Load(), "a read runs no kind's code")

		for _, left := range []byte{restsShard0, restsAll, restsAllInVersion4} {
			c := s.standBy("c"+strconv.Itoa(int(left)), scripted{}, &replicas{left: left})
			a.note(box, 1)
			require.Zero(t, c.Stats().Standbys)
			pass(time.Hour)
			a.note(box, 1)
			require.EqualValues(t, 1, c.Stats().Standbys)
		}
	})
}

func TestTwoDeathsAsAHostFollowsLeaveItsOtherShardsWarm(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, own := s.start("a"), &replicas{left: restsShard1}
		a.note(box, 300)
		var marked atomic.Uint32
		b := s.standBy("b", scripted{restores: func(int) bool { marked.Store(own.mark.Load()); return true }}, own)
		pass(time.Second)
		a.note(box, 1)
		require.EqualValues(t, 1, b.Stats().Standbys)
		require.EqualValues(t, restsAll, marked.Load(), "after a third")
	})
}

func TestAStepAsksForALeaseThatFollowsRecentSaves(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		var asked atomic.Uint32
		var confirms atomic.Int32
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if ms := c.GetStep().GetLeaseMs(); ms > 0 {
				asked.Store(ms)
			}
			if c.GetConfirm() != nil {
				confirms.Add(1)
			}
			return nil
		})
		keep := func() {
			id := a.owe()
			for s.crane.called(id) == 0 {
				pass(10 * time.Millisecond)
			}
		}
		keep()
		require.Zero(t, asked.Load())
		slow := lease + 100*time.Millisecond
		a.delay.Store(int64(slow))
		keep()
		require.EqualValues(t, 1, confirms.Load())
		keep()
		require.EqualValues(t, 1, confirms.Load(), "the step's own lease outlasted its answer")
		require.GreaterOrEqual(t, time.Duration(asked.Load())*time.Millisecond, 2*slow)

		a.delay.Store(0)
		pass(time.Minute)
		asked.Store(0)
		keep()
		require.Zero(t, asked.Load())
	})
}

func TestFollowingThatTakesTooLongIsPaused(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var applied atomic.Int64
		a := s.start("a")
		s.standBy("b", scripted{applied: &applied, applyTakes: 400 * time.Microsecond}, new(replicas))
		for range 400 {
			for i := range 20 {
				a.begin(script{Note: "n"}.to("s/k/" + strconv.Itoa(i)))
			}
			pass(10 * time.Millisecond)
		}
		// It would take four fifths of the time, and has a third and the burst.
		require.InDelta(t, 4500, applied.Load(), 1000)
	})
}

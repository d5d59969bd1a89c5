package multiraft

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestLeadersStartSpreadOutAndStay(t *testing.T) {
	simulate(t, options{groups: 24}, func(cl *cluster) {
		time.Sleep(5 * time.Second)
		for id := range GroupID(24) {
			status := cl.node(a).group(id).Status()
			require.Equal(t, cl.founders[id%3], status.Leader)
			require.EqualValues(t, 2, status.Term)
		}
	})
}

func TestSoleVoterSurvivesPowerCut(t *testing.T) {
	simulate(t, options{founders: []NodeID{a}}, func(cl *cluster) {
		cl.write(0, 10, 100)
		cl.crash(a)
		cl.start(a)
		cl.await("a leader", func() bool { return cl.leader(0) != nil })
		require.NoError(t, cl.node(a).group(0).Barrier(context.Background()))
		require.Len(t, cl.values(a), 11)
	})
}

func TestAcknowledgementNeedsTheLeadersFlushAndAFollowers(t *testing.T) {
	for name, stalled := range map[string][]NodeID{"leader": {a}, "both followers": {b, c}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{}, func(cl *cluster) {
				var resumes []func()
				for _, id := range stalled {
					resumes = append(resumes, cl.node(id).stall("sync"))
				}
				r, commit := cl.node(a).propose(0, "x"), cl.status(a).Commit
				time.Sleep(stallTimeout / 2)
				require.False(t, r.finished())
				require.Equal(t, commit, cl.status(a).Commit)
				resumes[0]()
				<-r.done
				require.True(t, r.saved)
			})
		})
	}
}

func TestPowerCutOnAllServersKeepsEveryAcknowledgedWrite(t *testing.T) {
	simulate(t, options{groups: 3, budget: 64 << 10}, func(cl *cluster) {
		for round := range 20 {
			for _, n := range cl.running() {
				n.slow("sync", time.Duration(1+(round+int(n.id))%3)*time.Millisecond)
			}
			for i := range 100 + 7*round {
				cl.leader(GroupID(i%3)).propose(GroupID(i%3), cl.nextValue(300))
				time.Sleep(300 * time.Microsecond)
			}
			cl.tear(round%2*50, a, b, c)
			cl.start(a, b, c)
			cl.converge()
		}
		require.Greater(t, len(cl.histories[0].acknowledged()), 500)
	})
}

func TestFailoverFollowsDetectionAtOnceWithoutSplitVotes(t *testing.T) {
	for name, fault := range map[string]struct {
		do        func(*cluster)
		detection time.Duration
	}{
		"killed":  {func(cl *cluster) { cl.crash(a) }, 0},
		"cut off": {func(cl *cluster) { cl.isolate(a) }, detectionTime},
		"noticed unevenly": {func(cl *cluster) {
			cl.cut(a, b)
			time.Sleep(170 * time.Millisecond)
			cl.isolate(a)
		}, detectionTime},
		"with one follower behind": {func(cl *cluster) {
			cl.cut(a, b)
			for id := GroupID(0); id < 24; id += 3 {
				cl.write(id, 1, 0)
			}
			cl.crash(a)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{groups: 24}, func(cl *cluster) {
				fault.do(cl)
				time.Sleep(fault.detection + 70*time.Millisecond) // fake time, so exact
				for id := range GroupID(24) {
					status := cl.node(b).group(id).Status()
					require.Contains(t, []NodeID{b, c}, status.Leader, "group %d", id)
					require.LessOrEqual(t, status.Term, uint64(3), "group %d", id)
				}
				cl.heal()
				cl.converge()
			})
		})
	}
}

// Whatever the gap between the two followers noticing, their campaigns may overlap but do not split.
func TestOverlappingCampaignsDoNotSplitTheVote(t *testing.T) {
	for gap := time.Duration(0); gap < 200*time.Millisecond; gap += pollInterval {
		simulate(t, options{}, func(cl *cluster) {
			cl.only(func(_ NodeID, m message) bool { return m.from != a })
			cl.cut(a, c)
			time.Sleep(gap)
			cl.isolate(a)
			time.Sleep(detectionTime + 2*pollInterval)
			require.Contains(t, []NodeID{b, c}, cl.status(b).Leader, "gap %s", gap)
			require.EqualValues(t, 3, cl.status(b).Term, "gap %s", gap)
		})
	}
}

func TestElectionTimeoutIsTheBackstop(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.set(func() { cl.blind = true })
		cl.crash(a)
		time.Sleep(electionTimeout - 2*tickInterval)
		require.Equal(t, a, cl.status(b).Leader)
		cl.converge()
	})
}

func TestOneFollowersSuspicionDeposesNobody(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.cut(a, b)
		time.Sleep(5 * time.Second)
		cl.heal()
		cl.converge()
		require.Equal(t, a, cl.status(b).Leader)
		require.EqualValues(t, 2, cl.status(b).Term)
	})
}

func TestSlowDisksStillElectAndCommit(t *testing.T) {
	simulate(t, options{groups: 3}, func(cl *cluster) {
		for _, n := range cl.running() {
			n.slow("sync", 700*time.Millisecond)
		}
		cl.crash(a)
		cl.converge()
	})
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	simulate(t, options{groups: 6}, func(cl *cluster) {
		resume := cl.node(a).stall("sync")
		r := cl.node(a).propose(0, "x")
		time.Sleep(stallTimeout + 2*tickInterval)
		require.True(t, r.finished())
		for id := range GroupID(6) { // the idle group 3 too
			require.NotEqual(t, a, cl.leader(id).id)
			cl.write(id, 1, 0)
		}
		resume()
		cl.converge()
	})
}

func TestTransferLeavesNoOutcomeUnknown(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.node(a).slow("apply", 5*time.Millisecond)
		r := cl.node(a).propose(0, "x")
		time.Sleep(hop)
		cl.node(a).group(0).Transfer(c)
		cl.await("the transfer", func() bool { return cl.status(a).Leader == c })
		<-r.done
		require.True(t, r.saved)
	})
}

func TestTransferToADeadServerCostsNothing(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.crash(c)
		cl.node(a).group(0).Transfer(c)
		r := cl.node(a).propose(0, "x")
		time.Sleep(pollInterval)
		require.True(t, r.finished() && r.saved)
	})
}

func TestBarrier(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		ctx, leader := context.Background(), cl.node(a).group(0)
		require.ErrorIs(t, cl.node(b).group(0).Barrier(ctx), ErrNotLeader)

		cl.node(a).slow("apply", 50*time.Millisecond)
		commit := cl.status(a).Commit
		cl.node(a).propose(0, "x")
		cl.await("the commit", func() bool { return cl.status(a).Commit > commit })
		require.NoError(t, leader.Barrier(ctx))
		require.Contains(t, cl.values(a), "x")

		heartbeats, results := 0, make(chan error)
		cl.only(func(to NodeID, m message) bool {
			if to == b && m.raft.GetType() == raftpb.MsgHeartbeat {
				heartbeats++
			}
			return true
		})
		for range 100 {
			go func() { results <- leader.Barrier(ctx) }()
		}
		for range 100 {
			require.NoError(t, <-results)
		}
		cl.set(func() { require.LessOrEqual(t, heartbeats, 3) })

		cl.isolate(a)
		r := cl.node(a).propose(0, "y")
		require.ErrorIs(t, leader.Barrier(ctx), ErrNotLeader)
		require.True(t, r.finished() && !r.saved)
		cl.crash(a)
		require.ErrorIs(t, leader.Barrier(ctx), ErrClosed)
	})
}

func TestProposalsInFlightAreBounded(t *testing.T) {
	for point, want := range map[string]int{"sync": maxUncommittedEntries, "apply": maxUnappliedBytes / (64 << 10)} {
		t.Run(point, func(t *testing.T) {
			simulate(t, options{}, func(cl *cluster) {
				resumeA, resumeB, resumeC := cl.node(a).stall(point), cl.node(b).stall(point), cl.node(c).stall(point)
				for range 100 {
					cl.node(a).propose(0, cl.nextValue(64<<10))
				}
				time.Sleep(tickInterval)
				m := cl.node(a).machine(0)
				m.mu.Lock()
				waiting := len(m.queue)
				m.mu.Unlock()
				require.GreaterOrEqual(t, waiting, 100-want)
				resumeA()
				resumeB()
				resumeC()
				cl.converge()
				require.Len(t, cl.values(b), 102)
			})
		})
	}
}

func TestEmptyAndOversizedProposalsAreAbandoned(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		for _, size := range []int{0, MaxProposal + 1} {
			r := cl.node(a).propose(0, strings.Repeat("x", size))
			<-r.done
			require.False(t, r.saved)
		}
		cl.write(0, 1, 3*maxInflightBytes)
		cl.converge()
	})
}

func TestFailureIsFatalOnce(t *testing.T) {
	for _, point := range []string{"sync", "apply", "flush"} {
		t.Run(point, func(t *testing.T) {
			simulate(t, options{groups: 3, budget: 4 << 10}, func(cl *cluster) {
				broken, n := errors.New("broken"), cl.node(c)
				n.on(point, func() error { return broken })
				cl.write(0, 20, 1000)
				cl.write(1, 20, 1000)
				require.ErrorIs(t, <-n.fatal, broken)
				require.ErrorIs(t, n.group(2).Barrier(context.Background()), ErrClosed)
				time.Sleep(time.Second)
				cl.crash(c) // checks that no second report came
				cl.converge()
			})
		})
	}
}

func raftFrame(m *raftpb.Message) []byte {
	o := outbox{frames: map[NodeID]*outFrame{}}
	o.addRaft(0, kindRaft, m, true)
	return o.frames[NodeID(m.GetTo())].data
}

func TestBadInputIsRefused(t *testing.T) {
	_, err := Open(Config{})
	require.Error(t, err)
	simulate(t, options{groups: 2}, func(cl *cluster) {
		require.ErrorContains(t, cl.add(cl.node(a), 0, nil, state{}), "already running")
		n := cl.open(d)
		for _, founders := range [][]NodeID{{a, b, c}, {d, d, a}, {d, 0, a}} {
			require.ErrorContains(t, cl.add(n, 0, founders, state{}), "founders")
		}
		require.ErrorContains(t, cl.add(n, 1, nil, state{Mark: Mark{5, 2, []byte{9}}}), "unknown membership version 9")

		valid := func(kind raftpb.MessageType) *raftpb.Message {
			return &raftpb.Message{Type: kind.Enum(), From: new(uint64(b)), To: new(uint64(a)), Term: new(uint64(9))}
		}
		whole, gap, misaddressed := raftFrame(valid(raftpb.MsgHeartbeat)), valid(raftpb.MsgApp), valid(raftpb.MsgHeartbeat)
		gap.Entries, misaddressed.To = []*raftpb.Entry{{Index: new(uint64(7))}}, new(uint64(c))
		for _, frame := range [][]byte{
			nil, whole[:len(whole)-1], slices.Concat([]byte{wireVersion + 1}, whole[1:]),
			raftFrame(valid(raftpb.MsgSnap)), raftFrame(gap), raftFrame(misaddressed),
		} {
			cl.node(a).engine.Receive(b, frame)
		}
		cl.converge()
		require.EqualValues(t, 2, cl.status(a).Term)
	})
}

package multiraft

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The power goes in the instant after an answer, so no tick has told the witnesses.
func TestAnyTwoDisksMayLoseTheLastWriteWhileAThirdServerIsAway(t *testing.T) {
	for _, late := range []NodeID{0, c, v} {
		for _, pair := range [][]NodeID{{b, c}, {b, v}, {b, w}, {c, w}, {v, w}} {
			t.Run(fmt.Sprintf("%d late, %d forget", late, pair), func(t *testing.T) {
				simulate(t, witnessed, func(cl *cluster) {
					time.Sleep(tickInterval + tickInterval/4)
					old := []image{cl.backup(pair[0]), cl.backup(pair[1])}
					// Of two witnesses that are both well, one is always a little later.
					cl.only(func(to NodeID, _ message) bool { return to != late && (late != c || to != w || pair[1] != v) })
					r := cl.node(a).propose(0, "last")
					time.Sleep(pollInterval)
					cl.crash(cl.runningIDs()...)
					<-r.done
					require.True(t, r.saved || late == c && pair[1] == v, "one late server must not hold a write up")
					cl.heal()
					cl.images[pair[0]], cl.images[pair[1]] = old[0], old[1]
					cl.start(b, c, v, w)
					time.Sleep(10 * time.Second)
					cl.start(a)
					cl.converge()
				})
			})
		}
	}
}

func TestTheLossOfBothCopiesStopsTheGroupUntilItIsForced(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.isolate(c)
		cl.write(0, 3, 0)
		time.Sleep(tickInterval)
		saved := cl.status(a).Commit
		cl.crash(a, b)
		cl.heal()
		cl.images[a], cl.images[b] = emptyImage(), emptyImage()
		cl.start(a, b)
		cl.requireStuck(a, v, w)
		cl.giveUp(3)
		loss, err := cl.node(c).group(0).Force(context.Background(), nil, nil)
		require.NoError(t, err)
		require.Equal(t, saved, loss.Witnessed)
		require.Less(t, loss.Kept, saved)
		cl.converge()
	})
}

// The leader is frozen while a copy of it shuts out c, which goes on believing the original.
func TestAThawedOriginalAndAReplicaThatWasShutOutConfirmNoRead(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.set(func() { cl.blind = true })
		cl.only(func(to NodeID, m message) bool { return (to == c) == (m.from == a) && (to == a) == (m.from == c) })
		for _, id := range []NodeID{v, w} {
			cl.node(id).engine.Receive(b, sealFrame(termLeap))
		}
		cl.node(b).engine.post(func() { cl.node(b).group(0).takeSeal(termLeap) })
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		require.Error(t, cl.node(a).group(0).Barrier(ctx))

		cl.only(func(to NodeID, m message) bool { return to != b && m.from != b })
		require.ErrorIs(t, cl.node(a).group(0).Barrier(context.Background()), ErrNotLeader)
	})
}

func sealFrame(term uint64) []byte {
	return appendBytes(appendNumbers(nil, wireVersion, 0, kindSeal), (&report{term: term}).appendTo(nil))
}

func TestAReadNeedsAnyThreeServersAndWritesNothingWhileAWitnessAnswers(t *testing.T) {
	for _, deaf := range [][]NodeID{{}, {b, v}, {c, w}, {v, w}} {
		simulate(t, witnessed, func(cl *cluster) {
			cl.set(func() { cl.blind = true })
			for _, id := range deaf {
				cl.isolate(id)
			}
			before := cl.status(a).Commit
			for range 3 {
				require.NoError(t, cl.node(a).group(0).Barrier(context.Background()))
			}
			require.Equal(t, len(deaf) > 0 && deaf[0] == v, cl.status(a).Commit > before)
		})
	}
}

// b has its floor from a, and from witnesses that hear of the write only later. Then a forgets too.
func TestAnAnswerIsLoweredOnlyAfterAskingTheWitnessesAgain(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		time.Sleep(tickInterval)
		oldA, oldB := cl.backup(a), cl.backup(b)
		cl.set(func() { cl.blind = true })
		cl.only(func(to NodeID, m message) bool { return m.kind != kindNote && (to != c || m.raft == nil) })
		r := cl.node(a).propose(0, "e")
		time.Sleep(pollInterval)
		cl.only(func(_ NodeID, m message) bool { return m.kind != kindNote && m.raft == nil })
		cl.restartFrom(b, oldB)
		time.Sleep(2 * askInterval)
		cl.only(func(to NodeID, m message) bool { return m.raft == nil && (m.kind != kindAsk || m.from != b || to != a) })
		<-r.done
		require.True(t, r.saved)
		cl.restartFrom(a, oldA)
		cl.only(func(to NodeID, m message) bool { return m.raft == nil || to != a })
		cl.requireStuck(b, v, w)
	})
}

func TestAnEntryThatThreeServersSavedOutlastsTwoOldDisksWhileTheThirdIsAway(t *testing.T) {
	for _, savers := range [][]NodeID{{a, b, c}, {a, b, v}} {
		late := except([]NodeID{a, b, c, v, w}, savers...)
		for _, away := range savers {
			for _, restarted := range [][]NodeID{nil, late[:1], late[1:]} {
				t.Run(fmt.Sprintf("%d save, %d is away, %d restarts", savers, away, restarted), func(t *testing.T) {
					simulate(t, witnessed, func(cl *cluster) {
						time.Sleep(3 * tickInterval)
						forgetful := except(savers, away)
						old := []image{cl.backup(forgetful[0]), cl.backup(forgetful[1])}
						cl.isolate(late[0])
						cl.isolate(late[1])
						cl.write(0, 1, 0)
						cl.crash(union(savers, restarted)...)
						cl.heal()
						cl.images[forgetful[0]], cl.images[forgetful[1]] = old[0], old[1]
						cl.start(union(forgetful, restarted)...)
						cl.requireStuck(forgetful[0], away)
						cl.start(away)
						if away != v {
							cl.converge()
						}
					})
				})
			}
		}
	}
}

func TestServersOfAnIdleGroupRestartInTurnWhileAReplicaIsAway(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		restart := func(id NodeID) {
			cl.crash(id)
			cl.start(id)
			time.Sleep(time.Second)
		}
		restart(v)
		cl.crash(c)
		restart(a)
		cl.converge()
	})
}

func TestAWitnessIsRefreshedByALeaderThatNamesItsRunOrIsOfVersion5(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		e := cl.node(v).engine
		for i, nonce := range []uint64{0, e.boot, 1} {
			group, refreshed := GroupID(10+i), false
			require.NoError(t, e.call(func() error {
				e.witness(message{from: a, group: group, kind: kindNote, report: &report{nonce: nonce, term: 2, end: point{2, 5}}})
				refreshed = e.refreshed[group]
				return nil
			}))
			require.Equal(t, i < 2, refreshed, "case %d", i)
		}
	})
}

func TestALateNoteToAWitnessThatWasNeverHeardDoesNotHideAPowerCut(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		var late []byte
		cl.only(func(to NodeID, m message) bool {
			if m.from == b && to == v && m.kind == kindNote {
				late = appendBytes(appendNumbers(nil, wireVersion, 0, kindNote), m.report.appendTo(nil))
			}
			return m.from != v || to != b
		})
		cl.handOver(b)
		cl.write(0, 1, 0)
		time.Sleep(tickInterval)
		cl.crash(cl.runningIDs()...)
		cl.heal()
		cl.start(v, w)
		require.NotNil(t, late)
		cl.node(v).engine.Receive(b, late)
		cl.start(a, c)
		cl.converge()
	})
}

package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLivesOfASite(t *testing.T) { livesOfASite(t, 0, 24) }

// livesOfASite founds a group under power cuts, moves it while servers are off, and has several disks forget at once.
func livesOfASite(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := options{seed: seed, budget: 8 << 10 << (seed % 2 * 6), site: []NodeID{a, b, c, d, v, w}[:[]int{3, 4, 4, 6}[seed/2%4]]}
			if len(o.site) > 4 {
				o.witnesses = witnessed.witnesses
			}
			l := &life{storm: storm{servers: o.site, random: rand.New(rand.NewPCG(seed, 5)), backups: map[NodeID][]image{}}}
			o.founding = l.found
			simulate(t, o, func(*cluster) {
				for range 3 {
					for range l.random.IntN(3) {
						l.repair()
					}
					l.forget()
				}
				l.readers.Wait()
			})
		})
	}
}

// life is a storm in which a quorum of disks may forget.
type life struct{ storm }

// found starts the servers in any order and cuts their power. That must never need an operator.
func (l *life) found(cl *cluster) {
	l.cluster = cl
	for range l.random.IntN(12) {
		if id := l.any(); l.node(id) == nil {
			l.start(id)
		} else {
			l.tear(l.random.IntN(3)*50, id)
			l.backups[id] = append(l.backups[id], l.images[id])
		}
		l.load(2)
	}
	l.calm()
}

func (l *life) pick(from []NodeID, count int) []NodeID {
	from = slices.Clone(from)
	l.random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:count]
}

// settle waits until every voter and witness has all that was saved, and returns the membership.
func (l *life) settle() Status {
	l.calm()
	l.converge()
	time.Sleep(3 * tickInterval)
	return l.leader(0).group(0).Status()
}

func (l *life) backUp() {
	for _, id := range l.servers {
		l.backups[id] = append(l.backups[id], l.backup(id))
	}
}

// repair replaces a voter that is off. It comes back with its own disk, and knows nothing of that.
func (l *life) repair() {
	status := l.settle()
	spare := except(l.servers, slices.Concat(status.Voters, status.Witnesses)...)
	if l.backUp(); len(spare) == 0 {
		return
	}
	off := l.pick(status.Voters, 1)[0]
	l.crash(off)
	l.replace(off, spare[0])
	l.write(0, 2, 100)
}

// forget gives old or empty disks to two voters, or empty ones to all. Then the group must wait, or have lost nothing.
func (l *life) forget() {
	l.converge()
	time.Sleep(3 * tickInterval)
	voters := l.pick(l.leader(0).group(0).Status().Voters, 3)
	forgetful, third, lossy := voters[:2], voters[2], l.random.IntN(3) == 0
	if lossy {
		l.crash(third)
		l.write(0, 2, 100)
		forgetful = voters[:2+l.random.IntN(2)]
	}
	l.crash(slices.DeleteFunc(l.runningIDs(), func(id NodeID) bool { return !slices.Contains(voters, id) && l.random.IntN(2) == 0 })...)
	for _, id := range forgetful {
		// Old disks cannot show that the only copies of an entry are gone, unless there are witnesses.
		choices := []image{emptyImage()}
		if !lossy && l.random.IntN(3) > 0 && len(l.backups[id]) > 0 {
			choices = l.backups[id]
		}
		l.images[id] = choices[l.random.IntN(len(choices))]
	}
	away := []NodeID{0, third, third, l.any()}[l.random.IntN(4)]
	for _, id := range l.pick(l.servers, len(l.servers)) {
		if l.node(id) == nil && id != away {
			l.start(id)
			l.load(3)
		}
	}
	l.keepUsing()
	l.calm()
	l.keepUsing()
	if l.leader(0) == nil {
		l.acceptLoss(lossy)
	}
	l.settle()
}

func (l *life) keepUsing() {
	for range 8 {
		time.Sleep(witnessPatience / 2)
		l.use(0)
	}
}

// acceptLoss is the operator, who is told why the group waits. Only what no third voter held may be lost.
func (l *life) acceptLoss(lossy bool) {
	var statuses []Status
	for _, id := range l.servers {
		statuses = append(statuses, l.status(id))
	}
	require.True(l.t, slices.ContainsFunc(statuses, func(s Status) bool { return len(s.LostCopies) > 1 }), "it waits, and does not say why: %+v", statuses)
	h := l.histories[0]
	if lossy { // If every disk was emptied, the leap may land where an earlier one did.
		h.mu.Lock()
		clear(h.entries)
		clear(h.leaders)
		h.members = members{}
		h.mu.Unlock()
	}
	forced := slices.IndexFunc(l.running(), func(n *node) bool {
		_, err := n.group(0).Force(context.Background(), nil, nil)
		return err == nil
	})
	require.GreaterOrEqual(l.t, forced, 0, "no replica could be forced")
	if kept := l.values(l.running()[forced].id); lossy {
		h.mu.Lock()
		h.acked = slices.DeleteFunc(h.acked, func(value string) bool { return !slices.Contains(kept, value) })
		h.mu.Unlock()
	}
	for _, id := range l.settle().Voters[minVoters:] {
		l.change((*Group).Remove, id)
	}
	if l.witnesses != nil {
		l.setWitnesses(0, except(l.servers, l.settle().Voters...)[:MaxWitnesses]...)
	}
	// Disks from before the loss was accepted hold a history that was given up.
	clear(l.backups)
}

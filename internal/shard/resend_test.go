package shard_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// farSite takes a rig's messages, and is restored now and then. Each step sends one, so a position names it.
type farSite struct {
	*rig
	era uint64
	// sent has each receiver's positions, and taken counts those that it has.
	sent  map[string][]uint64
	taken map[string]int
	// late has all that was ever proposed or sent, to be done again at any time.
	late []func()
}

func (f *farSite) maybeAgain(do func()) func() {
	f.late = append(f.late, do)
	return do
}

func (f *farSite) propose(command *pb.Command) func() {
	return f.maybeAgain(func() { f.ok(command.CloneVT()) })
}

func (f *farSite) announce(s *pb.Sending) {
	s.Site, s.Era = "far", f.era
	f.propose(&pb.Command{Command: &pb.Command_Sending{Sending: s}})()
}

// trip does as an outbox relay does. Unless it is prompt, the receipt is left for later.
func (f *farSite) trip(front *pb.OutboxItems, prompt bool) {
	to, last := front.GetTo(), front.OutboxItems[len(front.OutboxItems)-1]
	if last.FirstSentIn == 0 || front.ToEra != f.era {
		f.announce(&pb.Sending{From: job, To: to, Position: last.Position})
		return
	}
	f.maybeAgain(func() {
		if front.ToEra != f.era {
			return
		}
		for _, outboxItem := range front.OutboxItems {
			before := slices.Index(f.sent[to], outboxItem.Position)
			require.LessOrEqual(f, before, f.taken[to], "a message overtook another")
			f.taken[to] = max(f.taken[to], before+1)
		}
		receipt := &pb.Delivered{From: job, Destination: &pb.Delivered_To{To: to}, Position: last.Position, ToEra: front.ToEra}
		if record := f.propose(st.Delivered(receipt)); prompt {
			record()
		}
	})()
}

func TestARestoredSiteGetsEveryMessageInOrderHoweverLateCommandsCome(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := &farSite{rig: newRig(t), era: 1, sent: map[string][]uint64{}, taken: map[string]int{}}
		f.ok(f.begin(job, runA))
		backup := map[string]int{}
		for position := uint64(1); position < 40; {
			switch n, fronts := random.IntN(20), f.fronts(); {
			case n < 4:
				to := fmt.Sprint("far/job/", random.IntN(2))
				f.ok(f.send(to, 1, 1))
				position++
				f.sent[to] = append(f.sent[to], position)
			case n == 4:
				backup = maps.Clone(f.taken)
			case n == 5:
				f.taken, f.era = maps.Clone(backup), f.era+1
			case n < 10 && len(f.late) > 0:
				f.late[len(f.late)-1-random.IntN(min(len(f.late), 8))]()
			case len(fronts) > 0:
				f.trip(fronts[random.IntN(len(fronts))], n%2 == 0)
			}
			queued := 0
			for _, front := range f.fronts() {
				queued += len(front.OutboxItems)
			}
			require.EqualValues(t, queued, f.Query(st.Describe(job)).GetDescription().UndeliveredCount, "seed %d", seed)
		}
		f.announce(new(pb.Sending))
		for trips := 0; len(f.fronts()) > 0; trips++ {
			require.Less(t, trips, 10, "seed %d: the queues do not drain", seed)
			f.trip(f.fronts()[0], true)
		}
		for to, positions := range f.sent {
			require.Len(t, positions, f.taken[to], "seed %d", seed)
		}
	}
}

package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// saying is an entry that sends a command, or nothing for "".
func saying(to, command string) *entry {
	if command == "" {
		return new(entry)
	}
	return &entry{Messages: []*tesselv1.Message{{To: to, Command: command}}}
}

func (r *rig) keepUnproven(command *pb.Command) {
	batch := st.Batch(r.clock, r.wall, command)
	batch.Unproven = true
	require.Nil(r, r.apply(batch)[0].Refusal)
}

func (r *rig) parkedCommands() (commands []string) {
	for _, row := range r.Query(&pb.Query{Query: &pb.Query_Parked{Parked: new(tesselv1.ListParkedRequest)}}).GetParked().GetParked() {
		commands = append(commands, row.Item.GetMessage().Command)
	}
	return commands
}

// A leader that was cut off has steps in its log that were never saved, while the others used their positions.
func TestTheMessageOfAnUnsavedStepThatAnAbandonmentKeepsIsNotDropped(t *testing.T) {
	for name, c := range map[string]struct {
		lost, kept []string
		// echo is sent after the abandonment.
		echo        string
		taken, held []string
	}{
		"at a lost message's position":    {lost: []string{"lost"}, kept: []string{"kept"}, taken: []string{"saved", "lost"}, held: []string{"kept"}},
		"before it":                       {lost: []string{"", "", "lost"}, kept: []string{"kept", "too"}, taken: []string{"saved", "lost"}, held: []string{"kept", "too"}},
		"after it, and perhaps its twin":  {lost: []string{"lost"}, kept: []string{"", "kept"}, taken: []string{"saved", "lost"}, held: []string{"kept"}},
		"none was lost":                   {kept: []string{"kept"}, taken: []string{"saved", "kept"}},
		"an echo after a silent kept one": {lost: []string{"lost"}, kept: []string{""}, echo: "echo", taken: []string{"saved", "lost"}, held: []string{"echo"}},
	} {
		for _, to := range []string{other, "abroad/job/a"} {
			t.Run(name+" to "+to, func(t *testing.T) {
				lost, survivor, receiver := newSurvivor(t), newSurvivor(t), newSurvivor(t)
				for _, r := range []*rig{lost, survivor} {
					r.ok(r.begin(job, runA))
					r.ok(r.step(job, saying(to, "saved")))
				}
				for _, command := range c.lost {
					lost.ok(lost.step(job, saying(to, command)))
				}
				receiver.ok(st.Deliver(lost.fronts()[0]))
				for _, command := range c.kept {
					survivor.keepUnproven(survivor.step(job, saying(to, command)))
				}
				survivor.abandon()
				if c.echo != "" {
					survivor.okForced(survivor.beginAt(job, survivor.image(job).EpochFloor+1))
					echo := saying(to, c.echo)
					echo.EchoMs, echo.EchoUntilUnixMs = lostEcho.Fields()
					survivor.okForced(survivor.step(job, echo))
				}
				for range 2 {
					receiver.ok(st.Deliver(survivor.fronts()[0]))
				}
				var taken []string
				for _, item := range receiver.inbox(to) {
					taken = append(taken, item.GetMessage().Command)
				}
				require.Equal(t, c.taken, taken)
				require.Equal(t, c.held, receiver.parkedCommands())
			})
		}
	}
}

func TestAnUnprovenStepsMessageIsStillAnEchoWhenItsJournalSendsItAgain(t *testing.T) {
	r := newSurvivor(t)
	r.ok(r.begin(job, runA))
	saved, kept := saying(other, "saved"), saying(other, "kept")
	r.ok(r.step(job, saved))
	r.keepUnproven(r.step(job, kept))
	r.abandon()
	cuts := r.fronts()[0].FromCuts
	require.Equal(t, lostEcho, shard.EchoOfMessages(kept, cuts))
	require.Zero(t, shard.EchoOfMessages(saved, cuts))
	require.Zero(t, shard.EchoOfMessages(&entry{Position: kept.Position + 1}, cuts))
}

// afterAnUnsavedCancel has a leader that was cut off cancel a commitment, which the others may have carried out.
func afterAnUnsavedCancel(t *testing.T) *rig {
	r := newSurvivor(t)
	r.ok(r.begin(job, runA, keyed("saved", "j"), keyed("c", "k")))
	r.carry()
	r.ok(r.change(job, st.Settle("saved", cancelled, unstarted)))
	r.keepUnproven(r.step(job, new(entry)))
	r.keepUnproven(r.change(job, st.Settle("c", cancelled, unstarted)))
	r.abandon()
	return r
}

func TestAnUnsavedCancelThatAnAbandonmentKeepsFreesNoKey(t *testing.T) {
	r, freed := afterAnUnsavedCancel(t), map[string]bool{}
	for _, front := range r.fronts() {
		freed[front.GetKey()] = front.OutboxItems[0].GetUnclaim() != ""
	}
	require.Equal(t, map[string]bool{"j": true, "k": false}, freed)
	for _, id := range []string{"saved", "c"} {
		ask := &pb.Query{AsksIfStale: true, Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: job, Id: id}}}
		require.Equal(t, id == "c", r.Query(ask).GetMayBeStale(), "the sweep must agree on %s", id)
	}
	r.carry()
	require.Empty(t, r.fronts())
}

func TestAnUnsavedCancelThatAnAbandonmentKeepsIsInDoubt(t *testing.T) {
	r := afterAnUnsavedCancel(t)
	require.Equal(t, cancelled, r.commitment("saved").State)
	for range 2 {
		c := r.commitment("c")
		require.Equal(t, inDoubt, c.State, "it is cancelled")
		require.True(t, c.CancelWithdrawn)
		require.Equal(t, lostEcho, shard.EchoIn(c))
		require.Len(t, r.image(job).Commitments, 1)
		r.reopen()
	}
}

func TestAnEarlierFoundingsMessagesAreNotTakenForLostOnes(t *testing.T) {
	const to = "abroad/job/a"
	earlier, later, receiver := newSurvivor(t), newSurvivor(t), newSurvivor(t)
	earlier.ok(earlier.begin(job, runA))
	earlier.ok(earlier.step(job, saying(to, "earlier")))
	receiver.ok(st.Deliver(shard.NameFounding(earlier.fronts()[0], 1)))
	later.ok(later.begin(job, runA))
	later.keepUnproven(later.step(job, saying(to, "later")))
	later.abandon()
	receiver.ok(st.Deliver(shard.NameFounding(later.fronts()[0], 2)))
	require.Empty(t, receiver.parkedCommands())
	require.Len(t, receiver.inbox(to), 2)
}

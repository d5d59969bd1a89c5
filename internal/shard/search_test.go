package shard_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const idleDock, busyDock, laterDock = "north/dock/idle", "north/dock/busy", "north/dock/later"

// upgraded is a shard whose messages to a site that is now restored were delivered under format 3, and then under format 4.
type upgraded struct {
	*rig
	format uint32
}

// newUpgraded sends to the idle dock at position 2, to the busy one from 3 to 32, and to the later one after the upgrade.
func newUpgraded(t *testing.T, firstFormat uint32, later int) *upgraded {
	u := &upgraded{newRig(t), firstFormat}
	deliver := func(to string, count int) {
		for range count {
			u.do(u.send(to, 1, 200<<10))
			u.do(st.Delivered(&pb.Delivered{From: job, Destination: &pb.Delivered_To{To: to}, Position: u.fronts()[0].OutboxItems[0].Position, ToEra: 1}))
		}
	}
	u.do(u.begin(job, runA))
	u.hear(1, nil)
	deliver(idleDock, 1)
	deliver(busyDock, 30)
	u.format = 4
	deliver(laterDock, later)
	u.hear(2, nil)
	return u
}

func (u *upgraded) try(command *pb.Command) pb.Verdict {
	batch := st.Batch(u.clock, u.wall, command)
	batch.Format = u.format
	return u.apply(batch)[0].Verdict
}

func (u *upgraded) do(command *pb.Command) { require.Equal(u, pb.Verdict_ACCEPTED, u.try(command)) }

func searching(era uint64, search *pb.Search) *pb.Command {
	return &pb.Command{Command: &pb.Command_Sending{Sending: &pb.Sending{Site: "north", Era: era, Search: search}}}
}

func (u *upgraded) hear(era uint64, search *pb.Search) { u.do(searching(era, search)) }

func (u *upgraded) left() []shard.JournalHead {
	page, err := shard.Unsearched(u.tables, "north", "")
	require.NoError(u, err)
	return page.Journals
}

// gaps gives the positions that are to be sent from the journal.
func (u *upgraded) gaps() map[string]string {
	gaps, _, err := shard.Gaps(u.tables, shard.Queue{})
	require.NoError(u, err)
	spans := map[string]string{}
	for _, gap := range gaps {
		for _, s := range gap.Unkept.Stretches {
			spans[gap.Envelope.GetTo()] += fmt.Sprintf("[%d %d]", s.FirstPosition, s.Last.Position)
		}
	}
	return spans
}

func foundAt(to string, first, last uint64) *pb.FoundQueue {
	return &pb.FoundQueue{From: job, To: to, Stretches: []*pb.Unkept{{FirstPosition: first, Last: &pb.OutboxItem{Position: last}}}}
}

func TestASearchListsOnlyWhatCameBeforeAllThatTheShardKnows(t *testing.T) {
	// Twenty deliveries are kept.
	for later, want := range map[int]map[string]string{
		1:  {idleDock: "[2 2]", busyDock: "[3 12][13 13]"},
		30: {idleDock: "[2 2]", busyDock: "[3 12][13 32]", laterDock: "[33 42]"},
	} {
		u := newUpgraded(t, 3, later)
		require.Empty(t, u.gaps(), "nothing may overtake what the search finds")
		for _, front := range u.fronts() {
			require.True(t, front.Gap)
		}
		found := []*pb.FoundQueue{foundAt(idleDock, 2, 2), foundAt(busyDock, 3, 32), foundAt(laterDock, 33, 32+uint64(later))}
		require.Equal(t, pb.Verdict_REFUSED, u.try(searching(1, &pb.Search{Found: found})))
		for range 2 {
			u.hear(2, &pb.Search{Found: found})
		}
		u.hear(2, &pb.Search{Read: []string{job}})
		u.hear(2, &pb.Search{Unread: []string{job}})
		require.Equal(t, want, u.gaps())
		u.hear(2, &pb.Search{Ended: true})
		u.hear(3, nil)
		require.Empty(t, u.left(), "one search serves every restore")
	}
}

func TestASubjectWhoseJournalWasNotReadWaitsPastTheSearchsEnd(t *testing.T) {
	u := newUpgraded(t, 3, 0)
	u.hear(2, &pb.Search{Unread: []string{job}})
	u.hear(2, &pb.Search{Ended: true})
	require.True(t, u.fronts()[0].Gap)
	require.Equal(t, []shard.JournalHead{{Subject: job, Position: 32}}, u.left())
	u.hear(2, &pb.Search{Read: []string{job}})
	require.False(t, u.fronts()[0].Gap)
	require.Empty(t, u.left())
}

func TestNoJournalIsSearchedWithoutNeed(t *testing.T) {
	require.Empty(t, newUpgraded(t, 4, 0).left())

	u := newUpgraded(t, 3, 0)
	u.hear(2, &pb.Search{Needless: true})
	require.Empty(t, u.left())
	require.False(t, u.fronts()[0].Gap)
	u.hear(3, nil)
	require.NotEmpty(t, u.left(), "the next restore may be of an older backup")
}

func TestASiteSaysWhetherAllItsRestoresWereOfBackupsFromAfterTheUpgrade(t *testing.T) {
	for formats, want := range map[[3]uint32]bool{{4, 4, 4}: true, {3, 4, 4}: false, {3, 3, 4}: false} {
		u := &upgraded{newRig(t), formats[0]}
		u.do(u.begin(job, runA))
		for i, format := range formats[1:] {
			u.apply(&pb.Batch{Format: format, Restore: &pb.Restoration{EpochFloor: math.MaxUint32 + 1 + uint64(i)}})
		}
		ask := &pb.OutboxItems{From: idleDock, Destination: &pb.OutboxItems_To{To: job}, Gap: true}
		marks := u.apply(st.Batch(u.clock, u.wall, &pb.Command{Command: &pb.Command_Deliver{Deliver: ask}}))[0].Marks
		require.Equal(t, want, marks.AfterUpgrade, formats)
	}
}

func TestASearchTellsEachErasMessagesByTheirEpochs(t *testing.T) {
	f := shard.Finder{Subject: job, Site: "north"}
	for i, epoch := range []uint64{1, 2, 5001, 5002, 9001} {
		f.See(&tesselv1.Entry{Position: uint64(i + 1), Epoch: epoch, Messages: []*tesselv1.Message{{To: "south/dock/d"}, {To: idleDock}}})
	}
	require.Len(t, f.Found, 1)
	var got [][4]uint64
	for _, s := range f.Found[0].Stretches {
		got = append(got, [4]uint64{s.Last.Era, s.FirstPosition, s.Last.Position, uint64(s.Last.Index)})
	}
	require.Equal(t, [][4]uint64{{0, 1, 2, 1}, {5000, 3, 4, 1}, {9000, 5, 5, 1}}, got)
}

func TestMessagesThatWaitedAtAnUpgradeFromTheFirstReleaseMayHaveSetOut(t *testing.T) {
	u := &upgraded{newRig(t), shard.FirstFormat}
	u.do(u.begin(job, runA))
	u.do(u.send(idleDock, 1, 1))
	u.format = 4
	u.do(u.send(idleDock, 1, 1))
	outboxItems := u.fronts()[0].OutboxItems
	require.EqualValues(t, shard.FirstEra, outboxItems[0].FirstSentIn)
	require.Zero(t, outboxItems[1].FirstSentIn)
}

package shard_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func lookUp(tables *memory, key string) error {
	nothing := &pb.Bookmark{Row: []byte("z")}
	_, err := shard.Digest(tables, &pb.Slice{From: nothing, To: nothing, Keys: [][]byte{[]byte(key)}})
	return err
}

func TestAChangedBitShowsInAnyRow(t *testing.T) {
	r := newRig(t)
	st.NewWorld(t, r, 1).Run(200)
	tables, tried := (&deferrer{TB: t, tables: r.tables}).copy().tables, 0
	for key, sound := range tables.rows {
		if key[0] == 'z' || key[0] == 'r' { // A snapshot has its own checksum, and no digest reads an id that has lapsed.
			continue
		}
		for bit := range 8 * len(sound) {
			tables.rows[key] = bytes.Clone(sound)
			tables.rows[key][bit/8] ^= 1 << (bit % 8)
			require.ErrorIs(t, lookUp(tables, key), shard.ErrDamaged, "bit %d of %q", bit, key)
			tried++
		}
		tables.rows[key] = sound
		require.NoError(t, lookUp(tables, key))
	}
	require.Greater(t, tried, 1000)
}

func TestARowThatChangedInAMachinesCacheGivesNoWrongAnswer(t *testing.T) {
	id := &tesselv1.RequestID{Name: "lane", Sequence: 2}
	outcome := &pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: id.Name, Sequence: 1}}}
	for _, cache := range []string{"heads", "lanes", "timers", "commitments", "recent"} {
		for _, written := range []bool{false, true} {
			r, d := newRig(t), newDeferrer(t, 1<<20)
			r.ok(r.begin(job, runA, plain("c")))
			r.ok(r.step(job, &entry{Request: &tesselv1.Handled{Id: id}, Timers: []*tesselv1.Timer{{Name: "timer", Due: &timestamppb.Timestamp{Seconds: 1 << 32}}}}))
			if d.follow(r); written && cache != "recent" {
				d.checkpoint(d)
			}
			position, hash, _ := d.tables.Head(job)
			q := &pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, After: position, AfterHash: hash[:]}}}
			switch cache {
			case "lanes":
				q = outcome
			case "recent":
				r.ok(st.Wish(job, "c"))
				d.follow(r)
			}
			require.NotNil(t, d.machine.QuickQuery(d.tables.Get, q), cache)
			d.machine.SpoilCache(cache)
			require.Nil(t, d.machine.QuickQuery(d.tables.Get, q), cache)
		}
	}
}

// The leader's answer then stands only on a second replica's, whose rows show the comparison what is missing.
func TestARowThatVanishedGivesNoWrongAnswer(t *testing.T) {
	leader, second := handled(t, "right"), handled(t, "right")
	for _, key := range slices.Clone(leader.tables.between([]byte("r"), []byte("s"))) {
		leader.tables.Delete([]byte(key))
	}
	q := &pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: "right"}}}
	rows, err := shard.RowsFound(second.tables, q)
	require.NoError(t, err)
	nothing := &pb.Bookmark{Row: []byte("z")}
	ask := func(r *rig) (misses int, unaided, withRows uint64) {
		answer, err := shard.Query(r.tables, q)
		require.NoError(t, err)
		without, err := shard.Digest(r.tables, &pb.Slice{From: nothing, To: nothing})
		require.NoError(t, err)
		with, err := shard.Digest(r.tables, &pb.Slice{From: nothing, To: nothing, Keys: rows})
		require.NoError(t, err)
		return shard.Misses(q, answer), without.Sum, with.Sum
	}
	leaderMisses, leaderUnaided, leaderWithRows := ask(leader)
	secondMisses, secondUnaided, secondWithRows := ask(second)
	require.Equal(t, []int{1, 0}, []int{leaderMisses, secondMisses})
	require.Equal(t, secondUnaided, leaderUnaided)
	require.NotEqual(t, secondWithRows, leaderWithRows)
}

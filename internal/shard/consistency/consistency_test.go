package consistency_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard/consistency"
)

// court records what a jury says of shard 0.
type court struct {
	*consistency.Jury
	voters, silent               []string
	outvoted, vouched, confirmed bool
	majorityAt, savedVerdict     uint64
	verdicts                     []uint64
	stopped                      bool
	dispute                      *pb.Dispute
	found                        map[uint32]string
}

func newCourt() *court {
	c := &court{voters: []string{"a", "b"}}
	c.Jury = consistency.New(consistency.Config{
		Voters:      func(uint32) ([]string, bool) { return c.voters, !c.stopped },
		Silent:      func(server string) bool { return slices.Contains(c.silent, server) },
		Outvoted:    func(uint32) { c.outvoted = true },
		Disputed:    func(_ uint32, dispute *pb.Dispute) { c.dispute = dispute },
		Majority:    func(_ uint32, index uint64) { c.majorityAt = index },
		Decided:     func(_ uint32, index uint64) { c.verdicts = append(c.verdicts, index) },
		Verdict:     func(uint32) uint64 { return c.savedVerdict },
		Agreed:      func(uint32, uint64) {},
		Weighed:     func(_ uint32, vouched bool) { c.vouched = vouched },
		Unconfirmed: func(uint32) {},
		Confirmed:   func(uint32) { c.confirmed = true },
		Found:       func(found map[uint32]string) { c.found = found },
	})
	return c
}

// hear gives it the digests of one slice. Those of a and b may be nil.
func (c *court) hear(index uint64, slice *pb.Slice, own, a, b *pb.Digest) {
	at := func(d *pb.Digest) *pb.Digest {
		d = d.CloneVT()
		d.Index = index
		return d
	}
	if a != nil {
		c.Theirs("a", at(a))
	}
	c.Own(at(own), slice, 0)
	if b != nil {
		c.Theirs("b", at(b))
	}
}

func sum(n uint64) *pb.Digest { return &pb.Digest{Sum: n} }

var (
	runningSum, rows = new(pb.Slice), &pb.Slice{From: &pb.Bookmark{Row: []byte("r")}}
	copied, broken   = &pb.Digest{Sum: 1, Copied: true}, &pb.Digest{Sum: 9, Broken: "entry 3"}
)

func TestVerdicts(t *testing.T) {
	for name, want := range map[string]struct {
		own, a, b         *pb.Digest
		silent, rivals    []string
		outvoted, vouched bool
		finding           string
	}{
		"all agree":                    {own: sum(1), a: sum(1), b: sum(1), vouched: true},
		"two agree":                    {own: sum(1), a: sum(1), vouched: true},
		"in the majority":              {own: sum(1), a: sum(1), b: sum(2), vouched: true},
		"in a majority that came late": {own: sum(1), a: sum(2), b: sum(1), vouched: true},
		"alone":                        {own: sum(2), a: sum(1), b: sum(1), outvoted: true},
		"alone with a broken chain":    {own: broken, a: sum(1), b: sum(1), outvoted: true, finding: "entry 3"},
		"alone against broken chains":  {own: sum(1), a: broken, b: broken},
		"every chain broken":           {own: broken, a: broken, b: broken, vouched: true, finding: "entry 3"},
		"alone against a copy":         {own: sum(2), a: sum(1), b: copied, rivals: []string{"a", "b"}, finding: "on a and b"},
		"with a copy against one":      {own: sum(1), a: copied, b: sum(2), rivals: []string{"b"}, finding: "on b:"},
		"a copy with one against one":  {own: copied, a: sum(1), b: sum(2), rivals: []string{"b"}, finding: "on b:"},
		"with a copy, before the last": {own: sum(1), a: copied},
		"with a copy, the last dead":   {own: sum(1), a: copied, silent: []string{"b"}, vouched: true},
		"a copy with both":             {own: copied, a: copied, b: sum(1), vouched: true},
		"a copy that is alone":         {own: copied, a: sum(2), b: sum(2), outvoted: true},
		"broken against a copy":        {own: broken, a: copied, b: sum(1), outvoted: true, finding: "entry 3"},
		"all differ":                   {own: sum(1), a: sum(2), b: sum(3), rivals: []string{"a", "b"}, finding: "on a and b"},
		"one against one":              {own: sum(1), a: sum(2), silent: []string{"b"}, rivals: []string{"a"}, finding: "on a:"},
		"against one that is outvoted": {own: sum(1), a: &pb.Digest{Sum: 2, Outvoted: true}},
		"others of a newer format":     {own: sum(1), a: &pb.Digest{Format: 2}, b: &pb.Digest{Format: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt()
			c.silent = want.silent
			c.hear(1, rows, want.own, want.a, want.b)
			require.Equal(t, want.outvoted, c.outvoted)
			require.Equal(t, want.vouched, c.vouched)
			require.Equal(t, want.rivals, c.dispute.GetRivals())
			require.Equal(t, want.finding == "", len(c.found) == 0)
			require.Contains(t, c.found[0], want.finding)
			c.Own(&pb.Digest{Index: 3}, runningSum, 2)
			require.Equal(t, want.rivals == nil, len(c.found) == 0, "after a whole lap, only a dispute is left")
		})
	}
}

func TestOnlyItsOwnSliceOrTheLossOfItsRivalsEndsADispute(t *testing.T) {
	for name, want := range map[string]struct {
		slice  *pb.Slice
		a, b   *pb.Digest
		voters []string
		ends   bool
	}{
		"another slice":           {slice: runningSum, a: sum(1), b: sum(1)},
		"the rival is away":       {slice: rows, a: copied},
		"the rival agrees":        {slice: rows, b: copied, ends: true},
		"the rival was outvoted":  {slice: rows, b: &pb.Digest{Sum: 2, Outvoted: true}, ends: true},
		"a majority":              {slice: rows, a: sum(1), ends: true},
		"the rival was abandoned": {slice: runningSum, voters: []string{"a"}, ends: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt()
			c.hear(1, rows, sum(1), copied, sum(2))
			if want.voters != nil {
				c.voters = want.voters
			}
			c.hear(2, want.slice, sum(1), want.a, want.b)
			require.Equal(t, want.ends, c.dispute == nil)
			require.Equal(t, want.ends, len(c.found) == 0)
		})
	}
}

func TestACopyJoinsTheDisputeOfItsSource(t *testing.T) {
	c, source := newCourt(), &pb.Digest{Sum: 1, Dispute: &pb.Dispute{Slice: rows, Rivals: []string{"b"}}}
	c.silent = []string{"b"}
	for i, slice := range []*pb.Slice{runningSum, rows} {
		c.hear(uint64(1+i), slice, copied, source, nil)
		require.False(t, c.vouched)
		require.Contains(t, c.dispute.GetRivals(), "b")
	}
}

func TestADisputeThatVersion4StoredIsTriedAgain(t *testing.T) {
	c := newCourt()
	c.Resume(0, new(pb.Dispute))
	require.Contains(t, c.found[0], "in dispute")
	c.hear(1, runningSum, sum(1), copied, nil)
	require.Equal(t, []string{"b"}, c.dispute.GetRivals())
	c.hear(2, runningSum, sum(1), copied, sum(1))
	require.Nil(t, c.dispute)
}

func TestAReplicaThatNoLongerVotesCanVouch(t *testing.T) {
	c := newCourt()
	c.voters = nil
	c.hear(1, runningSum, sum(1), sum(2), nil)
	require.False(t, c.vouched)
	c.Theirs("b", &pb.Digest{Index: 1, Sum: 1})
	require.True(t, c.vouched)
}

func TestACopyIsConfirmedByAWholeLapAtWhichAllThreeAgree(t *testing.T) {
	type slice struct {
		lap                    uint64
		differs, absent, taken bool
	}
	for name, c := range map[string]struct {
		slices    []slice
		confirmed bool
	}{
		"a whole lap":          {[]slice{{lap: 4}, {lap: 5}, {lap: 6}}, true},
		"parts of two":         {[]slice{{lap: 4}, {lap: 5}, {lap: 5}}, false},
		"before any bookmark":  {[]slice{{lap: 0}, {lap: 5}, {lap: 6}}, false},
		"one differed":         {[]slice{{lap: 4}, {lap: 5, differs: true}, {lap: 5}, {lap: 6}}, false},
		"one was away":         {[]slice{{lap: 4}, {lap: 5, absent: true}, {lap: 5}, {lap: 6}}, false},
		"copied again":         {[]slice{{lap: 4}, {lap: 5, taken: true}, {lap: 6}, {lap: 7}}, false},
		"the laps began again": {[]slice{{lap: 9}, {lap: 1}, {lap: 2}, {lap: 3}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			j := newCourt()
			for i, s := range c.slices {
				index := uint64(i + 1)
				if s.taken {
					j.Copying(0, index)
				}
				j.Own(&pb.Digest{Index: index, Copied: true}, rows, s.lap)
				j.Theirs("a", &pb.Digest{Index: index})
				if s.differs {
					j.Theirs("b", &pb.Digest{Index: index, Sum: 1})
				} else if !s.absent {
					j.Theirs("b", &pb.Digest{Index: index})
				}
			}
			require.Equal(t, c.confirmed, j.confirmed)
		})
	}
}

func TestADisputeOutlastsAReplicaThatStartsOrStops(t *testing.T) {
	c := newCourt()
	c.hear(1, runningSum, sum(2), sum(1), copied)
	c.voters, c.stopped = nil, true
	c.hear(2, runningSum, sum(2), nil, nil)
	require.NotNil(t, c.dispute)
	require.False(t, c.Copying(0, 9))
}

func TestAReplayOfAnEarlierComparisonEndsNoDispute(t *testing.T) {
	before, c := newCourt(), newCourt()
	before.hear(7, runningSum, sum(2), sum(1), copied)
	c.Resume(0, before.dispute)
	c.hear(3, runningSum, sum(1), sum(1), sum(1))
	require.False(t, c.Copying(0, 9))
}

func TestADisputedReplicaTakesACopyOnlyOnceTwoOtherVoicesHaveGoneOn(t *testing.T) {
	for name, want := range map[string]struct {
		index uint64
		b     *pb.Digest
		taken bool
	}{
		"they agree":          {8, sum(1), true},
		"they agreed earlier": {6, sum(1), false},
		"they differ":         {8, sum(2), false},
		"one is a copy":       {8, copied, false},
		"one is outvoted":     {8, &pb.Digest{Sum: 1, Outvoted: true}, false},
		"one is in dispute":   {8, &pb.Digest{Sum: 1, Dispute: &pb.Dispute{Slice: rows}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, b := newCourt(), want.b.CloneVT()
			c.Resume(0, &pb.Dispute{Slice: rows, Rivals: []string{"a"}, Index: 7})
			b.Index = want.index
			c.Theirs("a", &pb.Digest{Sum: 1, Index: want.index})
			require.False(t, c.Copying(0, 9), "one voice")
			c.Theirs("b", b)
			require.Equal(t, want.taken, c.Copying(0, 9))
			require.Equal(t, want.taken, len(c.found) == 0)
		})
	}
}

func TestADisputedReplicaTakesACopyThoughOneOfThoseThatDecidedWasCopiedSince(t *testing.T) {
	for name, want := range map[string]struct {
		index uint64
		third *pb.Digest
		taken bool
	}{
		"they had agreed":      {8, sum(1), true},
		"before the dispute":   {6, sum(1), false},
		"it was always a copy": {8, copied, false},
		"it was in dispute":    {8, &pb.Digest{Sum: 1, Dispute: &pb.Dispute{Slice: rows}}, false},
	} {
		voice, c := newCourt(), newCourt()
		voice.hear(want.index, runningSum, sum(1), want.third, nil)
		c.Resume(0, &pb.Dispute{Slice: rows, Rivals: []string{"a"}, Index: 7})
		c.Theirs("a", &pb.Digest{Sum: 1, Index: 20, MajorityAt: voice.majorityAt})
		c.Theirs("b", &pb.Digest{Sum: 1, Index: 20, Copied: true, MajorityAt: 19})
		require.Equal(t, want.taken, c.Copying(0, 21), name)
	}
}

func TestADisputedReplicaTakesACopyOnTheSitesVerdictThoughTheVoiceThatIsLeftHasForgottenIt(t *testing.T) {
	for savedVerdict, taken := range map[uint64]bool{0: false, 7: false, 8: true} {
		c := newCourt()
		c.savedVerdict = savedVerdict
		c.Resume(0, &pb.Dispute{Slice: rows, Rivals: []string{"a"}, Index: 7})
		c.Theirs("a", &pb.Digest{Sum: 1, Index: 20})
		c.Theirs("b", &pb.Digest{Sum: 1, Index: 20, Copied: true})
		require.Equal(t, taken, c.Copying(0, 21), savedVerdict)
	}
}

func TestTwoVoicesAnnounceAVerdictOnlyWhenTheThirdMayHaveMissedIt(t *testing.T) {
	c := newCourt()
	c.hear(1, runningSum, sum(1), sum(1), sum(1))
	c.hear(2, runningSum, sum(1), sum(1), nil)
	require.Empty(t, c.verdicts, "the third is heard")
	c.silent = []string{"b"}
	c.hear(3, runningSum, sum(1), copied, nil)
	require.Empty(t, c.verdicts, "a copy is no voice")
	for index := range uint64(4) {
		c.hear(4+index, runningSum, sum(1), sum(1), nil)
	}
	require.Equal(t, []uint64{4, 5}, c.verdicts)

	c.silent, c.verdicts = nil, nil
	c.hear(8, rows, sum(1), nil, sum(2))
	require.NotNil(t, c.dispute)
	c.hear(9, rows, sum(1), sum(1), nil)
	require.Equal(t, []uint64{9}, c.verdicts)
}

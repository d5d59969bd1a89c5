package consistency_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard/consistency"
)

func TestVerdicts(t *testing.T) {
	sum := func(n uint64) *pb.Digest { return &pb.Digest{Index: 1, Sum: n} }
	broken := &pb.Digest{Index: 1, Sum: 9, Broken: "entry 3"}
	copied := &pb.Digest{Index: 1, Sum: 1, Copied: true}
	for name, c := range map[string]struct {
		own, a, b *pb.Digest
		outvoted  bool
		disputed  bool
		finding   string
	}{
		"all agree":                   {own: sum(1), a: sum(1), b: sum(1)},
		"in the majority":             {own: sum(1), a: sum(1), b: sum(2)},
		"alone":                       {own: sum(2), a: sum(1), b: sum(1), outvoted: true},
		"alone with a broken chain":   {own: broken, a: sum(1), b: sum(1), outvoted: true},
		"alone against broken chains": {own: sum(1), a: broken, b: broken, finding: "no majority"},
		"every chain broken":          {own: broken, a: broken, b: broken, finding: "entry 3"},
		"alone against a copy":        {own: sum(2), a: sum(1), b: copied, disputed: true},
		"a copy that is alone":        {own: copied, a: sum(2), b: sum(2), outvoted: true},
		"broken against a copy":       {own: broken, a: copied, b: sum(1), outvoted: true},
		"all differ":                  {own: sum(1), a: sum(2), b: sum(3), finding: "on a and b"},
		"one against one":             {own: sum(1), a: sum(2), b: &pb.Digest{Index: 7, Sum: 2}, finding: "on a at"},
		"others of a newer format":    {own: sum(1), a: &pb.Digest{Format: 2, Index: 1}, b: &pb.Digest{Format: 2, Index: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			outvoted, disputed, found := false, false, map[uint32]string{}
			j := consistency.New(consistency.Config{
				Others:   func(uint32) []string { return []string{"a", "b"} },
				Outvoted: func(uint32) { outvoted = true },
				Disputed: func(uint32) { disputed = true },
				Weighed:  func(uint32, bool) {},
				Found:    func(now map[uint32]string) { found = now },
			})
			j.Theirs("a", c.a)
			j.Own(c.own, 0)
			j.Theirs("b", c.b)
			j.Own(&pb.Digest{Index: 2}, 1)
			require.Equal(t, c.outvoted, outvoted)
			require.Equal(t, c.disputed, disputed)
			require.Equal(t, c.finding == "", len(found) == 0)
			require.Contains(t, found[0], c.finding)
			j.Own(&pb.Digest{Index: 3}, 2)
			require.Empty(t, found, "a whole lap has passed without it")
		})
	}
}

func TestAReplicaThatTheMapDoesNotNameCanVouchAndBeVouchedFor(t *testing.T) {
	vouched := false
	j := consistency.New(consistency.Config{
		Others:  func(uint32) []string { return nil },
		Weighed: func(_ uint32, agreed bool) { vouched = agreed },
	})
	j.Own(&pb.Digest{Index: 1, Sum: 1}, 0)
	j.Theirs("a", &pb.Digest{Index: 1, Sum: 2})
	require.False(t, vouched)
	j.Theirs("b", &pb.Digest{Index: 1, Sum: 1})
	require.True(t, vouched)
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
			confirmed := false
			j := consistency.New(consistency.Config{
				Others:    func(uint32) []string { return []string{"a", "b"} },
				Weighed:   func(uint32, bool) {},
				Confirmed: func(uint32) { confirmed = true },
			})
			for i, s := range c.slices {
				index := uint64(i + 1)
				if s.taken {
					j.Copying(0, index)
				}
				j.Own(&pb.Digest{Index: index, Copied: true}, s.lap)
				j.Theirs("a", &pb.Digest{Index: index})
				if s.differs {
					j.Theirs("b", &pb.Digest{Index: index, Sum: 1})
				} else if !s.absent {
					j.Theirs("b", &pb.Digest{Index: index})
				}
			}
			require.Equal(t, c.confirmed, confirmed)
		})
	}
}

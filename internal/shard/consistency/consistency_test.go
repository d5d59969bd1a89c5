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
	for name, c := range map[string]struct {
		own, a, b *pb.Digest
		outvoted  bool
		finding   string
	}{
		"all agree":                   {own: sum(1), a: sum(1), b: sum(1)},
		"in the majority":             {own: sum(1), a: sum(1), b: sum(2)},
		"alone":                       {own: sum(2), a: sum(1), b: sum(1), outvoted: true},
		"alone with a broken chain":   {own: broken, a: sum(1), b: sum(1), outvoted: true},
		"alone against broken chains": {own: sum(1), a: broken, b: broken, finding: "no majority"},
		"every chain broken":          {own: broken, a: broken, b: broken, finding: "entry 3"},
		"all differ":                  {own: sum(1), a: sum(2), b: sum(3), finding: "on a and b"},
		"one against one":             {own: sum(1), a: sum(2), b: &pb.Digest{Index: 7, Sum: 2}, finding: "on a at"},
		"others of a newer format":    {own: sum(1), a: &pb.Digest{Format: 2, Index: 1}, b: &pb.Digest{Format: 2, Index: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			outvoted, found := false, map[uint32]string{}
			j := consistency.New(consistency.Config{
				Others:   func(uint32) []string { return []string{"a", "b"} },
				Outvoted: func(uint32) { outvoted = true },
				Weighed:  func(uint32, bool) {},
				Found:    func(now map[uint32]string) { found = now },
			})
			j.Theirs("a", c.a)
			j.Own(c.own, 0)
			j.Theirs("b", c.b)
			j.Own(&pb.Digest{Index: 2}, 1)
			require.Equal(t, c.outvoted, outvoted)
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

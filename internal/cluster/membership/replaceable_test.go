package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAHostIsReplaceableOnlyByOneThatTakesAndReadsAllItsSubjects(t *testing.T) {
	reading := func(version uint32) *pb.Presence {
		code := &tesselv1.KindCode{Name: "job", Reads: []*tesselv1.Form{{Name: "moved", Version: version}}}
		return &pb.Presence{Kinds: []string{"job"}, Code: &tesselv1.Code{Kinds: []*tesselv1.KindCode{code}}}
	}
	beside := func(other *pb.Presence) bool {
		return (&View{Heard: map[string]Member{"s1": {Presence: reading(2)}, "s2": {Presence: other}}}).Replaceable("s1")
	}
	draining := reading(2)
	draining.Draining = true
	require.True(t, beside(reading(2)))
	require.True(t, beside(reading(3)))
	require.False(t, beside(reading(1)))
	require.False(t, beside(draining))
	require.False(t, beside(new(pb.Presence)))
}

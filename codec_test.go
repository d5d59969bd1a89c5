package tessel_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// frame copies nothing.
type frame []byte

func (f frame) MarshalBinary() ([]byte, error)     { return f, nil }
func (f *frame) UnmarshalBinary(data []byte) error { *f = data; return nil }

func TestABinaryFormSharesNoMemoryWithTheState(t *testing.T) {
	k := tessel.Define[[]byte]("k")
	set := tessel.Event(k, "set", func(s *[]byte, f frame) { *s = f })
	tessel.Event(k, "blot", func(s *[]byte, i int) { (*s)[i] = '-' })
	tessel.Command(k, "again", func(d *tessel.Decision, s []byte, _ int) error {
		set.Record(d, s)
		return nil
	})
	state, first := k.Hosted().Kind.New(), &tesselv1.Event{Type: "set", Version: 1, Data: []byte("ABCD")}
	require.NoError(t, state.Apply(1, first))
	var out kind.Output
	require.Nil(t, state.Decide(&kind.Input{Subject: "a/k/x", Command: "again"}, &out))
	require.NoError(t, state.Apply(2, &tesselv1.Event{Type: "blot", Version: 1, Data: []byte("2")}))
	require.Equal(t, "ABCD ABCD", string(first.Data)+" "+string(out.Events[0].Data))
}

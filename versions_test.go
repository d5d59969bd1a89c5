package tessel_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

type (
	pounds struct{ Pounds int }
	grams  struct{ Grams int }
)

func toPounds(g grams) pounds { return pounds{g.Grams / 454} }

func TestAReleaseReadsAVersionBeforeItWritesIt(t *testing.T) {
	k := tessel.Define[pounds]("scale")
	weighed := tessel.Event(k, "weighed", func(s *pounds, e pounds) { *s = e }, tessel.ReadAhead(2, toPounds), tessel.Alias("put"))
	tessel.Command(k, "weigh", func(d *tessel.Decision, _ pounds, c pounds) error {
		weighed.Record(d, c)
		return nil
	})
	state, out := k.Hosted().Kind.New(), new(kind.Output)
	require.NoError(t, state.Apply(1, &tesselv1.Event{Type: "weighed", Version: 2, Data: []byte(`{"Grams":908}`)}))
	_, snapshot, err := state.Snapshot()
	require.NoError(t, err)
	require.JSONEq(t, `{"Pounds":2}`, string(snapshot))
	require.Nil(t, state.Decide(&kind.Input{Command: "weigh"}, out))
	require.EqualValues(t, 1, out.Events[0].Version)

	code := k.Hosted().Code
	require.Empty(t, kind.CannotRead(code, kind.Forms{{Name: "put", Version: 1}, {Name: "weighed", Version: 2}}))
	require.Equal(t, `its code reads event "weighed" up to version 2, and not version 3`, kind.CannotRead(code, kind.Forms{{Name: "weighed", Version: 3}}))
	require.Equal(t, `its code has no action "weighed"`, kind.CannotRead(code, kind.Forms{{Name: "weighed", Version: 1, Action: true}}))
}

func TestOnlyALenientCommandTakesAnUnknownField(t *testing.T) {
	k := tessel.Define[pounds]("scale")
	var got []pounds
	handle := func(_ *tessel.Decision, _ pounds, c pounds) error {
		got = append(got, c)
		return nil
	}
	tessel.Command(k, "strict", handle)
	tessel.Command(k, "lenient", handle, tessel.IgnoreUnknownFields())
	decide := func(command, data string) *tesselv1.Refusal {
		return k.Hosted().Kind.New().Decide(&kind.Input{Command: command, Data: []byte(data)}, new(kind.Output))
	}
	require.NotNil(t, decide("strict", `{"Pounds":3,"Priority":1}`))
	require.Nil(t, decide("lenient", `{"Pounds":3,"Priority":1}`))
	require.Nil(t, decide("lenient", ""))
	require.NotNil(t, decide("lenient", `{} {}`))
	require.Equal(t, []pounds{{3}, {}}, got)
}

func TestAFieldThatIsAddedAsTheManualSaysIsNotYetWritten(t *testing.T) {
	type prepared struct {
		Pounds   int
		Priority int `json:",omitzero"`
	}
	page, err := os.ReadFile("docs/deploying.md")
	require.NoError(t, err)
	require.Regexp(t, `add a field to a command.*json:",omitzero"`, string(page))

	weigh := tessel.Command(tessel.Define[pounds]("scale"), "weigh", func(*tessel.Decision, pounds, prepared) error { return nil })
	request, err := weigh.Request("yard/scale/a", prepared{Pounds: 3})
	require.NoError(t, err)
	before := tessel.Define[pounds]("scale")
	tessel.Command(before, "weigh", func(*tessel.Decision, pounds, pounds) error { return nil })
	require.Nil(t, before.Hosted().Kind.New().Decide(&kind.Input{Command: request.Command, Data: request.Data}, new(kind.Output)))
}

func TestMistakesWithVersionsPanic(t *testing.T) {
	event := func(options ...tessel.Option) string {
		return panicText(func() { tessel.Event(tessel.Define[pounds]("k"), "e", func(*pounds, pounds) {}, options...) })
	}
	require.Contains(t, event(tessel.ReadAhead(1, toPounds)), "reads ahead to version 1, but is at version 1")
	require.Contains(t, event(tessel.ReadAhead(3, toPounds)), "but not version 2")
	require.Contains(t, event(tessel.Upgrade(2, toPounds)), "ReadAhead reads a later one")
	require.Contains(t, event(tessel.IgnoreUnknownFields()), "only a command")
	require.Contains(t, panicText(func() {
		k := tessel.Define[pounds]("k")
		for i := range 200 {
			tessel.Event(k, fmt.Sprint(strings.Repeat("e", 200), i), func(*pounds, pounds) {})
		}
	}), "take over 65536 bytes")
}

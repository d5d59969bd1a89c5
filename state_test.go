package tessel_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// packed has a binary form, so its field may be unexported.
type packed struct{ n byte }

func (p packed) MarshalBinary() ([]byte, error) { return []byte{p.n}, nil }

func (p *packed) UnmarshalBinary(data []byte) error {
	if len(data) != 1 {
		return errors.New("want one byte")
	}
	p.n = data[0]
	return nil
}

func promised(action string, version uint32, data string) *tessel.Commitment {
	return &tessel.Commitment{
		Subject: "a/k/x", Id: "c1", IdempotencyKey: "a/c/c1", Release: &tesselv1.Release{Epoch: 4},
		Promise: &tesselv1.Promise{Action: action, Version: version, Data: []byte(data)},
	}
}

func decide(k tessel.Hosted, in kind.Input) (kind.Output, *tessel.Refusal) {
	var out kind.Output
	in.Subject, in.NewID = "a/k/x/y", func() string { return "c1" }
	refused := k.Kind.New().Decide(&in, &out)
	return out, refused
}

func TestCommandsDecodeStrictly(t *testing.T) {
	k := tessel.Define[int]("k")
	tessel.CommandWithReply(k, "c", func(d *tessel.Decision, _ int, c base) (string, error) {
		return fmt.Sprint(d.Site(), " ", d.Name(), " ", c.N), nil
	}, tessel.Alias("old"))

	for data, reply := range map[string]string{`{"N": 2}` + "\n": `"a x/y 2"`, ``: `"a x/y 0"`} {
		out, refused := decide(k.Hosted(), kind.Input{Command: "old", Data: []byte(data)})
		require.Nil(t, refused)
		require.Equal(t, reply, string(out.Reply))
	}
	for _, data := range []string{`{"M": 2}`, `{"N": 2}}`, `{} {}`, `{"N": "2"}`, `{`} {
		_, refused := decide(k.Hosted(), kind.Input{Command: "c", Data: []byte(data)})
		require.Equal(t, "invalid", refused.GetCode(), data)
	}
	_, refused := decide(k.Hosted(), kind.Input{Command: "other"})
	require.Equal(t, "unknown_command", refused.GetCode())
	require.Contains(t, refused.Reason, `it has ["`)
}

func TestHandlersRefuseForGood(t *testing.T) {
	for _, c := range []struct {
		err  error
		code string
	}{
		{fmt.Errorf("wrapped: %w", tessel.Refuse("busy", "no")), "busy"},
		{errors.New("plain"), "handler_failed"},
		{tessel.Refuse("", "no code"), "handler_failed"},
		{tessel.Refuse("moving", "retryable"), "handler_failed"},
		{tessel.Refuse("unknown", "retryable"), "handler_failed"},
	} {
		k := tessel.Define[int]("k")
		tessel.Command(k, "c", func(*tessel.Decision, int, int) error { return c.err })
		_, refused := decide(k.Hosted(), kind.Input{Command: "c"})
		require.Equal(t, c.code, tessel.RefusalCode(refused))
		require.False(t, refused.Retryable())
	}
}

func TestMistakesInADecisionDropIt(t *testing.T) {
	k, other := tessel.Define[int]("k"), tessel.Define[int]("other")
	own := tessel.Event(k, "e", func(*int, float64) {})
	action := tessel.Action[int, int](k, "a", nil)
	foreignEvent := tessel.Event(other, "e", func(*int, int) {})
	foreignCommand := tessel.Command(other, "c", func(*tessel.Decision, int, int) error { return nil })
	mistakes := map[string]func(*tessel.Decision){
		`event "e" belongs to kind "other"`:   func(d *tessel.Decision) { foreignEvent.Record(d, 1) },
		`command "c" belongs to kind "other"`: func(d *tessel.Decision) { foreignCommand.Schedule(d, "t", time.Now(), 1) },
		`is not of kind "other"`:              func(d *tessel.Decision) { foreignCommand.Tell(d, "a/k/x", 1) },
		"unsupported value: NaN":              func(d *tessel.Decision) { own.Record(d, math.NaN()) },
		"a key must have":                     func(d *tessel.Decision) { action.Owe(d, 1, tessel.Key("")) },
		"a timer's name must have":            func(d *tessel.Decision) { d.CancelTimer("") },
	}
	tessel.Command(k, "c", func(d *tessel.Decision, _ int, name string) error {
		mistakes[name](d)
		own.Record(d, 1)
		return nil
	})
	for want := range mistakes {
		_, refused := decide(k.Unbound(), kind.Input{Command: "c", Data: []byte(strconv.Quote(want))})
		require.Equal(t, "handler_failed", refused.GetCode())
		require.Contains(t, refused.Reason, want)
	}
}

func TestBinaryTypesUseTheirOwnForm(t *testing.T) {
	k := tessel.Define[packed]("k")
	added := tessel.Event(k, "added", func(s *packed, e packed) { s.n += e.n })
	tessel.CommandWithReply(k, "add", func(d *tessel.Decision, _, c packed) (packed, error) {
		added.Record(d, c)
		return packed{c.n + 1}, nil
	})
	out, refused := decide(k.Hosted(), kind.Input{Command: "add", Data: []byte{7}})
	require.Nil(t, refused)
	require.Equal(t, []byte{8}, out.Reply)

	state, err := k.Hosted().Kind.Restore(1, []byte{2})
	require.NoError(t, err)
	require.NoError(t, state.Apply(1, out.Events[0]))
	_, data, err := state.Snapshot()
	require.NoError(t, err)
	require.Equal(t, []byte{9}, data)
}

func TestOldEventsAndSnapshotsAreUpgraded(t *testing.T) {
	wrap := func(n int) base { return base{n} }
	k := tessel.Define[base]("k", tessel.Version(3), tessel.Upgrade(2, wrap))
	tessel.Event(k, "added", func(s *base, e base) { s.N += e.N }, tessel.Version(2), tessel.Upgrade(1, wrap), tessel.Alias("plus"))
	untyped := k.Hosted().Kind

	state, err := untyped.Restore(2, []byte(`5`))
	require.NoError(t, err)
	require.NoError(t, state.Apply(1, &tesselv1.Event{Type: "plus", Version: 1, Data: []byte(`2`)}))
	require.ErrorContains(t, state.Apply(2, &tesselv1.Event{Type: "added", Version: 3}), "cannot read version 3")
	require.ErrorContains(t, state.Apply(2, &tesselv1.Event{Type: "minus", Version: 1}), `no event "minus"`)
	version, data, err := state.Snapshot()
	require.NoError(t, err)
	require.Equal(t, `3 {"N":7}`, fmt.Sprintf("%d %s", version, data))

	for data, version := range map[string]uint32{`5`: 1, `{"N":1}`: 4, `{"N":1,"Removed":2}`: 3, `{}`: 3, ``: 3} {
		_, err := untyped.Restore(version, []byte(data))
		require.Error(t, err, data)
	}
}

func TestADoThatFindsItsLeaseLapsedIsTriedAgain(t *testing.T) {
	k := tessel.Define[int]("k")
	a := tessel.Action[int, int](k, "a", nil)
	do := func(ctx context.Context, _ tessel.Call[int]) ([]byte, error) { return nil, tessel.CheckLease(ctx) }
	bound, err := k.Bind(a.With(tessel.Performer[int]{Do: do}))
	require.NoError(t, err)
	for want, lease := range map[kind.Ending]error{kind.Done: nil, kind.NotSent: errors.New("lapsed")} {
		ctx := kind.WithLease(t.Context(), func(context.Context) error { return lease })
		require.Equal(t, want, bound.Hosted().Performers["a"].Do(ctx, promised("a", 1, `3`)).Ending)
	}
}

func TestPerformerErrorsAreInDoubtUnlessClassified(t *testing.T) {
	cause := errors.New("cause")
	k := tessel.Define[int]("k")
	a := tessel.Action[int, int](k, "a", nil, tessel.Version(2), tessel.Upgrade(1, func(s string) int { return len(s) }))
	for _, c := range []struct {
		err       error
		do, check kind.Ending
	}{
		{nil, kind.Done, kind.Done},
		{cause, kind.Unknown, kind.Unknown},
		{fmt.Errorf("wrapped: %w", tessel.Failed(cause)), kind.Failed, kind.Failed},
		{tessel.NotSent(cause), kind.NotSent, kind.Unknown},
		{errors.Join(cause, tessel.NotSent(cause)), kind.Unknown, kind.Unknown},
	} {
		perform := func(_ context.Context, call tessel.Call[int]) ([]byte, error) {
			require.Equal(t, tessel.Call[int]{Owed: tessel.Owed[int]{ID: "c1", Payload: 3}, Subject: "a/k/x", IdempotencyKey: "a/c/c1", Epoch: 4}, call)
			return nil, c.err
		}
		bound, err := k.Bind(a.With(tessel.Performer[int]{Do: perform, Check: perform}))
		require.NoError(t, err)
		performer := bound.Hosted().Performers["a"]
		require.Equal(t, c.do, performer.Do(t.Context(), promised("a", 1, `"abc"`)).Ending)
		require.Equal(t, c.check, performer.Check(t.Context(), promised("a", 2, `3`)).Ending)

		require.Equal(t, kind.NotSent, performer.Do(t.Context(), promised("a", 3, `3`)).Ending)
		require.True(t, performer.Do(t.Context(), promised("a", 3, `3`)).Unreadable)
		require.Equal(t, kind.Unknown, performer.Check(t.Context(), promised("a", 3, `3`)).Ending)
	}
}

package tessel_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
)

func panicText(define func()) (text string) {
	defer func() {
		if cause := recover(); cause != nil {
			text = fmt.Sprint(cause)
		}
	}()
	define()
	return ""
}

func defining[S any]() string { return panicText(func() { tessel.Define[S]("k") }) }

type (
	hidden   struct{ n int } //nolint:unused // It is there to be refused.
	base     struct{ N int }
	tree     struct{ Children []*tree }
	halfJSON struct{}
)

func (halfJSON) MarshalJSON() ([]byte, error) { return []byte("1"), nil }

func TestStateThatJSONWouldLoseIsRefused(t *testing.T) {
	type shadowing struct {
		base
		N int
	}
	type promoting struct {
		time.Time
		N int
	}
	type skipping struct {
		N int `json:"-"`
	}
	for want, got := range map[string]string{
		"hidden.n is unexported":           defining[hidden](),
		".Deep.n is unexported":            defining[struct{ Deep map[string][]*hidden }](),
		".V holds an interface value":      defining[struct{ V []any }](),
		`skipping.N is tagged "-"`:         defining[skipping](),
		"have the same JSON name":          defining[shadowing](),
		"would drop the other fields":      defining[promoting](),
		"is an embedded pointer":           defining[struct{ *base }](),
		"holds a func()":                   defining[struct{ F func() }](),
		"has keys of type float64":         defining[map[float64]int](),
		"both MarshalJSON and Unmarshal":   defining[struct{ H halfJSON }](),
		"does not call the pointer method": defining[map[string]big.Int](),
		"not a pointer":                    defining[*base](),
	} {
		require.Contains(t, got, want)
	}
}

func TestStateThatSurvivesIsAccepted(t *testing.T) {
	require.Empty(t, defining[struct {
		base
		Tree   tree
		At     map[netip.Addr]time.Time
		Raw    json.RawMessage
		Number big.Int
	}]())
	require.Empty(t, defining[packed]())
	require.Empty(t, defining[int]())
}

func TestDefinitionMistakesPanic(t *testing.T) {
	apply := func(*int, int) {}
	handle := func(*tessel.Decision, int, int) error { return nil }
	same := func(n int) int { return n }
	event := func(options ...tessel.Option) func(*tessel.Kind[int]) {
		return func(k *tessel.Kind[int]) { tessel.Event(k, "e", apply, options...) }
	}
	for want, define := range map[string]func(*tessel.Kind[int]){
		`"a/b" must be 1 to 64`:        func(*tessel.Kind[int]) { tessel.Define[int]("a/b") },
		"a kind takes no Alias":        func(*tessel.Kind[int]) { tessel.Define[int]("a", tessel.Alias("b")) },
		"must have 1 to 255 bytes":     func(k *tessel.Kind[int]) { tessel.Event(k, "", apply) },
		`name "e" is used twice`:       func(k *tessel.Kind[int]) { event()(k); tessel.Event(k, "f", apply, tessel.Alias("e")) },
		"after the kind was first":     func(k *tessel.Kind[int]) { k.Hosted(); event()(k) },
		"no apply function":            func(k *tessel.Kind[int]) { tessel.Event[int, int](k, "e", nil) },
		"no handler":                   func(k *tessel.Kind[int]) { tessel.Command[int, int](k, "c", nil) },
		"hidden.n is unexported":       func(k *tessel.Kind[int]) { tessel.Action[int, hidden](k, "a", nil) },
		"a command takes no Version":   func(k *tessel.Kind[int]) { tessel.Command(k, "c", handle, tessel.Version(2)) },
		"versions count from 1":        event(tessel.Version(0)),
		"no upgrade from version 2":    event(tessel.Version(3), tessel.Upgrade(1, same)),
		"but is at version 1":          event(tessel.Upgrade(1, same)),
		"two upgrades":                 event(tessel.Version(2), tessel.Upgrade(1, same), tessel.Upgrade(1, same)),
		"returns string, not int":      event(tessel.Version(2), tessel.Upgrade(1, func(int) string { return "" })),
		`action "a" has no performer;`: func(k *tessel.Kind[int]) { tessel.Action[int, int](k, "a", nil); k.Hosted() },
	} {
		require.Contains(t, panicText(func() { define(tessel.Define[int]("k")) }), want)
	}
}

func TestBindChecksAndLeavesTheKindAlone(t *testing.T) {
	k, other := tessel.Define[int]("k"), tessel.Define[int]("other")
	a := tessel.Action[int, int](k, "a", nil, tessel.Alias("old"))
	answering := func(answer string) tessel.Performer[int] {
		return tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) { return []byte(answer), nil }}
	}
	first, err := k.Bind(a.With(answering("first")))
	require.NoError(t, err)
	second, err := k.Bind(a.With(answering("second")))
	require.NoError(t, err)
	for want, hostable := range map[string]tessel.Hostable{"first": first, "second": second} {
		require.Equal(t, want, string(hostable.Hosted().Performers["old"].Do(t.Context(), promised("old", 1, "5")).Data))
	}

	for want, bindings := range map[string][]tessel.Binding[int]{
		"has no performer":    nil,
		"has no Do":           {a.With(tessel.Performer[int]{})},
		"bound twice":         {a.With(answering("")), a.With(answering(""))},
		"none of its actions": {tessel.Action[int, int](other, "a", nil).With(answering(""))},
	} {
		_, err := k.Bind(bindings...)
		require.ErrorContains(t, err, want)
	}
}

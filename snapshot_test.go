package tessel_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// sameAfterRestore asks one question of a state that was built from its journal, and of one restored from that state's snapshot.
func sameAfterRestore[S any](t *testing.T, apply func(*S), ask func(S) any) {
	k := tessel.Define[S]("k")
	tessel.Event(k, "e", func(s *S, _ int) { apply(s) })
	tessel.CommandWithReply(k, "ask", func(_ *tessel.Decision, s S, _ int) (string, error) { return fmt.Sprint(ask(s)), nil })
	hosted := k.Hosted().Kind
	answer := func(state kind.State) string {
		var out kind.Output
		require.Nil(t, state.Decide(&kind.Input{Subject: "a/k/x", Command: "ask"}, &out))
		return string(out.Reply)
	}
	live := hosted.New()
	require.NoError(t, live.Apply(1, &tesselv1.Event{Type: "e", Version: 1, Data: []byte("0")}))
	version, data, err := live.Snapshot()
	require.NoError(t, err)
	restored, err := hosted.Restore(version, data)
	require.NoError(t, err)
	require.Equal(t, answer(live), answer(restored), "snapshot %q", data)
}

type (
	document struct {
		Count    int
		Manifest json.RawMessage
	}
	bookings struct{ Slots map[time.Time]string }
	shift    struct{ Start time.Time }
	Stamped  struct {
		time.Time
		Balance int
	}
	account struct{ Stamped }
	filter  struct{ Allowed *[]string }
	total   struct{ Sum *big.Float }
)

type money struct {
	Cents    int
	Currency string
}

func (m money) IsZero() bool { return m.Cents == 0 }

type wallet struct {
	Cash  money  `json:",omitzero"`
	Spare *money `json:",omitzero"`
}

// day keeps its time where only its own decoder reaches.
type day struct{ at time.Time }

func (d day) MarshalText() ([]byte, error)     { return d.at.MarshalText() }
func (d *day) UnmarshalText(text []byte) error { return d.at.UnmarshalText(text) }

func TestAnEventsTimesDoNotTakeTheHostsZone(t *testing.T) {
	type arrived struct {
		At    time.Time
		Day   *day
		Slots map[time.Time][]time.Time
	}
	var got []time.Time
	k := tessel.Define[int]("k")
	tessel.Event(k, "e", func(_ *int, e arrived) {
		got = append(got, e.At, e.Day.at)
		for slot, more := range e.Slots {
			got = append(got, slot, more[0])
		}
	})
	now := time.Now().Truncate(time.Second)
	data := fmt.Appendf(nil, `{"At":%q,"Day":%[1]q,"Slots":{%[1]q:[%[1]q]}}`, now.Format("2006-01-02T15:04:05-07:00"))
	require.NoError(t, k.Hosted().Kind.New().Apply(1, &tesselv1.Event{Type: "e", Version: 1, Data: data}))
	require.Len(t, got, 4)
	for _, at := range got {
		require.NotSame(t, time.Local, at.Location())
		require.Equal(t, now.Format(time.RFC3339), at.Format(time.RFC3339))
	}
}

func TestASnapshotChangesNoAnswer(t *testing.T) {
	t.Run("a field that its IsZero omits", func(t *testing.T) {
		sameAfterRestore(t, func(s *map[string]wallet) {
			*s = map[string]wallet{"a": {Cash: money{0, "EUR"}}, "b": {Spare: &money{0, "USD"}}}
		}, func(s map[string]wallet) any { return fmt.Sprint(s["a"].Cash, s["b"].Spare) })
	})
	t.Run("a slice's room, which decides whether a later pointer into it is left behind", func(t *testing.T) {
		sameAfterRestore(t, func(s *[][]int) { *s = [][]int{make([]int, 3), make([]int, 3, 50), make([]int, 0, 7)} },
			func(s [][]int) any { return []int{cap(s), cap(s[0]), cap(s[1]), cap(s[2])} })
	})
	t.Run("two copies of a time in a fixed zone", func(t *testing.T) {
		sameAfterRestore(t, func(s *[2]time.Time) {
			s[0] = time.Unix(0, 0).In(time.FixedZone("", 19800))
			s[1] = s[0]
		}, func(s [2]time.Time) any { return s[0].Location() == s[1].Location() })
	})
	t.Run("a nil json.RawMessage", func(t *testing.T) {
		sameAfterRestore(t, func(s *document) { s.Count++ }, func(s document) any { return len(s.Manifest) > 0 })
	})
	t.Run("a time as a map's key", func(t *testing.T) {
		slot := time.Unix(1_800_000_000, 0) // It fails where the zone is UTC, as on most servers.
		sameAfterRestore(t, func(s *bookings) { s.Slots = map[time.Time]string{slot: "K-4471"} }, func(s bookings) any { return s.Slots[slot] })
	})
	t.Run("a time in a named zone", func(t *testing.T) {
		zone, err := time.LoadLocation("Europe/Amsterdam")
		require.NoError(t, err)
		sameAfterRestore(t, func(s *shift) { s.Start = time.Date(2027, 3, 27, 6, 0, 0, 0, zone) }, func(s shift) any { return s.Start.AddDate(0, 0, 1).UTC() })
	})
	t.Run("a marshaler embedded two deep", func(t *testing.T) {
		require.Contains(t, defining[account](), "would drop the other fields; name the field")
		require.Contains(t, defining[struct{ Accounts []account }](), "would drop the other fields; name the field")
	})
	t.Run("a pointer to a nil slice", func(t *testing.T) {
		sameAfterRestore(t, func(s *filter) { s.Allowed = new([]string) }, func(s filter) any { return s.Allowed == nil })
	})
	t.Run("a state that is a time", func(t *testing.T) {
		sameAfterRestore(t, func(s *time.Time) { *s = time.Unix(0, 0).In(time.FixedZone("quay", 3600)) }, func(s time.Time) any { return s.Location() })
	})
	t.Run("an empty map tagged omitempty", func(t *testing.T) {
		type omitting struct {
			Items map[string]int `json:"items,omitempty"`
		}
		sameAfterRestore(t, func(s *omitting) { s.Items = map[string]int{} }, func(s omitting) any { return s.Items == nil })
	})
	t.Run("a string that was cut within a character", func(t *testing.T) {
		sameAfterRestore(t, func(s *string) { *s = "é"[:1] }, func(s string) any { return len(s) })
	})
	t.Run("two pointers to one value", func(t *testing.T) {
		sameAfterRestore(t, func(s *[2]*int) { s[0] = new(1); s[1] = s[0] }, func(s [2]*int) any { return s[0] == s[1] })
	})
	t.Run("a big.Float", func(t *testing.T) {
		sameAfterRestore(t, func(s *total) { s.Sum = new(big.Float).SetPrec(200).SetInt64(1) },
			func(s total) any { return new(big.Float).Quo(s.Sum, big.NewFloat(3)).Text('f', 30) })
	})
}

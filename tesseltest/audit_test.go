package tesseltest

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
)

// catcher turns a test's failure into a panic.
type catcher struct{ testing.TB }

type caught string

func (catcher) Fatalf(format string, args ...any) { panic(caught(fmt.Sprintf(format, args...))) }

// complaint sends two commands to a subject of the kind, and returns why the test failed.
func complaint(t *testing.T, k Kind, command *tessel.CommandType[int, tessel.None]) (why string) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(catcher{t}, []Kind{k})
		site.cluster.allowed = 500 // The real bound takes long to reach under the race detector.
		defer func() {
			if cause := recover(); cause != nil {
				why = string(cause.(caught))
			}
		}()
		Send(site, command, "test/k/x", 1)
		Send(site, command, "test/k/x", 2)
	})
	return why
}

type tally struct{ Counts map[int]int64 }

func TestImpureKindsFailTheTest(t *testing.T) {
	now := func() int64 { return time.Now().Unix() }
	pure := func(_ tally, n int64) int64 { return n }
	for _, c := range []struct {
		want          string
		apply, decide func(tally, int64) int64
	}{
		{"^$", pure, pure},
		{"its events give another state", func(tally, int64) int64 { return now() }, pure},
		{"a handler decides otherwise", pure, func(tally, int64) int64 { return now() }},
		{"its events give another state", pure, func(s tally, n int64) int64 { delete(s.Counts, 1); return n }},
	} {
		k := tessel.Define[tally]("k")
		event := tessel.Event(k, "e", func(s *tally, n int64) {
			if s.Counts == nil {
				s.Counts = map[int]int64{}
			}
			s.Counts[int(n)] = c.apply(*s, n)
		})
		command := tessel.Command(k, "c", func(d *tessel.Decision, s tally, n int) error {
			event.Record(d, c.decide(s, int64(n)))
			return nil
		})
		require.Regexp(t, c.want, complaint(t, k, command))
	}
}

// forgetful loses its field in a snapshot.
type forgetful struct{ n int }

func (forgetful) MarshalBinary() ([]byte, error) { return nil, nil }
func (*forgetful) UnmarshalBinary([]byte) error  { return nil }

func TestALossySnapshotFailsTheTest(t *testing.T) {
	k := tessel.Define[forgetful]("k")
	event := tessel.Event(k, "e", func(s *forgetful, n int) { s.n += n })
	command := tessel.Command(k, "c", func(d *tessel.Decision, _ forgetful, n int) error {
		event.Record(d, n)
		return nil
	})
	require.Contains(t, complaint(t, k, command), "its snapshot gives another state")
}

// flattened is stored by gob, which drops zones, sharing, and empty as against nil.
type flattened flatFields

type flatFields struct {
	Jobs    []int
	Current *int
	Due     time.Time
}

func (f flattened) MarshalBinary() ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(flatFields(f))
	return data.Bytes(), err
}

func (f *flattened) UnmarshalBinary(data []byte) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode((*flatFields)(f))
}

func TestASnapshotThatOnlyLooksEqualFailsTheTest(t *testing.T) {
	for want, apply := range map[string]func(*flattened){
		"^$":           func(s *flattened) { s.Jobs, s.Current = []int{1}, new(1) },
		"share memory": func(s *flattened) { s.Jobs = []int{1, 2}; s.Current = &s.Jobs[1] },
		"quay":         func(s *flattened) { s.Due = time.Unix(1, 0).In(time.FixedZone("quay", 3600)) },
		"is nil":       func(s *flattened) { s.Jobs = []int{} },
	} {
		k := tessel.Define[flattened]("k")
		event := tessel.Event(k, "e", func(s *flattened, _ int) { apply(s) })
		command := tessel.Command(k, "c", func(d *tessel.Decision, _ flattened, n int) error {
			event.Record(d, n)
			return nil
		})
		require.Regexp(t, want, complaint(t, k, command))
	}
}

func TestEndlessMessagesFailTheTest(t *testing.T) {
	k := tessel.Define[int]("k")
	var echo *tessel.CommandType[int, tessel.None]
	echo = tessel.Command(k, "echo", func(d *tessel.Decision, _, n int) error {
		echo.Tell(d, d.Subject(), n)
		return nil
	})
	require.Contains(t, complaint(t, k, echo), "for ever")
}

func TestAFailingOutcomeHandlerFailsTheTest(t *testing.T) {
	k := tessel.Define[int]("k")
	action := tessel.Action(k, "a", func(*tessel.Decision, int, tessel.Outcome[int]) { panic("boom") })
	command := tessel.Command(k, "c", func(d *tessel.Decision, _, n int) error {
		action.Owe(d, n, tessel.Key("taken by the first"))
		return nil
	})
	require.Regexp(t, "an action's handler failed.*boom", complaint(t, k, command))
}

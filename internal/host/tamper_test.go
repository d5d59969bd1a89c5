package host_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

// careless is a kind whose command scribble writes to its state, and may then refuse or panic.
func careless[S any](size int, accounts func(*S) *map[int]int) func(*host.Config) {
	k := tessel.Define[S]("k")
	for name, apply := range map[string]func(map[int]int){
		"open": func(owed map[int]int) {
			for i := range size {
				owed[i] = 0
			}
		},
		"lift": func(owed map[int]int) { owed[0]++ },
	} {
		event := tessel.Event(k, name, func(s *S, _ tessel.None) {
			if *accounts(s) == nil {
				*accounts(s) = map[int]int{}
			}
			apply(*accounts(s))
		})
		tessel.Command(k, name, func(d *tessel.Decision, _ S, _ tessel.None) error {
			event.Record(d, tessel.None{})
			return nil
		})
	}
	for name, then := range map[string]func() error{
		"scribble": func() error { return nil },
		"refuse":   func() error { return tessel.Refuse("no", "no") },
		"panic":    func() error { panic("as scripted") },
	} {
		tessel.Command(k, name, func(_ *tessel.Decision, s S, _ tessel.None) error {
			(*accounts(&s))[0] += 1000
			return then()
		})
	}
	tessel.CommandWithReply(k, "owed", func(_ *tessel.Decision, s S, _ tessel.None) (int, error) { return (*accounts(&s))[0], nil })
	return func(c *host.Config) { c.Kinds = []kind.Hosted{k.Hosted()} }
}

func bare(s *map[int]int) *map[int]int { return s }

// locked has a form of its own, and a field that no print may follow.
type locked struct {
	mu   *sync.Mutex
	owed map[int]int
}

func (l locked) MarshalBinary() ([]byte, error) { return fmt.Append(nil, l.owed[0]), nil }

func (l *locked) UnmarshalBinary(data []byte) error {
	var owed int
	_, err := fmt.Sscan(string(data), &owed)
	l.mu, l.owed = new(sync.Mutex), map[int]int{0: owed}
	return err
}

func TestWhatAHandlerWritesToASmallStateIsDroppedAtOnce(t *testing.T) {
	run(t, func(_ *testing.T, s *site) {
		a := s.start("a", careless(3, bare))
		a.charge(box, 100)
		for _, command := range []string{"scribble", "refuse", "panic"} {
			a.command(box, command)
			a.requireOwed(box, 100)
		}
	})
}

func TestWhatAHandlerWritesToItsStateReachesNoSnapshot(t *testing.T) {
	for name, code := range map[string]func(*host.Config){
		"small":       careless(3, bare),
		"large":       careless(500, bare),
		"unprintable": careless(1, func(l *locked) *map[int]int { return &l.owed }),
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a", code)
				a.charge(box, 200) // By then a large state has its twin.
				for range 3 {
					a.command(box, "scribble")
					a.lift(box, 300)
				}
				pass(10 * time.Second)
				require.NotZero(t, a.Stats().Snapshots)
				require.Regexp(t, `^(\{"0":)?1100\b`, string(a.readOwed(false).Data))
				a.requireOwed(box, 1100)
				a.Close()
				s.fence(a, true)
				s.start("b", code).requireOwed(box, 1100)
			})
		})
	}
}

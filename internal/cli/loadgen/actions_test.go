package loadgen

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/host/builtin"
)

// acting is a store that carries out each commitment, and whose 500th action can be bent.
type acting struct {
	memory
	counter builtin.Counter
	calls   int
	keys    map[string]bool
	bendAt  int
	bend    func(s *acting, a Append, answer *Answer)
}

func (s *acting) Append(a Append, done func(Answer)) {
	s.memory.Append(a, func(answer Answer) {
		if a.Call != nil && !answer.Conflict {
			answer.Result, s.keys[a.Key] = s.counter.Call(a.Call), true
			if s.calls++; s.calls == s.bendAt {
				s.bend(s, a, &answer)
			}
		}
		done(answer)
	})
}

func runActing(t *testing.T, s *acting) Figures {
	s.journals, s.keys = map[int][][]byte{}, map[string]bool{}
	shape := small
	shape.Action, shape.Keys = InProcess, true
	figures, err := (&Load{Shape: shape, Store: s}).Run(t.Context())
	require.NoError(t, err)
	return figures
}

func TestEachCommitmentHasAKeyOfItsOwnAndATimeToItsStart(t *testing.T) {
	s := new(acting)
	figures := runActing(t, s)
	require.NoError(t, figures.Err())
	require.Len(t, s.keys, s.calls)
	require.Positive(t, figures.StartP99)
	require.Contains(t, figures.String(), " action=process keys=true start_p50_ms=")
}

func TestAnActionThatDoesNotRunOnceIsCaught(t *testing.T) {
	twice := func(s *acting, a Append, _ *Answer) { s.counter.Call(a.Call) }
	for name, s := range map[string]*acting{
		"twice":           {bendAt: 500, bend: twice},
		"the last, twice": {bendAt: 1000, bend: twice},
		"no answer":       {bendAt: 500, bend: func(_ *acting, _ Append, answer *Answer) { answer.Result = nil }},
		"another's":       {bendAt: 500, bend: func(_ *acting, _ Append, answer *Answer) { answer.Result[len(answer.Result)-1]++ }},
		"in doubt":        {bendAt: 500, bend: func(_ *acting, _ Append, answer *Answer) { answer.InDoubt = true }},
	} {
		require.Error(t, runActing(t, s).Err(), name)
	}
}

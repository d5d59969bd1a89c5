package probation_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/host/probation"
	_ "github.com/tessel-freight/tessel/server" // A real child starts with these packages.
)

var (
	bays = tessel.Define[[]string]("bay")
	_    = tessel.Command(bays, "sound", func(*tessel.Decision, []string, int) error { return nil })
	_    = tessel.Command(bays, "deadly", func(*tessel.Decision, []string, int) error { os.Exit(2); return nil })
)

func TestMain(m *testing.M) {
	probation.Serve(bays.Hosted().Kind)
	m.Run()
}

func start(t testing.TB) *probation.Child {
	child, err := probation.Start()
	require.NoError(t, err)
	return child
}

func TestOnlyADeadlyInputEndsTheChild(t *testing.T) {
	child := start(t)
	defer child.Close()
	require.True(t, child.Survives(bays.Hosted().Kind.New(), "sound", []byte("0")))
	require.False(t, child.Survives(bays.Hosted().Kind.New(), "deadly", []byte("0")))
}

func BenchmarkColdChild(b *testing.B) {
	for b.Loop() {
		child := start(b)
		require.True(b, child.Survives(bays.Hosted().Kind.New(), "sound", []byte("0")))
		child.Close()
	}
}

func BenchmarkWarmChild(b *testing.B) {
	for _, slots := range []int{1, 1 << 14} {
		b.Run(fmt.Sprint(64*slots, " bytes"), func(b *testing.B) {
			k, child := bays.Hosted().Kind, start(b)
			defer child.Close()
			version, _, _ := k.New().Snapshot()
			state, err := k.Restore(version, []byte("["+strings.Repeat(`"`+strings.Repeat("x", 61)+`",`, slots)+`""]`))
			require.NoError(b, err)
			for b.Loop() {
				require.True(b, child.Survives(state, "sound", []byte("0")))
			}
		})
	}
}

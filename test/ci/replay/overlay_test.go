package replay

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// build compiles a package's tests with the overlay.
func build(t *testing.T, pkg string) (binary string) {
	longtest.Only(t)
	flags, err := Overlay(t.TempDir())
	if errors.Is(err, ErrUnfit) {
		t.Skip(err)
	}
	require.NoError(t, err)
	binary = filepath.Join(t.TempDir(), "test")
	out, err := exec.Command("go", slices.Concat([]string{"test", "-c", "-ldflags=-w", "-o", binary}, flags, []string{pkg})...).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return binary
}

type outcome struct {
	digest string
	passed bool
}

func play(t *testing.T, binary string, schedule int, args ...string) outcome {
	run := exec.CommandContext(t.Context(), binary, args...)
	run.Env = append(os.Environ(), fmt.Sprint(Variable, "=", schedule), "TMPDIR="+t.TempDir())
	out, err := run.CombinedOutput()
	digest := regexp.MustCompile(`replay: digest .*`).Find(out)
	require.NotEmpty(t, digest, "%v: %s", err, out)
	return outcome{string(digest), err == nil}
}

func TestAPlantedRaceFailsUnderSomeScheduleAndThenAlwaysUnderThatOne(t *testing.T) {
	binary := build(t, "./testdata/planted")
	passed := map[bool]int{}
	for schedule := range 30 {
		first := play(t, binary, schedule)
		passed[first.passed]++
		for range 10 {
			require.Equal(t, first, play(t, binary, schedule), "schedule %d", schedule)
		}
	}
	require.Positive(t, passed[true])
	require.Positive(t, passed[false])
}

func TestAnEditThatDoesNotFitNamesItsFile(t *testing.T) {
	src := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(src, "proc.go"), []byte("a b a"), 0o600))

	files, err := apply(src, []edit{{"proc.go", 2, "a", "c"}, {"proc.go", 1, "b", "d"}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"proc.go": "c d c"}, files)

	for _, unfit := range []edit{{"proc.go", 1, "a", "c"}, {"proc.go", 1, "z", "c"}, {"gone.go", 1, "a", "c"}} {
		_, err := apply(src, []edit{unfit})
		require.ErrorIs(t, err, ErrUnfit)
		require.ErrorContains(t, err, unfit.file)
	}
}

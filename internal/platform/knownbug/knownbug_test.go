package knownbug_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	const behaviour = "KNOWNBUG_TEST_FAILS_WITH"
	if failure, inside := os.LookupEnv(behaviour); inside {
		knownbug.Expect(t, "the symptom")
		require.Empty(t, failure)
		return
	}
	for failure, want := range map[string]string{"the symptom": "failed as expected", "another fault": "failed without saying", "": "the bug is gone"} {
		run := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+t.Name())
		run.Env = append(os.Environ(), behaviour+"="+failure, knownbug.Variable+"=")
		output, err := run.CombinedOutput()
		require.Contains(t, string(output), want)
		require.Equal(t, failure == "the symptom", err == nil)
	}
}

package checker_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// Each folder of testdata is what one subject went through in a real run, on a
// runtime with a bug planted in it. journal/promise-checker.md describes the bugs.
var plantedBugs = map[string]struct {
	promise checker.Promise
	summary string
}{
	"acknowledged-unflushed": {checker.SavedOnce, "an acknowledged step is not in the journal"},
	"no-restart-rule":        {checker.SavedOnce, "an acknowledged step is not in the journal"},
	"repeat-runs-again":      {checker.TrueResults, "a repeated request got another result than the first"},
	"no-fence":               {checker.OneWriter, "an epoch went on writing after it was taken over"},
	"commitment-lost":        {checker.Commitments, "a commitment vanished"},
	"in-doubt-sent-again":    {checker.AtMostOnce, "an action was sent twice under one key"},
	"action-before-release":  {checker.AtMostOnce, "an action ran before its release was saved"},
	"stale-read":             {checker.Readers, "a plain read missed what was saved before it began"},
	"queued-request-dropped": {checker.Answered, "a queued request neither ran nor was refused"},
}

func TestRecordsOfPlantedBugs(t *testing.T) {
	folders, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.Len(t, folders, len(plantedBugs))
	for name, want := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			result, err := checker.Check(record.Dir(filepath.Join("testdata", name)))
			require.NoError(t, err)
			require.Empty(t, result.Incomplete)
			summaries := map[checker.Promise]string{}
			for _, broken := range result.Broken() {
				summaries[broken.Promise] = broken.Shortest.Summary
			}
			require.Equal(t, want.summary, summaries[want.promise])
		})
	}
}

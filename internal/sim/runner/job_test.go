package runner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
)

func TestAStepTooLargeToSendIsWarnedOf(t *testing.T) {
	const text = `seed: 1
duration: 1s
fleet: {sites: 1, servers: 3, subjects: 1}
load:
  - {to: subjects, rate: 1, size: 1000KiB}
  - {to: subjects, rate: 1, size: 1MiB}
`
	job, err := runner.NewJob("large.yaml", []byte(text), record.Memory())
	require.NoError(t, err)
	require.Equal(t, []string{"a step of line 6 can have 1048599 bytes, and the cluster refuses any over 1048576"}, job.Warnings())
}

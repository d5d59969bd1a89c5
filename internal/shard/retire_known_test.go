package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestNoSubjectRetiresBeforeEachOutcomeHandlerHasDecided(t *testing.T) {
	knownbug.Expect(t, "its decision is never saved")
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("z"), plain("a")))
	r.ok(r.change(job, changeOf("z", cancelling(cannotRetire.Error())), changeOf("a", cancelling(cannotRetire.Error()))))
	r.awaitTries(time.Minute)
	r.ok(r.take(job, changeOf("a", retried(cannotRetire.Error()))))
	retired := r.do(r.lastStep(changeOf("z", retried("")))).GetVerdict() == pb.Verdict_ACCEPTED
	require.False(t, retired && r.commitment("a").HandlerFailures > 0, "its decision is never saved")
}

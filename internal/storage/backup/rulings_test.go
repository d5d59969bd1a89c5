package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestARulingFromBeforeARestoreDoesNotCancelWhatTheEarlierSiteDid(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		cancel := func(seen *tesselv1.Commitment) error {
			_, err := y.client.API().ResolveCommitment(t.Context(), &tesselv1.ResolveCommitmentRequest{
				Subject: seen.Subject, Id: seen.Id, State: tesselv1.CommitmentState_CANCELLED, By: "ops", Reason: "the crane is off",
				IdempotencyKey: seen.IdempotencyKey, ReleasedAt: max(seen.Release.GetPosition(), seen.OpenedAt), EchoMs: seen.EchoMs,
			})
			return err
		}
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "job"})
		y.await("it waits", func() bool { return y.commitments()["job"][0].Release == nil })
		seen, file := y.commitments()["job"][0], y.Backup()
		y.crane.setAway(false)
		y.awaitStart("job")
		y.crane.setAway(true)
		for range 2 {
			y.Restore(file)
			now := y.awaitState("job", inDoubt)
			require.ErrorContains(t, cancel(seen), "restore")
			seen = now
		}
		require.NoError(t, cancel(seen))
	})
}

package backup_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// ruleCancelled names all that its maker saw.
func (y *yard) ruleCancelled(seen *tesselv1.Commitment) error {
	_, err := y.client.API().ResolveCommitment(y.T.Context(), &tesselv1.ResolveCommitmentRequest{
		Subject: seen.Subject, Id: seen.Id, State: tesselv1.CommitmentState_CANCELLED, By: "ops", Reason: "I looked",
		IdempotencyKey: seen.IdempotencyKey, ReleasedAt: max(seen.Release.GetPosition(), seen.OpenedAt), EchoMs: seen.EchoMs,
	})
	return err
}

func TestARulingFromBeforeARestoreDoesNotCancelWhatTheEarlierSiteDid(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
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
			require.ErrorContains(t, y.ruleCancelled(seen), "restore")
			seen = now
		}
		require.NoError(t, y.ruleCancelled(seen))
	})
}

func TestAnOldRulingOnAHarmlessActionEndsNoEcho(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clerks := defineClerk()
		clerks.lift.Harmless()
		y := newYardOf(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3), clerks)
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "job"})
		y.await("it waits", func() bool { return y.commitments()["job"][0].Release == nil })
		seen := y.commitments()["job"][0]
		y.Restore(y.Backup())
		// It then stays in doubt, and is not repeated.
		_, err := y.client.API().CancelCommitment(t.Context(), &tesselv1.CancelCommitmentRequest{Subject: seen.Subject, Id: seen.Id, By: "ops"})
		require.NoError(t, err)
		now := y.awaitState("job", inDoubt)
		seen.Release = now.Release
		require.ErrorContains(t, y.ruleCancelled(seen), "restore")
		require.NoError(t, y.ruleCancelled(now))
	})
}

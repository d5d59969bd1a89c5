package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/wait"
)

func TestAPatientCopyEndsWithAnEarlyRefusal(t *testing.T) {
	part, err := record.Memory().Create("callers", record.Live)
	require.NoError(t, err)
	c := &callers{site: &reach.Site{Env: env.Real()}, part: part, group: wait.NewGroup()}
	defer c.group.Stop()
	request, _ := Request("site1/sim/tractor1", new(scenario.Step), 1, 1)
	c.counts.Waiting.Add(1)
	giveUpAt := time.Now().Add(scenario.GiveUpAfter)
	patient := &call{callers: c, request: request, extra: true, patient: true, retryAt: giveUpAt, giveUpAt: giveUpAt}

	patient.answered(refusal.Receipt(refusal.New(refusal.Offline, "the tractor is in the lanes")))
	require.Zero(t, c.counts.Waiting.Load())
}

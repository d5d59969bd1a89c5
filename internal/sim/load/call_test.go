package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func TestAPatientCopyEndsWithAnEarlyRefusal(t *testing.T) {
	part, err := record.Memory().Create("callers", record.Live)
	require.NoError(t, err)
	c := &callers{site: &reach.Site{Env: env.Real()}, part: part, group: syncx.NewGroup()}
	defer c.group.Stop()
	request, _ := Request("site1/sim/tractor1", new(scenario.Step), 1, 1)
	c.counts.Waiting.Add(1)
	giveUpAt := time.Now().Add(scenario.GiveUpAfter)
	patient := &call{callers: c, request: request, extra: true, patient: true, retryAt: giveUpAt, giveUpAt: giveUpAt}

	patient.answered(refusal.Receipt(refusal.New(refusal.Offline, "the tractor is in the lanes")))
	require.Zero(t, c.counts.Waiting.Load())
}

// A copy without an id would run as a second request, and the checker would blame the runtime.
func TestARequestThatHasNoIDYetIsNotCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		part, err := record.Memory().Create("callers", record.Live)
		require.NoError(t, err)
		c := &callers{site: &reach.Site{Env: env.Real()}, part: part, group: syncx.NewGroup()}
		defer c.group.Stop()
		request, _ := Request("site1/sim/subject1", new(scenario.Step), 1, 1)
		request.RequestId = ""
		giveUpAt := time.Now().Add(scenario.GiveUpAfter)
		first := &call{callers: c, request: request, retryAt: giveUpAt, giveUpAt: giveUpAt}

		first.answered(refusal.Receipt(refusal.New(refusal.Overloaded, "the client has too many requests in flight")))
		require.False(t, first.overheard)
	})
}

func TestARefusalThatComesAfterItsTryIsRecorded(t *testing.T) {
	evidence := record.Memory()
	part, err := evidence.Create("callers", record.Live)
	require.NoError(t, err)
	c := &callers{site: &reach.Site{Env: env.Real()}, part: part, setbacks: map[*tesselv1.SendRequest]record.Status{}}
	request, _ := Request("site1/sim/subject1", new(scenario.Step), 1, 1)

	c.observe(client.Attempt{Request: request, Receipt: refusal.Receipt(refusal.New(refusal.Overloaded, "full")), Answered: true, AfterEnd: true})
	require.Empty(t, c.setbacks, "nothing would forget it")
	require.NoError(t, part.Close())
	parts, err := evidence.Parts()
	require.NoError(t, err)
	var codes []string
	_, err = evidence.Scan(parts[0], func(item record.Item) error {
		codes = append(codes, item.(*record.Answer).Code)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"overloaded"}, codes)
}

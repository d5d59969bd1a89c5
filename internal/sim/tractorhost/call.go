package tractorhost

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// call is one on-board request, from its first attempt to its verdict. It is
// made in the tractor's own process, where no request is lost, so only an
// answer leads to another attempt.
type call struct {
	*tractor
	request *tesselv1.SendRequest
	step    record.StepID
	// extra marks a second call for a step.
	extra    bool
	giveUpAt time.Time
	// asked is as in reach.Asking. The wait for a verdict may outlast any period.
	asked func()
}

func (t *tractor) send(step *scenario.Step, meant record.Time) {
	request, sent := load.Request(t.id, step, meant, now())
	sent.Onboard = true
	if !t.crew.part.Write(&sent) {
		return
	}
	t.crew.counts.Sending(&sent)
	if step.Repeat > 0 {
		second := &call{tractor: t, request: request.CloneVT(), step: sent.Step, extra: true, asked: t.crew.Asking.Begin(t.crew.callers.Context())}
		t.crew.counts.Waiting.Add(1)
		second.after(step.Repeat, second.start)
	}
	t.crew.counts.Waiting.Add(1)
	(&call{tractor: t, request: request, step: sent.Step, asked: t.crew.Asking.Begin(t.crew.callers.Context())}).start()
}

func (k *call) start() {
	k.giveUpAt = time.Now().Add(scenario.GiveUpAfter)
	k.try()
}

func (k *call) try() { k.host.Track(k.request, k.answered) }

func (t *tractor) after(delay time.Duration, next func()) {
	t.crew.callers.Go(func(ctx context.Context) {
		if syncx.Sleep(ctx, delay) {
			next()
		}
	})
}

func (k *call) answered(receipt *tesselv1.Receipt) {
	answer := record.AnswerOf(k.step, now(), receipt)
	k.crew.part.Write(&answer)
	switch {
	case receipt.ProvisionalRun != 0:
		k.request = nil // A tractor may wait for thousands of verdicts.
		k.asked()
	case answer.Status == record.Queued:
		k.request = client.Again(k.request, receipt)
		k.crew.callers.Go(k.poll)
	case answer.Status == record.Retry || answer.Status == record.Unknown:
		k.retry(receipt)
	default:
		k.end(answer.Status)
	}
}

func (k *call) retry(receipt *tesselv1.Receipt) {
	k.request = client.Again(k.request, receipt)
	unsafe := receipt.Status == tesselv1.Status_UNKNOWN && k.request.RequestId == ""
	if unsafe || time.Now().After(k.giveUpAt) {
		k.crew.part.Write(&record.Answer{Step: k.step, At: now(), Status: record.GaveUp})
		k.end(record.GaveUp)
		return
	}
	k.after(load.BackOff(k.giveUpAt), k.try)
}

func (k *call) end(status record.Status) {
	k.asked()
	if status == record.Saved && !k.extra {
		k.crew.counts.Saved.Add(1)
	}
	k.crew.counts.Waiting.Add(-1)
}

func (k *call) poll(ctx context.Context) {
	if receipt := load.AwaitOutcome(ctx, k.request, func(lookUp *tesselv1.GetOutcomeRequest) (*tesselv1.Receipt, error) {
		return reach.Read(ctx, k.servers, tesselv1.SubjectsClient.GetOutcome, lookUp)
	}); receipt != nil {
		k.answered(receipt)
	}
}

package load

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// A queued request is looked up after firstPoll, and then ever less often.
const (
	firstPoll = 20 * time.Millisecond
	slowPoll  = 500 * time.Millisecond
)

// BackOff is the pause after a refusal, such as offline, for a caller that gives up
// at that time. It grows, since thousands of requests may wait for one tractor's return.
func BackOff(giveUpAt time.Time) time.Duration {
	tried := scenario.GiveUpAfter - time.Until(giveUpAt)
	return min(max(tried/8, firstPoll), slowPoll)
}

// call is one caller's request, from its first attempt to its end. Within each
// try of scenario.RetryAfter, the client fails over and retries by itself.
type call struct {
	*callers
	request *tesselv1.SendRequest
	// extra marks a second call for a step.
	extra bool
	// overheard says that a copy of this call was sent to wait for a slow answer, and patient marks that copy.
	overheard, patient bool
	// retryAt ends this try, and giveUpAt the last.
	retryAt, giveUpAt time.Time
	// asked is as in reach.Asking. A patient call has none.
	asked func()
}

func (k *call) start() {
	k.giveUpAt = time.Now().Add(scenario.GiveUpAfter)
	k.try()
}

func (k *call) try() {
	k.retryAt = time.Now().Add(scenario.RetryAfter)
	k.client.SendAsync(k.request, k.retryAt, k.answered)
}

func (k *call) after(delay time.Duration, next func()) {
	if delay <= 0 { // In an outage this is every request, every second.
		next()
		return
	}
	k.group.Go(func(ctx context.Context) {
		if syncx.Sleep(ctx, delay) {
			next()
		}
	})
}

func (k *call) answered(receipt *tesselv1.Receipt) {
	step, now := behaviour.StepOf(k.request), k.site.Now()
	answer := record.AnswerOf(step, now, receipt)
	setback, observed := k.forget(k.request)
	stopped := k.group.Context().Err() != nil // The client's last word is then its own.
	switch {
	case answer.Status == record.Queued:
		k.part.Write(&answer)
		k.request = client.Again(k.request, receipt)
		k.group.Go(k.poll)
	case answer.Status == record.Saved || ends(answer.Status) && !stopped:
		k.end(&answer)
	default:
		if !observed && k.unsent(receipt, now) {
			k.part.Write(&record.Answer{Step: step, At: now, Status: record.Failed})
		}
		if k.patient { // Retrying is the first call's business.
			k.counts.Waiting.Add(-1)
			return
		}
		if stopped || time.Now().After(k.giveUpAt) {
			k.end(&record.Answer{Step: step, At: now, Status: record.GaveUp})
			return
		}
		k.request = client.Again(k.request, receipt)
		// A request that the client turned away has no id yet, so a copy would be another request.
		if setback == unanswered && !k.overheard && k.request.RequestId != "" {
			k.overhear()
		}
		k.after(min(BackOff(k.giveUpAt), time.Until(k.retryAt)), k.try)
	}
}

// unsent reports whether a request that never left has an excuse: no connection
// works, or the client is full. A server that takes nothing on a working one has none.
func (k *call) unsent(receipt *tesselv1.Receipt, now record.Time) bool {
	works := func(address string) bool { return !k.lines.failed(address, now) }
	return refusal.Is(receipt.Refusal, refusal.Overloaded) || !slices.ContainsFunc(k.site.Addresses, works)
}

// overhear sends a copy of the request that waits for as long as the caller
// does. The client drops the result of a try that has ended, so a server that
// takes over scenario.RetryAfter would otherwise seem never to answer.
func (k *call) overhear() {
	k.overheard = true
	k.counts.Waiting.Add(1)
	patient := &call{callers: k.callers, request: k.request.CloneVT(), extra: true, patient: true}
	k.client.SendAsync(patient.request, k.giveUpAt, patient.answered)
}

func (k *call) end(answer *record.Answer) {
	if k.part.Write(answer); k.asked != nil {
		k.asked()
	}
	if answer.Status == record.Saved && !k.extra {
		k.counts.Saved.Add(1)
	}
	k.counts.Waiting.Add(-1)
}

func (k *call) poll(ctx context.Context) {
	if receipt := AwaitOutcome(ctx, k.request, func(lookUp *tesselv1.GetOutcomeRequest) (*tesselv1.Receipt, error) {
		return k.client.API().GetOutcome(ctx, lookUp)
	}); receipt != nil {
		k.end(new(record.AnswerOf(behaviour.StepOf(k.request), k.site.Now(), receipt)))
	}
}

// AwaitOutcome looks a queued request up until it is saved or refused for good. It returns nil if ctx ends first.
func AwaitOutcome(ctx context.Context, request *tesselv1.SendRequest, get func(*tesselv1.GetOutcomeRequest) (*tesselv1.Receipt, error)) *tesselv1.Receipt {
	lookUp := &tesselv1.GetOutcomeRequest{Subject: request.Subject, RequestId: request.RequestId, Sequence: request.Sequence}
	for pause := firstPoll; syncx.Sleep(ctx, pause); pause = min(2*pause, slowPoll) {
		receipt, err := get(lookUp)
		if status := record.AnswerOf(record.StepID{}, 0, receipt).Status; err == nil && (status == record.Saved || status == record.Refused) {
			return receipt
		}
	}
	return nil
}

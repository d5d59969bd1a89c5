package load

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/wait"
)

// A queued request is looked up after firstPoll, and then ever less often.
const (
	firstPoll = 20 * time.Millisecond
	slowPoll  = 500 * time.Millisecond
)

// call is one caller's request, from its first attempt to its end. Within each
// try of scenario.RetryAfter, the client fails over and retries by itself.
type call struct {
	*callers
	request *tesselv1.SendRequest
	// extra marks a second call for a step.
	extra bool
	// overheard says that some call for this request waits for slow answers.
	overheard bool
	// retryAt ends this try, and giveUpAt the last.
	retryAt, giveUpAt time.Time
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
		if wait.Sleep(ctx, delay) {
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
		k.group.Go(k.poll)
	case answer.Status == record.Saved || ends(answer.Status) && !stopped:
		k.end(&answer)
	default:
		if !observed && k.unsent(receipt, now) {
			k.part.Write(&record.Answer{Step: step, At: now, Status: record.Failed})
		}
		if stopped || time.Now().After(k.giveUpAt) {
			k.end(&record.Answer{Step: step, At: now, Status: record.GaveUp})
			return
		}
		k.request = client.Again(k.request, receipt)
		if setback == unanswered && !k.overheard {
			k.overhear()
		}
		k.after(min(backOff, time.Until(k.retryAt)), k.try)
	}
}

// unsent reports whether a request that never left has an excuse: no connection
// works, or the client is full. A server that takes nothing on a working one has none.
func (k *call) unsent(receipt *tesselv1.Receipt, now record.Time) bool {
	works := func(address string) bool { return !k.lines.failed(address, now) }
	return refusal.Is(receipt.Refusal, refusal.Overloaded) || !slices.ContainsFunc(k.site.Addresses, works)
}

// overhear sends a copy of the request that waits for as long as the caller
// does. The client drops the answer to a try that has ended, so a server that
// takes over scenario.RetryAfter would otherwise seem never to answer.
func (k *call) overhear() {
	k.overheard = true
	k.waiting.Add(1)
	patient := &call{callers: k.callers, request: k.request.CloneVT(), extra: true, overheard: true, retryAt: k.giveUpAt, giveUpAt: k.giveUpAt}
	k.client.SendAsync(patient.request, patient.giveUpAt, patient.answered)
}

func (k *call) end(answer *record.Answer) {
	k.part.Write(answer)
	if answer.Status == record.Saved && !k.extra {
		k.saved.Add(1)
	}
	k.waiting.Add(-1)
}

// poll waits for a queued request's outcome.
func (k *call) poll(ctx context.Context) {
	lookUp := &tesselv1.GetOutcomeRequest{Subject: k.request.Subject, RequestId: k.request.RequestId, Sequence: k.request.Sequence}
	for pause := firstPoll; wait.Sleep(ctx, pause); pause = min(2*pause, slowPoll) {
		receipt, err := k.client.API().GetOutcome(ctx, lookUp)
		answer := record.AnswerOf(behaviour.StepOf(k.request), k.site.Now(), receipt)
		if err == nil && (answer.Status == record.Saved || answer.Status == record.Refused) {
			k.end(&answer)
			return
		}
	}
}

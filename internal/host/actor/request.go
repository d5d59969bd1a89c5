package actor

import (
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/permit"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Request is one attempt of a caller or, without replyTo, a queued request whose
// step is in flight and which repeats can join.
type Request struct {
	send    *tesselv1.SendRequest
	replyTo reply.Receiver
	// index is its place in the batch that replyTo sent.
	index int32
	// weight counts against its subject and its host until it is answered.
	weight int32
	next   *Request
	digest uint64
	// since is when it came, by Subject.timeFor.
	since time.Duration
	// repeats have the same id, and wait for this request's answer.
	repeats requestList
	// known is the answer, if a lookup found one.
	known *tesselv1.Receipt
	// lookups counts those that are not yet answered.
	lookups int32
	// wakes counts the inbox notifications that preceded this request.
	// Their items run first, so that a request never overtakes an earlier message.
	wakes uint32
	// submitted means that a step for it was sent. A late copy of that step may
	// yet be accepted, so only the journal can refuse the request.
	submitted bool
	// indexed means that it is in byID.
	indexed bool
	// awaitedCore means that it was held back for like ones.
	awaitedCore bool
	// awaits means that its caller waits for the settlements of what it opens.
	awaits bool
	step   InFlight
}

// Init readies a caller's request, which came at an uptime. index is its place in the batch that replyTo sent.
func (r *Request) Init(send *tesselv1.SendRequest, replyTo reply.Receiver, index int, weight int64, came time.Duration) {
	r.send, r.replyTo, r.index, r.since = send, replyTo, int32(index), came
	r.weight, r.awaits = int32(weight), send.AwaitSettlementMs > 0
}

type requestID struct {
	name     string
	sequence uint64
}

func (r *Request) id() requestID { return requestID{r.send.RequestId, r.send.Sequence} }

// requests is a subject's work for callers.
type requests struct {
	waiting requestList
	// byID holds the first of each id that is waiting or in flight.
	byID requestIndex
}

func (a *Subject) admit(r *Request) {
	r.digest, r.wakes = chain.Digest(a.ID, r.send.Command, r.send.Data), a.wakes
	if a.join(r) {
		return
	}
	if r.send.Retry || r.send.Sequence == 0 && !lane.IsNew(r.send) {
		a.lookUp(r)
	}
	a.waiting.push(r)
}

// join makes r wait for an earlier request with its id, if there is one.
func (a *Subject) join(r *Request) bool {
	if r.send.RequestId == "" {
		return false
	}
	first := a.byID.add(r)
	if first == r {
		return false
	}
	first.repeats.push(r)
	first.repeats.extend(r.repeats.take())
	return true
}

func (a *Subject) lookUp(r *Request) {
	if r.send.RequestId == "" {
		return
	}
	r.lookups++
	l := &Lookup{To: a.mailbox, request: r}
	l.Ask.Subject, l.Ask.RequestId, l.Ask.Sequence = a.ID, r.send.RequestId, r.send.Sequence
	a.scratch.Lookups = append(a.scratch.Lookups, l)
}

func (a *Subject) lookedUp(r *Request, outcome *pb.Outcome) {
	r.lookups--
	switch {
	case r.send == nil: // It was answered meanwhile.
	case outcome.GetSuperseded():
		r.known = refusal.Receipt(refusal.New(refusal.Superseded, "lane %q has gone on to a later request", r.send.RequestId))
	case outcome.GetReceipt() == nil:
	case outcome.Digest != r.digest:
		r.known = refusal.Receipt(shard.Conflict(outcome, r.send.RequestId, r.digest))
	case outcome.Failure != nil && !outcome.Refusable:
		r.known = outcome.Receipt // It is parked, and only its shard has it tried again.
	case outcome.Receipt.Status == tesselv1.Status_QUEUED:
		// Read the inbox first, and join the step that takes it from there.
		a.wakes++
		r.wakes = a.wakes
	default:
		r.known = outcome.Receipt
	}
}

// stepRequest sees to the first waiting request, unless it must wait longer.
func (a *Subject) stepRequest() bool {
	r := a.waiting.first
	if r == nil || r.lookups > 0 {
		return false
	}
	var place *permit.Place
	if r.known == nil {
		if a.behindInbox(r.wakes) || !a.shardHasRoom(r) || !a.mayDecideRequest(r) {
			return false
		}
		var ok bool
		if place, ok = a.takeCore(r); !ok {
			return false
		}
		if place != nil {
			defer a.leaveCore(place)
		}
	}
	a.waiting.pop()
	switch {
	case r.known != nil:
		a.finish(r, r.known)
	case a.outlived(r):
		a.refuse(r, refusal.New(refusal.Overloaded, "the request waited on host %s for over %v", a.shard.Self.Name, r.patience()))
	case a.shard.States.EnrolledLongAfter(r.since) && !a.refusedForGood(r):
		a.refuse(r, refusal.New(refusal.Moving, "host %s was out of its shard's reach while it had the request", a.shard.Self.Name))
	case !a.join(r):
		a.decideRequest(r, place)
	}
	return true
}

func (a *Subject) decideRequest(r *Request, place *permit.Place) {
	if refused := a.belongsElsewhere(r.send.Command); refused != nil {
		a.refuse(r, refused)
		return
	}
	f := a.draftStep(r)
	f.request = r
	place.SetComputing(true)
	asked := decide.Request{ID: r.send.RequestId, Sequence: r.send.Sequence, Digest: r.digest, Command: r.send.Command, Data: r.send.Data, FirstSentUnixMS: r.send.FirstSentUnixMs, Trace: r.send.Trace}
	postponed := a.draft.Request(asked)
	if postponed != nil {
		*f = InFlight{}
		if a.refuse(r, postponed); a.view.Spoiled() {
			a.discard()
		}
		return
	}
	a.proposeFrom(place, f)
	r.submitted = true
}

// requestRejected deals with a request whose step was not accepted.
func (a *Subject) requestRejected(r *Request, result *pb.Result) {
	switch {
	case r.replyTo == nil:
		a.finish(r, nil)
	case result.Verdict == pb.Verdict_DUPLICATE && result.Receipt != nil:
		a.finish(r, result.Receipt)
	case result.Verdict == pb.Verdict_DUPLICATE && result.Refusal != nil, mayBeSaved(result):
		a.finish(r, refusal.Receipt(result.Refusal))
	case a.refusals[r].count > 1:
		a.refuse(r, a.refusals[r].why)
	default:
		if !a.fenced {
			a.lookUp(r)
		}
		a.redo.push(r)
	}
}

// requeue puts the requests of rejected steps back at the front, in their order.
func (a *Subject) requeue() { a.waiting.prepend(a.redo.take()) }

// finish answers a request and its repeats. A repeat with other content, or of
// a request that has no answer, goes on by itself.
func (a *Subject) finish(r *Request, receipt *tesselv1.Receipt) {
	a.byID.remove(r)
	if len(a.refusals)+len(a.putOff) > 0 {
		a.forgetRefusals(r)
		delete(a.putOff, r)
	}
	a.answer(r, receipt)
	for repeat := r.repeats.pop(); repeat != nil; repeat = r.repeats.pop() {
		if receipt != nil && repeat.digest == r.digest {
			a.answer(repeat, receipt)
			continue
		}
		a.lookUp(repeat)
		a.waiting.push(repeat)
	}
}

// answer adds a reply.
func (a *Subject) answer(r *Request, receipt *tesselv1.Receipt) {
	if r.replyTo == nil {
		return
	}
	a.answered += int64(r.weight)
	a.scratch.Counts.Answered += int64(r.weight)
	if shard.IsUnread(receipt) {
		ask := &tesselv1.GetOutcomeRequest{Subject: a.ID, RequestId: strings.Clone(r.send.RequestId), Sequence: r.send.Sequence}
		a.emit(FetchReceipt{Ask: ask, Digest: r.digest, StandIn: receipt, ReplyTo: r.replyTo, Index: int(r.index)})
	} else {
		a.scratch.Replies.Add(r.replyTo, int(r.index), receipt)
	}
	r.send, r.replyTo, r.known = nil, nil, nil
}

// refuse ends an attempt that has no entry in the journal.
func (a *Subject) refuse(r *Request, why *tesselv1.Refusal) {
	if r.submitted {
		why = refusal.New(refusal.Unknown, "the request's step is not known to be saved: %s", why.Reason)
	}
	a.finish(r, refusal.Receipt(why))
}

func (a *Subject) refuseAll(why *tesselv1.Refusal) {
	a.requeue()
	for r := a.waiting.pop(); r != nil; r = a.waiting.pop() {
		a.refuse(r, why)
	}
}

// HasRequests is for whoever has the subject's turn.
func (a *Subject) HasRequests() bool { return a.waiting.first != nil }

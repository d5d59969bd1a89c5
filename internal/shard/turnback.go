package shard

import (
	"math"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// A question that no handler takes is refused, and such a reply returns to its sender. A holder does that in the step that takes it.
// A retired subject has no holder, so its shard adds to its outbox, as if the last entry had sent more than it did.

// firstTurnedBack is the index of the first such message. No entry has room for as many.
const firstTurnedBack = 1 << 20

// TurnBack returns the message that tells a delivery's sender why it was not taken, or nil if that needs none.
func TurnBack(m *tesselv1.Delivery, why *tesselv1.Refusal) *tesselv1.Message {
	switch answer := m.Answer; {
	case m.Question != nil:
		return &tesselv1.Message{To: m.From, Answer: &tesselv1.Answer{Question: m.Question.Id, Command: m.Command, Refusal: why}, Trace: m.Trace}
	case !isReply(answer):
		return nil
	default:
		origin := &tesselv1.ReplyOrigin{Position: m.Position, Era: answer.Origin.GetEra(), Leaps: answer.Origin.GetLeaps(), MayRepeat: m.MayRepeat}
		return &tesselv1.Message{To: m.From, Data: m.Data, Answer: &tesselv1.Answer{Question: answer.Question, Command: answer.Command, Returned: why, Origin: origin}, Trace: m.Trace}
	}
}

// isReply takes any answer, or nil.
func isReply(answer *tesselv1.Answer) bool {
	return answer != nil && answer.Refusal == nil && answer.Returned == nil
}

// answerAsDelivered adds to a reply what its return will need beyond its position. Until steps are lost, that is nothing within a site.
func answerAsDelivered(outboxItem *pb.OutboxItem) *tesselv1.Answer {
	answer := outboxItem.GetMessage().Answer
	if isReply(answer) && (outboxItem.Era != 0 || outboxItem.Leaps != 0) {
		answer = answer.CloneVT()
		answer.Origin = &tesselv1.ReplyOrigin{Position: outboxItem.Position, Era: outboxItem.Era, Leaps: outboxItem.Leaps}
	}
	return answer
}

// delivery is a message as its receiver gets it.
func delivery(from string, outboxItem *pb.OutboxItem) *tesselv1.Delivery {
	m := outboxItem.GetMessage()
	return &tesselv1.Delivery{From: from, Position: outboxItem.Position, Command: m.Command, Data: m.Data, Question: m.Question, Answer: answerAsDelivered(outboxItem), Trace: m.Trace}
}

// checkExchangeable says why a question or an answer must wait with its sender. In the inbox of an older tractor, nothing would say why it waits.
func (m *Machine) checkExchangeable(h *head) *tesselv1.Refusal {
	if holder := m.live[h.Run].GetHost(); holder.IsTractor() && holder.Version < HasQuestions {
		return refusal.AwaitsTractor("a question", HasQuestions, holder.Name, version.Of(holder.Version))
	}
	if h.Retired && (h.OutboxItems >= limits.OutboxItems || h.OutboxBytes >= limits.OutboxBytes || h.rare().TurnedBack >= math.MaxUint32-2*firstTurnedBack) {
		return refusal.New(refusal.InboxFull, "%s has retired, and has %d messages that are not yet delivered", h.subject, h.OutboxItems)
	}
	return nil
}

// turnBack answers for a retired subject, if the item is a question or an answer, and reports whether it is. The caller saves the head.
func (ob *outboxStore) turnBack(h *head, item *tesselv1.InboxItem) bool {
	message := item.GetMessage()
	if !IsExchanged(message) {
		return false
	}
	if back := TurnBack(message, Retired(h.subject)); back != nil {
		d := &draft{head: h, entry: &tesselv1.Entry{Position: h.position}}
		outboxItem := &pb.OutboxItem{Content: &pb.OutboxItem_Message{Message: back}, EchoMs: item.EchoMs, EchoUntilUnixMs: item.EchoUntilUnixMs}
		d.send(toSubject, back.To, firstTurnedBack+int(h.rare().TurnedBack), outboxItem)
		h.rare().TurnedBack++
		ob.commitOutboxItems(d)
	}
	return true
}

// turnBackDiscarded tells a subject of its questions and replies that an operator has given up, if they are known never to have left.
func (ob *outboxStore) turnBackDiscarded(h *head, q queue, outboxItems []*pb.OutboxItem, req *tesselv1.DiscardMessagesRequest) {
	why := &tesselv1.Refusal{Code: string(refusal.Discarded), Reason: refusal.Clip("discarded by " + req.By + ": " + req.Reason)}
	for _, outboxItem := range outboxItems {
		if back := TurnBack(delivery(q.from, outboxItem), why); back != nil && !ob.mayHaveSetOut(q, outboxItem) {
			message := delivery(q.to, &pb.OutboxItem{Content: &pb.OutboxItem_Message{Message: back}})
			ob.inboxes.enqueue(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Message{Message: message}})
		}
	}
}

// BeforeQuestions returns the part of a delivery that a site of an earlier format can take, or else why it can take none.
// A server of that version would run a question as a plain message.
func BeforeQuestions(front *pb.OutboxItems) (*pb.OutboxItems, *tesselv1.Refusal) {
	for i, outboxItem := range front.OutboxItems {
		if !IsExchange(outboxItem.GetMessage()) {
			continue
		} else if i == 0 {
			return nil, QuestionsAwaitFinish()
		}
		front = front.CloneVT()
		front.OutboxItems = front.OutboxItems[:i]
		break
	}
	return front, nil
}

package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
)

func inboxKey(subject string, sequence uint64) rowKey { return inboxTable.of(subject).number(sequence) }

// topic is what an inbox item is about. An inbox holds one item for each topic,
// which is what keeps repeats from filling it.
type topic = rowKey

func aboutRequest(id *tesselv1.RequestID) topic { return topic{'q'}.number(id.Sequence).last(id.Name) }
func aboutCancel(commitment string) topic       { return topic{'c'}.last(commitment) }
func aboutRuling(commitment string) topic       { return topic{'r'}.last(commitment) }

func aboutMove() topic { return topic{'m'} }

func aboutRunEnded(run uint64) topic { return topic{'e'}.number(run) }

func aboutReport(outcome byte, commitment string, release *tesselv1.Release) topic {
	return topic{outcome}.number(release.Position).last(commitment)
}

func aboutFinding(commitment string, checked *tesselv1.Checked) topic {
	return topic{'k'}.text(commitment).tag(byte(checked.Ending.State)).last(checked.IdempotencyKey)
}

func aboutUnstarted(c *tesselv1.Commitment) topic { return aboutReport('u', c.Id, c.Release) }

// about returns nil for the items that something else keeps from repeating.
func about(item *tesselv1.InboxItem) topic { return keyRoom().topicOf(item) }

func (k rowKey) topicOf(item *tesselv1.InboxItem) topic {
	switch item := item.Item.(type) {
	case *tesselv1.InboxItem_Request:
		return aboutRequest(item.Request.Id)
	case *tesselv1.InboxItem_Ruling:
		return aboutRuling(item.Ruling.Commitment)
	case *tesselv1.InboxItem_Cancel:
		return aboutCancel(item.Cancel.Commitment)
	case *tesselv1.InboxItem_Move:
		return aboutMove()
	case *tesselv1.InboxItem_RunEnded:
		return aboutRunEnded(item.RunEnded.Run)
	case *tesselv1.InboxItem_Silence:
		return aboutSilence(item.Silence)
	case *tesselv1.InboxItem_Report:
		outcome := byte('?')
		switch report := item.Report; {
		case report.GetOutside() != nil:
			return k.outside(report.Commitment, report.GetOutside())
		case report.GetChecked() != nil:
			return aboutFinding(report.Commitment, report.GetChecked())
		case report.Release == nil:
			return topic{'w'}.number(uint64(report.NotBefore.GetSeconds())).last(report.Commitment)
		case report.GetUnstarted():
			outcome = 'u'
		case report.GetSettled() != nil:
			outcome = 's'
		case report.GetAccepted() != nil:
			outcome = acceptedTopic
		}
		return aboutReport(outcome, item.Report.Commitment, item.Report.Release)
	default:
		return nil
	}
}

func waitingKey(subject string, t topic) rowKey { return keyRoom().waiting(subject, t) }

func (k rowKey) waiting(subject string, t topic) rowKey {
	return append(k.tag(byte(waitingTable)).text(subject), t...)
}

// waiting returns the inbox item on a topic, or nil.
func (v *view) waiting(h *head, t topic) *tesselv1.InboxItem {
	if h.InboxItems == 0 {
		return nil
	}
	sequence, found := v.get(waitingKey(h.subject, t))
	if !found {
		return nil
	}
	return read[tesselv1.InboxItem](v, inboxKey(h.subject, decodeNumber(sequence)))
}

// weighItem is what an item counts for against the inbox's limit.
func weighItem(item *tesselv1.InboxItem) usage {
	if size := item.GetRequest().SizeVT() + item.GetMessage().SizeVT(); size > 0 {
		return usage{1, int64(size)}
	}
	return usage{}
}

func checkInboxRoom(h *head, item *tesselv1.InboxItem) *tesselv1.Refusal {
	if weighItem(item).exceeds(usage{h.MailItems, h.MailBytes}, usage{limits.InboxItems, limits.InboxBytes}) {
		return refusal.New(refusal.InboxFull, "the inbox of %s holds %d requests and messages, of %d bytes", h.subject, h.MailItems, h.MailBytes)
	}
	return nil
}

// leapSequences is how far sequences leap at a forced recovery, since a tractor may hold a step that took one which was given up.
// Forced terms come from the wall clock, so a larger leap would overflow.
const leapSequences = 1 << 30

// sequencesPerMS puts a restore's leap on the same scale, since forced terms count 10⁹ a second, and a term is two sequences. An operator may hold an earlier item's id.
const sequencesPerMS = 2_000_000

// inboxStore adds and removes the items that wait for holders, with their indexes and counts.
type inboxStore struct {
	*common
}

func (ib *inboxStore) nextSequence(h *head) uint64 {
	if ib.follows(sequencesLeap) {
		leaps := pb.Leaps(ib.term)
		// Forced terms may be behind a restore's time, so forced recoveries are counted from it too. Each adds
		// half a second on that scale and takes longer, which leaves a later restore ahead.
		sinceRestore := ib.restored.GetEpochFloor()*sequencesPerMS + ib.forcings*leapSequences + leaps
		h.LastSequence = max(h.LastSequence, leaps*leapSequences, sinceRestore)
	}
	h.LastSequence++
	return h.LastSequence
}

// enqueue gives an item its sequence and stores it. The caller saves the head.
func (ib *inboxStore) enqueue(h *head, item *tesselv1.InboxItem) {
	item.Sequence = ib.nextSequence(h)
	if h.InboxItems == 0 && ib.follows(sequencesLeap) {
		h.InboxFloor = item.Sequence - 1 // It must leap too, or it would not follow the items that are taken.
	}
	ib.insert(inboxKey(h.subject, item.Sequence), ib.encode(item))
	if t := about(item); t != nil {
		ib.set(waitingKey(h.subject, t), encodeNumber(item.Sequence), h.InboxItems == 0)
	}
	weight := weighItem(item)
	h.InboxItems++
	h.MailItems += weight.items
	h.MailBytes += weight.bytes
	ib.countInboxRequest(h, item, 1)
	ib.indexReport(h, item)
	ib.countReport(h, item, 1)
	ib.noteItemsEcho(h, item)
	ib.stir(h.subject)
}

// enqueueOnce is enqueue, unless an item on the same topic is waiting.
func (ib *inboxStore) enqueueOnce(h *head, item *tesselv1.InboxItem) {
	if ib.waiting(h, about(item)) == nil {
		ib.enqueue(h, item)
	}
}

func (ib *inboxStore) dequeue(h *head, item *tesselv1.InboxItem) {
	ib.remove(inboxKey(h.subject, item.Sequence))
	ib.unindexSender(h, item)
	ib.unindexReport(h, item)
	ib.countReport(h, item, -1)
	if t := about(item); t != nil {
		ib.remove(waitingKey(h.subject, t))
	}
	weight := weighItem(item)
	h.InboxItems--
	h.MailItems -= weight.items
	h.MailBytes -= weight.bytes
	ib.countInboxRequest(h, item, -1)
	// The floor spares scans the deleted rows of items that were taken.
	if h.InboxItems == 0 {
		h.InboxFloor = h.LastSequence
	} else if item.Sequence == h.InboxFloor+1 {
		ib.inboxRows(h, item.Sequence, func(key, _ []byte) bool {
			h.InboxFloor = decodeNumber(key[len(key)-numberBytes:]) - 1
			return false
		})
	}
}

func (m *Machine) draftTake(d *draft) *tesselv1.Refusal {
	if d.entry.Takes == 0 {
		return nil
	}
	d.taken = borrowRow(&m.rowReader, inboxKey(d.head.subject, d.entry.Takes), &m.spare.taken)
	if d.taken == nil {
		return wrongState("the inbox of %s has no item %d", d.head.subject, d.entry.Takes)
	}
	if d.entry.Parked != nil {
		return m.checkParkable(d)
	}
	if queued := d.taken.GetRequest(); queued != nil && !answers(d.entry.Request, d.head.subject, queued) {
		return wrongState("a step that takes request %q must record it as handled", queued.Id.Name)
	}
	return nil
}

// outage is the shard's clock at the last outage that no server timed, or 0.
func (v *view) outage() uint64 {
	if v.memo != nil {
		return v.memo.outage
	}
	if row, found := v.get(outageTable.key()); found {
		return decodeNumber(row)
	}
	return 0
}

// inbox returns the items after a sequence, as many as fit in a page.
func (v *view) inbox(h *head, after uint64, room page) *pb.Inbox {
	return v.screenedInbox(h, after, room, nil)
}

// screenedInbox leaves out the items that a screen stops, unless that is nil.
func (v *view) screenedInbox(h *head, after uint64, room page, screen *schema.Screen) *pb.Inbox {
	inbox := new(pb.Inbox)
	if h.InboxItems == 0 || after >= h.LastSequence {
		return inbox
	}
	inbox.OutageMs = v.outage()
	from := max(after, h.InboxFloor)
	var withheld func([]byte) bool
	if screen != nil {
		from, withheld = h.InboxFloor, withholding(screen)
	}
	v.inboxRows(h, from, func(key, value []byte) bool {
		if withheld != nil && (withheld(value) || decodeNumber(key[len(key)-numberBytes:]) <= after) {
			return true
		}
		if inbox.More = !room.fits(len(value)); !inbox.More {
			inbox.Items = append(inbox.Items, decode[tesselv1.InboxItem](value))
		}
		return !inbox.More
	})
	return inbox
}

// fewItems are looked up one by one, since a scan would put every subject's recent items in order, and search the disk too.
const fewItems = 8

// inboxRows visits the rows of the items after a sequence.
func (v *view) inboxRows(h *head, after uint64, visit func(key, value []byte) bool) {
	if after+fewItems < h.LastSequence {
		v.scan(inboxKey(h.subject, after+1), inboxTable.of(h.subject).end(), visit)
		return
	}
	for sequence := after + 1; sequence <= h.LastSequence; sequence++ {
		key := inboxKey(h.subject, sequence)
		if value, found := v.get(key); found && !visit(key, value) {
			return
		}
	}
}

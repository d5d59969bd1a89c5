package shard

import (
	"cmp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Request ids are filed under the generation of the shard's clock in which they
// were written. The present one and the last are kept; an older one is dropped whole.
func generation(clock uint64) uint64 { return clock / uint64(limits.RequestMemory.Milliseconds()) }

func (m *Machine) advanceClock(clock uint64) {
	if now := generation(clock); now > generation(m.clock) {
		m.lanes.writeBack(Everything) // A lane has a row in each generation, and the cache holds one.
		if now > 1 {
			m.discard(requestTable.key(), requestTable.key().number(now-1))
		}
	}
	m.clock = max(m.clock, clock)
}

// request makes a request's key in the memory of k. A lane has no subject or sequence there.
func (k rowKey) request(generation uint64, subject string, sequence uint64, name string) rowKey {
	return k[:0].tag(byte(requestTable)).number(generation).text(subject).number(sequence).last(name)
}

// recall finds a row in either generation that is kept, and says in which.
func (v *view) recall(subject string, sequence uint64, name string) (*pb.RequestRow, uint64) {
	now, key := generation(v.clock), requestTable.key()
	if row := read[pb.RequestRow](v, key.request(now, subject, sequence, name)); row != nil || now == 0 {
		return row, now
	}
	return read[pb.RequestRow](v, key.request(now-1, subject, sequence, name)), now - 1
}

// memory is what a shard knows of a request id.
type memory struct {
	// newest is the sequence that the request's lane has reached, if it has a lane.
	newest uint64
	// row is nil unless the request was saved or queued.
	row        *pb.RequestRow
	superseded bool
	// anothers is the lane's row, if that has this very id for another subject.
	anothers *pb.RequestRow
	// parked is nil unless the request is parked.
	parked *tesselv1.Parked
	// joinsBlock says that the id is new, and is to be filed with its block.
	joinsBlock bool
}

func (v *view) remember(h *head, id *tesselv1.RequestID) memory {
	var known memory
	if id.Sequence > 0 {
		if known.newest = v.newest(id.Name); known.newest == id.Sequence {
			row, _ := v.laneRow(id.Name)
			if row.GetSubject() == h.subject {
				known.row = row
				if row.Position == 0 {
					known.parked = v.parkedRequest(h, id)
				}
				return known
			}
			known.anothers = row
		}
	}
	// A request that was queued has a row of its own, since its lane moves on
	// before there is an outcome to look up.
	if known.newest >= id.Sequence {
		known.row, _ = v.recall(h.subject, id.Sequence, id.Name)
	}
	if known.row == nil && id.Sequence == 0 {
		known.row = v.recallMember(h.subject, id.Name)
	}
	if known.row == nil && h.MailItems > 0 {
		if queued := v.waiting(h, aboutRequest(id)).GetRequest(); queued != nil {
			known.row = &pb.RequestRow{Digest: digestOf(h.subject, queued)}
		}
	}
	if known.row.GetPosition() == 0 && h.ParkedItems > 0 {
		known.parked = v.parkedRequest(h, id)
		if known.row == nil && known.parked != nil {
			known.row = &pb.RequestRow{Digest: digestOf(h.subject, known.parked.Item.GetRequest())}
		}
	}
	known.row = cmp.Or(known.row, known.anothers)
	known.superseded = known.row == nil && known.newest > id.Sequence
	return known
}

func (known memory) any() bool { return known.row != nil || known.superseded }

func digestOf(subject string, queued *tesselv1.QueuedRequest) uint64 {
	return chain.Digest(subject, queued.Command, queued.Data)
}

func answers(handled *tesselv1.Handled, subject string, queued *tesselv1.QueuedRequest) bool {
	id := handled.GetId()
	return id.GetName() == queued.Id.Name && id.Sequence == queued.Id.Sequence && handled.Digest == digestOf(subject, queued)
}

func (v *view) outcome(h *head, id *tesselv1.RequestID, known memory) *pb.Outcome {
	outcome := &pb.Outcome{Digest: known.row.GetDigest(), Superseded: known.superseded, Contested: known.row.GetContested(), Undecided: v.undecided(h, known)}
	switch {
	case known.row == nil:
		now := v.authority(h)
		outcome.Host, outcome.Holder = cmp.Or(now.Holder.GetHost().GetName(), now.PinnedTo), now.Holder.GetId()
		if holder := now.Holder.GetHost(); holder.IsTractor() {
			outcome.TractorBoot = holder.Boot
		}
	case known.row.Position == 0 && h.Retired: // It was queued behind the last step.
		outcome.Receipt = refusal.Receipt(Retired(h.subject))
	case known.row.Position == 0:
		outcome.Receipt = &tesselv1.Receipt{Status: tesselv1.Status_QUEUED}
		outcome.Failure, outcome.Refusable = known.parked.GetFailure(), v.refusable(v.queuedItem(h, id, known.parked))
	default:
		if known.row.Subject != "" && known.row.Subject != h.subject {
			h = v.head(known.row.Subject)
		}
		outcome.Receipt = v.receiptAt(h, known.row.Position)
	}
	return outcome
}

// undecided is for pb.Outcome.
func (v *view) undecided(h *head, known memory) bool {
	return known.row != nil && (known.row.Position == 0 || known.row == known.anothers) && v.mayRunOnBoard(h)
}

// requestStore remembers request ids and lanes.
type requestStore struct {
	*common
	parking *parkingStore
	retries *retryIndex
}

// repeat answers a request whose id is known. The refusal is set unless it is the same request.
func (rq *requestStore) repeat(h *head, id *tesselv1.RequestID, digest uint64, known memory) (*tesselv1.Receipt, *tesselv1.Refusal) {
	var refused *tesselv1.Refusal
	switch {
	case known.superseded:
		refused = refusal.New(refusal.Superseded, "lane %q has gone on from request %d to %d", id.Name, id.Sequence, known.newest)
	case known.row.Digest != digest:
		refused = Conflict(&pb.Outcome{Digest: known.row.Digest, Undecided: rq.follows(conflictsMayBeUndecided) && rq.undecided(h, known)}, id.Name, digest)
	default:
		outcome := rq.outcome(h, id, known)
		if !outcome.Refusable {
			return outcome.Receipt, nil
		}
		refused = ErrRefusable
	}
	return refusal.Receipt(refused), refused
}

// AnsweredAt is the refusal by which the copy of a request that has run leaves the inbox.
func AnsweredAt(position uint64) *tesselv1.Refusal {
	return wrongState("%s %d", answeredAt, position)
}

const answeredAt = "the request was answered at position"

// IsAnsweredAt reports whether AnsweredAt made a refusal.
func IsAnsweredAt(refused *tesselv1.Refusal) bool {
	return refused.GetCode() == string(refusal.WrongState) && strings.HasPrefix(refused.Reason, answeredAt)
}

func (rq *requestStore) draftRequest(d *draft) *pb.Result {
	handled := d.entry.Request
	if handled.GetId().GetName() == "" {
		return nil
	}
	if rq.mirrors && d.byTractor && d.head.InboxItems == 0 { // It knows of a request only by its copy there.
		return nil
	}
	if rq.block != nil && rq.joinsBlock(d) {
		d.request = memory{joinsBlock: true}
		return nil
	}
	d.request = rq.remember(d.head, handled.Id)
	if position := cmp.Or(d.taken.GetAnsweredAt(), d.request.row.GetPosition()); position != 0 && d.taken.GetRequest() != nil && handled.Refusal == nil && !d.byTractor {
		// It ran on a tractor while a copy waited in the inbox, which must now leave without running.
		return refuse(AnsweredAt(position))
	}
	if d.taken.GetRequest() != nil || d.byTractor {
		return nil
	}
	if !d.request.any() {
		if receipt := rq.mayHaveLost(d.head, handled.Id, d.firstSentUnixMS); receipt != nil {
			return &pb.Result{Verdict: pb.Verdict_DUPLICATE, Refusal: receipt.Refusal, Receipt: receipt}
		}
		return nil
	}
	receipt, refused := rq.repeat(d.head, handled.Id, handled.Digest, d.request)
	refused = cmp.Or(refused, wrongState("request %q is known already", handled.Id.Name))
	return &pb.Result{Verdict: pb.Verdict_DUPLICATE, Refusal: refused, Receipt: receipt}
}

func (rq *requestStore) commitRequest(d *draft) {
	handled, known := d.entry.Request, d.request
	if handled != nil {
		rq.applied.Handled++
	}
	if known.joinsBlock {
		rq.addMember(d)
		return
	}
	// The first result stands, even if a tractor ran the request again.
	if handled.GetId().GetName() == "" || known.row.GetPosition() != 0 || d.taken.GetAnsweredAt() != 0 || rq.sparesCopy(d) {
		return
	}
	id, contested := handled.Id, false
	if known.row != nil && d.taken == nil {
		contested = rq.follows(idsMayBeContested) && known.anothers != known.row && known.row.Digest != handled.Digest
		rq.markAnswered(d.head, id, d.entry.Position)
	}
	if rq.mirrors {
		return
	}
	switch {
	case id.Sequence == 0:
	case known.newest <= id.Sequence && known.anothers == nil:
		// A lane stays with the subject that has its newest id.
		rq.advanceLane(d.head, id, handled.Digest, d.entry.Position, contested)
	case known.any():
		rq.renewLane(id.Name)
	}
	if id.Sequence == 0 || known.any() {
		rq.spare.request = pb.RequestRow{Digest: handled.Digest, Position: d.entry.Position, Contested: contested}
		rq.writeRequest(d.head.subject, id.Sequence, id.Name)
	}
}

func (rq *requestStore) advanceLane(h *head, id *tesselv1.RequestID, digest, position uint64, contested bool) {
	rq.setLane(id.Name, h.hashed, &pb.RequestRow{Subject: h.subject, Sequence: id.Sequence, Digest: digest, Position: position, Contested: contested})
}

// renewLane keeps a lane for as long as a row that one of its requests has to itself, which is found only by way of it.
func (rq *requestStore) renewLane(name string) {
	if row, filed := rq.laneRow(name); row != nil && filed != generation(rq.clock) {
		rq.setLane(name, subject.HashOf(row.Subject), row)
	}
}

// markAnswered keeps the inbox's copy of a request from running, however long it waits.
func (rq *requestStore) markAnswered(h *head, id *tesselv1.RequestID, position uint64) {
	if item := rq.waiting(h, aboutRequest(id)); item != nil && item.AnsweredAt == 0 {
		item.AnsweredAt = position
		rq.write(inboxKey(h.subject, item.Sequence), item)
	}
	if row := rq.parkedRequest(h, id); row != nil && row.Item.AnsweredAt == 0 {
		row.Item.AnsweredAt = position
		rq.parking.writeParked(h, requestSender(id.Name), row)
		if rq.follows(answersHastenParkedCopies) { // Its next try ends it, and until then it is listed as failing.
			rq.retries.hasten(retry{parkedAlarm, h.subject, string(requestSender(id.Name))}.key(), func(uint64) bool { return true })
		}
	}
}

// writeRequest files the spare request row.
func (rq *requestStore) writeRequest(subject string, sequence uint64, name string) {
	rq.write(requestTable.key().request(generation(rq.clock), subject, sequence, name), &rq.spare.request)
}

func (m *Machine) postRequest(p *pb.Post) *pb.Result {
	receipt, refused := m.queueRequest(p)
	if refused != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused, Receipt: refusal.Receipt(refused)}
	}
	return &pb.Result{Receipt: receipt, QueuedAs: p.Item.Sequence}
}

func (m *Machine) queueRequest(p *pb.Post) (*tesselv1.Receipt, *tesselv1.Refusal) {
	subject, item, request := p.Subject, p.Item, p.Item.GetRequest()
	if request.Id.GetName() == "" {
		return nil, invalid("a queued request needs an id")
	}
	if refused := cmp.Or(checkSubject(subject), checkName("the request id", request.Id.Name),
		checkCommand(request.Command, request.Data), checkTime(request.Expires), checkTrace(request.Trace)); refused != nil {
		return nil, refused
	}
	h, digest := m.head(subject), digestOf(subject, request)
	known := m.remember(h, request.Id)
	if known.any() {
		if known.row.GetPosition() == 0 && known.row.GetDigest() == digest {
			m.parking.keepQueued(h, request.Id, known.parked)
		}
		return m.requests.repeat(h, request.Id, digest, known)
	}
	if receipt := m.requests.mayHaveLost(h, request.Id, p.FirstSentUnixMs); receipt != nil {
		return receipt, receipt.Refusal
	}
	if refused := cmp.Or(h.checkAlive(), m.checkInTime(p)); refused != nil {
		return nil, refused
	}
	request.QueuedMs = m.clock
	if p.Validity != nil { // Its time on the way counts.
		request.QueuedMs = min(m.clock, p.Validity.FromMs)
	}
	in := intake{m: m, h: h}
	if refused := in.check(item); refused != nil {
		return nil, refused
	}
	if request.Id.Sequence > 0 {
		m.requests.advanceLane(h, request.Id, digest, 0, false)
	}
	in.take(item)
	m.save(h)
	return &tesselv1.Receipt{Status: tesselv1.Status_QUEUED}, nil
}

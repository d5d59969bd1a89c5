package shard

import (
	"cmp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// Request ids are filed under the generation of the shard's clock in which they
// were written. The present one and the last are kept; an older one is dropped whole.
func generation(clock uint64) uint64 { return clock / uint64(limits.RequestMemory.Milliseconds()) }

func (m *Machine) advanceClock(clock uint64) {
	if now := generation(clock); now > generation(m.clock) && now > 1 {
		must(m.out.DeleteRange(requestTable.key(), requestTable.key().number(now-1)))
	}
	m.clock = max(m.clock, clock)
}

func requestKey(generation uint64, subject string, sequence uint64, name string) rowKey {
	return requestTable.key().number(generation).text(subject).number(sequence).last(name)
}

func laneKey(generation uint64, name string) rowKey { return requestKey(generation, "", 0, name) }

// recall finds a row in either generation that is kept, and says in which.
func (v *view) recall(key func(generation uint64) rowKey) (*pb.RequestRow, uint64) {
	now := generation(v.clock)
	if row := read[pb.RequestRow](v, key(now)); row != nil || now == 0 {
		return row, now
	}
	return read[pb.RequestRow](v, key(now-1)), now - 1
}

// lane is the newest request of a lane. Its sequence is 0 if there is none.
type lane struct {
	*pb.RequestRow
	generation uint64
}

const laneOverhead = 260

func (v *view) lane(name string) *lane {
	l, found := v.lanes.get(name)
	if !found {
		l = new(lane)
		l.RequestRow, l.generation = v.recall(func(g uint64) rowKey { return laneKey(g, name) })
		v.lanes.add(strings.Clone(name), l)
	}
	if l.RequestRow == nil || l.generation+1 < generation(v.clock) {
		l.RequestRow = new(pb.RequestRow)
	}
	return l
}

// memory is what a shard knows of a request id.
type memory struct {
	// lane is nil for an id that the caller chose.
	lane *lane
	// row is nil unless the request was saved or queued.
	row        *pb.RequestRow
	superseded bool
}

func (v *view) remember(h *head, id *tesselv1.RequestID) memory {
	var known memory
	mayHaveRow := true
	if id.Sequence > 0 {
		known.lane = v.lane(id.Name)
		if known.lane.Sequence == id.Sequence {
			known.row = known.lane.RequestRow
			return known
		}
		// A request that was queued has a row of its own, since its lane moves on
		// before there is an outcome to look up.
		mayHaveRow = known.lane.Sequence > id.Sequence
	}
	if mayHaveRow {
		known.row, _ = v.recall(func(g uint64) rowKey { return requestKey(g, h.subject, id.Sequence, id.Name) })
	}
	if known.row == nil && h.MailItems > 0 {
		if queued := v.waiting(h, aboutRequest(id)).GetRequest(); queued != nil {
			known.row = &pb.RequestRow{Digest: digestOf(h.subject, queued)}
		}
	}
	known.superseded = known.row == nil && known.lane != nil && known.lane.Sequence > id.Sequence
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

func (v *view) outcome(h *head, known memory) *pb.Outcome {
	outcome := &pb.Outcome{Digest: known.row.GetDigest(), Superseded: known.superseded}
	switch {
	case known.row == nil:
	case known.row.Position == 0:
		outcome.Receipt = &tesselv1.Receipt{Status: tesselv1.Status_QUEUED}
	default:
		if known.row.Subject != "" && known.row.Subject != h.subject {
			h = v.head(known.row.Subject)
		}
		v.links(h, known.row.Position-1, func(link Link) bool {
			outcome.Receipt = decode[tesselv1.Entry](link.Entry).Receipt()
			return false
		})
	}
	return outcome
}

// repeat answers a request whose id is known. The refusal is set unless it is the same request.
func (v *view) repeat(h *head, id *tesselv1.RequestID, digest uint64, known memory) (*tesselv1.Receipt, *tesselv1.Refusal) {
	var refused *tesselv1.Refusal
	switch {
	case known.superseded:
		refused = refusal.New(refusal.Superseded, "lane %q has gone on from request %d to %d", id.Name, id.Sequence, known.lane.Sequence)
	case known.row.Digest != digest:
		refused = refusal.New(refusal.IDConflict, "request id %q was used for another request", id.Name)
	default:
		return v.outcome(h, known).Receipt, nil
	}
	return refusal.Receipt(refused), refused
}

func (m *Machine) draftRequest(d *draft) *pb.Result {
	handled := d.entry.Request
	if handled.GetId().GetName() == "" {
		return nil
	}
	d.request = m.remember(d.head, handled.Id)
	if !d.request.any() || d.taken.GetRequest() != nil || d.byTractor {
		return nil
	}
	receipt, refused := m.repeat(d.head, handled.Id, handled.Digest, d.request)
	refused = cmp.Or(refused, wrongState("request %q is known already", handled.Id.Name))
	return &pb.Result{Verdict: pb.Verdict_DUPLICATE, Refusal: refused, Receipt: receipt}
}

func (m *Machine) commitRequest(d *draft) {
	handled, known := d.entry.Request, d.request
	// The first result stands, even if a tractor ran the request again.
	if handled.GetId().GetName() == "" || known.row.GetPosition() != 0 {
		return
	}
	id := handled.Id
	if known.lane != nil && known.lane.Sequence <= id.Sequence {
		m.advanceLane(known.lane, d.head, id, handled.Digest, d.entry.Position)
	}
	if known.lane == nil || known.any() {
		row := &pb.RequestRow{Digest: handled.Digest, Position: d.entry.Position}
		m.write(requestKey(generation(m.clock), d.head.subject, id.Sequence, id.Name), row)
	}
}

func (m *Machine) advanceLane(l *lane, h *head, id *tesselv1.RequestID, digest, position uint64) {
	l.Subject, l.Sequence, l.Digest, l.Position = h.subject, id.Sequence, digest, position
	l.generation = generation(m.clock)
	m.write(laneKey(l.generation, id.Name), l.RequestRow)
}

func (m *Machine) postRequest(subject string, item *tesselv1.InboxItem) *pb.Result {
	receipt, refused := m.queueRequest(subject, item)
	if refused != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused, Receipt: refusal.Receipt(refused)}
	}
	return &pb.Result{Receipt: receipt}
}

func (m *Machine) queueRequest(subject string, item *tesselv1.InboxItem) (*tesselv1.Receipt, *tesselv1.Refusal) {
	request := item.GetRequest()
	if request.Id.GetName() == "" {
		return nil, invalid("a queued request needs an id")
	}
	if refused := cmp.Or(checkSubject(subject), checkName("the request id", request.Id.Name),
		checkCommand(request.Command, request.Data), checkTime(request.Expires)); refused != nil {
		return nil, refused
	}
	h, digest := m.head(subject), digestOf(subject, request)
	known := m.remember(h, request.Id)
	if known.any() {
		return m.repeat(h, request.Id, digest, known)
	}
	if refused := checkInboxRoom(h, item); refused != nil {
		return nil, refused
	}
	if known.lane != nil {
		m.advanceLane(known.lane, h, request.Id, digest, 0)
	}
	m.enqueue(h, item)
	m.save(h)
	return &tesselv1.Receipt{Status: tesselv1.Status_QUEUED}, nil
}

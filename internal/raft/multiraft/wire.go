package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame is a version and then messages, each a group, a kind and a sized body.
const (
	wireVersion = 6

	kindRaft = 1
	// kindRaftRecovering is a Raft message from a replica that is below its floor.
	kindRaftRecovering = 2
	kindAsk            = 3
	kindAnswer         = 4
	// kindSurvey is an ask from a replica that has not restarted.
	kindSurvey = 5
	// A witness answers a leader's note with kindNoted, and a replica's seal with kindSealed.
	kindNote   = 6
	kindNoted  = 7
	kindSeal   = 8
	kindSealed = 9
	// It answers kindCheck, which a leader sends for its readers, with its term in kindChecked.
	kindCheck   = 10
	kindChecked = 11
	// kindBeat belongs to no group. Its body is the number of the round that its sender has begun.
	kindBeat = 12
	// kindTail is a witness's tail, which a restarted replica passes on to another, or a relay.
	kindTail = 13
	// kindHold is a leader's word that a copy will need the log after its end.
	kindHold = 14

	// fullFrame is the size at which a frame leaves at once. The last message may take it over.
	fullFrame = 1 << 20
)

// message is a Raft message, a report or a beat.
type message struct {
	from   NodeID
	group  GroupID
	kind   uint64
	raft   *raftpb.Message
	report *report
	beat   uint64
	// unrecorded says that it came by ReceiveAsks.
	unrecorded bool
}

// report is what a replica says of itself under the restart rule. What goes to
// and from a witness uses some of the same fields.
type report struct {
	nonce, term uint64
	end         point
	// flushedTerm is term, or zero if that is not flushed yet.
	flushedTerm uint64
	// seal, in an ask, is a term that the other replica must move up to.
	seal uint64
	// recovering, in a witness's answer, says that no leader has brought this run of it up to date.
	recovering bool
	// emptied and lost are its log's, but lost is zero once the log has come that far again.
	// In a witness's answer, emptied says that its server holds nothing of any group, or only a copy.
	emptied bool
	lost    point
	// source says that the group's history begins at end; see seed.go. In a note and its answer, it says that the witness is a spare.
	source bool
	// view is the newest committed membership that it knows of.
	view members
	// proposed lists the later memberships in its log.
	proposed []members
	// tail, in a note, is the leader's newest entries. In a witness's answer it leads up to end.
	tail tail
	// vouched, in the answer to a survey, says that no emptied log holds the replica back. In other answers
	// it says that this run of the replica or witness has had a leader. It is sent only if it or relay is set.
	vouched bool
	// relay is the end of a stranded replica's log; see relay.go. It comes last, where version 4 has stopped reading.
	relay *raftpb.Message
}

func (r *report) appendTo(body []byte) []byte {
	body = appendNumbers(body, r.nonce, r.term, r.end.term, r.end.index, r.flushedTerm, r.seal,
		bit(r.recovering), bit(r.emptied), r.lost.term, r.lost.index, bit(r.source))
	body = appendNumbers(r.view.appendTo(body), uint64(len(r.proposed)))
	for _, m := range r.proposed {
		body = m.appendTo(body)
	}
	if body = r.tail.appendTo(body); r.vouched || r.relay != nil {
		body = appendNumbers(body, bit(r.vouched))
	}
	if r.relay != nil {
		body = appendRaft(body, r.relay)
	}
	return body
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func parseReport(body []byte) (*report, error) {
	d := decoder{rest: body}
	r := &report{
		nonce: d.number(), term: d.number(), end: point{d.number(), d.number()}, flushedTerm: d.number(), seal: d.number(),
		recovering: d.number() != 0, emptied: d.number() != 0, lost: point{d.number(), d.number()}, source: d.number() != 0,
		view: d.members(),
	}
	for n := d.count(); n > 0 && d.err == nil; n-- {
		r.proposed = append(r.proposed, d.members())
	}
	r.tail = d.tail()
	r.vouched = len(d.rest) > 0 && d.number() != 0
	if len(d.rest) > 0 {
		r.relay = d.raftMessage()
	}
	return r, d.err
}

func parseFrame(from, to NodeID, frame []byte) ([]message, error) {
	d := decoder{rest: frame}
	if found := d.number(); found != wireVersion {
		d.fail(fmt.Errorf("consensus: unknown frame version %d", found))
	}
	var messages []message
	for len(d.rest) > 0 {
		m := message{from: from, group: GroupID(d.number()), kind: d.number()}
		var err error
		switch body := d.bytes(); m.kind {
		case kindRaft, kindRaftRecovering:
			m.raft, err = parseRaft(from, to, body)
		case kindAsk, kindAnswer, kindSurvey, kindNote, kindNoted, kindSeal, kindSealed, kindCheck, kindChecked, kindTail, kindHold:
			m.report, err = parseReport(body)
		case kindBeat:
			number := decoder{rest: body}
			m.beat = number.number()
			err = number.err
		default:
			err = errMalformed
		}
		if err != nil {
			return nil, err
		}
		messages = append(messages, m)
	}
	return messages, d.err
}

// outbox gathers the messages of all groups into one frame for each peer.
type outbox struct {
	transport Transport
	frames    map[NodeID]*outFrame
	scratch   []byte
}

type outFrame struct {
	data []byte
	// urgent frames leave at the end of the loop's pass, others with the next poll.
	urgent bool
}

// begin starts a message, whose body the caller appends.
func (o *outbox) begin(to NodeID, group GroupID, kind uint64, size int) *outFrame {
	f := o.frames[to]
	if f == nil {
		f = &outFrame{}
		o.frames[to] = f
	}
	if len(f.data) >= fullFrame {
		o.sendFrame(to, f)
	}
	if len(f.data) == 0 {
		f.data = appendNumbers(f.data, wireVersion)
	}
	f.data = appendNumbers(f.data, uint64(group), kind, uint64(size))
	return f
}

func (o *outbox) addRaft(group GroupID, kind uint64, m *raftpb.Message, urgent bool) {
	f := o.begin(NodeID(m.GetTo()), group, kind, raftSize(m))
	f.data, f.urgent = appendRaft(f.data, m), f.urgent || urgent
}

func (o *outbox) addReport(to NodeID, group GroupID, kind uint64, r *report) {
	o.scratch = r.appendTo(o.scratch[:0])
	f := o.begin(to, group, kind, len(o.scratch))
	f.data, f.urgent = append(f.data, o.scratch...), true
}

func (o *outbox) addBeat(to NodeID, number uint64) {
	body := appendNumbers(make([]byte, 0, 16), number)
	f := o.begin(to, 0, kindBeat, len(body))
	f.data, f.urgent = append(f.data, body...), true
}

// send hands the urgent frames to the transport, or all of them.
func (o *outbox) send(all bool) {
	for to, f := range o.frames {
		if f.urgent || all && len(f.data) > 0 {
			o.sendFrame(to, f)
		}
	}
}

func (o *outbox) sendFrame(to NodeID, f *outFrame) {
	// The buffer is kept, which spares each frame its growing and zeroing.
	data := f.data
	if *f = (outFrame{}); cap(data) <= 2*fullFrame {
		f.data = data[:0]
	}
	o.transport.Send(to, data)
}

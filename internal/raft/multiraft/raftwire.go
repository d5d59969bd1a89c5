package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// The body of a Raft message is varints, then its context and its entries. It
// is not protobuf, whose decoder allocates each number and copies each entry.

// appendRaftHead appends all of a message but its entries.
func appendRaftHead(to []byte, m *raftpb.Message) []byte {
	var reject uint64
	if m.GetReject() {
		reject = 1
	}
	to = appendNumbers(to, uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), m.GetCommit(), reject, m.GetRejectHint())
	return appendNumbers(appendBytes(to, m.GetContext()), uint64(len(m.GetEntries())))
}

// appendEntryHead appends all of an entry but its data.
func appendEntryHead(to []byte, e *raftpb.Entry) []byte {
	return appendNumbers(to, e.GetIndex(), e.GetTerm(), uint64(e.GetType()), uint64(len(e.GetData())))
}

func raftSize(m *raftpb.Message) int {
	var scratch [128]byte
	size := len(appendRaftHead(scratch[:0], m))
	for _, e := range m.GetEntries() {
		size += len(appendEntryHead(scratch[:0], e)) + len(e.GetData())
	}
	return size
}

func appendRaft(to []byte, m *raftpb.Message) []byte {
	to = appendRaftHead(to, m)
	for _, e := range m.GetEntries() {
		to = append(appendEntryHead(to, e), e.GetData()...)
	}
	return to
}

// wholeMessage and wholeEntry hold what their fields point to, in one allocation.
type wholeMessage struct {
	raftpb.Message
	kind                                               raftpb.MessageType
	reject                                             bool
	from, to, term, logTerm, index, commit, rejectHint uint64
}

type wholeEntry struct {
	raftpb.Entry
	kind        raftpb.EntryType
	index, term uint64
}

// raftMessage returns a message that points into the decoder's data.
func (d *decoder) raftMessage() *raftpb.Message {
	w := &wholeMessage{
		kind: raftpb.MessageType(d.number()), from: d.number(), to: d.number(), term: d.number(),
		logTerm: d.number(), index: d.number(), commit: d.number(), reject: d.number() != 0, rejectHint: d.number(),
	}
	w.Type, w.From, w.To, w.Term = &w.kind, &w.from, &w.to, &w.term
	w.LogTerm, w.Index, w.Commit, w.Reject, w.RejectHint = &w.logTerm, &w.index, &w.commit, &w.reject, &w.rejectHint
	w.Context = d.optionalBytes()
	for n := d.count(); n > 0 && d.err == nil; n-- {
		e := &wholeEntry{index: d.number(), term: d.number(), kind: raftpb.EntryType(d.number())}
		e.Index, e.Term, e.Type, e.Data = &e.index, &e.term, &e.kind, d.optionalBytes()
		if w.Entries = append(w.Entries, &e.Entry); e.index != w.index+uint64(len(w.Entries)) {
			d.fail(errMalformed)
		}
	}
	return &w.Message
}

func (d *decoder) optionalBytes() []byte {
	if data := d.bytes(); len(data) > 0 {
		return data
	}
	return nil
}

// parseRaft admits only what one replica sends to another, since Raft trusts its input.
func parseRaft(from, to NodeID, body []byte) (*raftpb.Message, error) {
	d := decoder{rest: body}
	m := d.raftMessage()
	if d.err != nil || len(d.rest) > 0 {
		return nil, errMalformed
	}
	if NodeID(m.GetFrom()) != from || NodeID(m.GetTo()) != to || from == to || m.GetTerm() == 0 {
		return nil, fmt.Errorf("%w: a message from %d to %d in term %d", errMalformed, m.GetFrom(), m.GetTo(), m.GetTerm())
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return m, nil
	default:
		return nil, fmt.Errorf("%w: unexpected %s", errMalformed, m.GetType())
	}
}

package shard

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	ids "github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// The new ids of an upload that are of one block share a row, which the upload reads and writes once.
// Any other step files such an id by itself, as does one whose id is queued, or whose block's row is full. A lookup tries that row first.

// blockRowMark begins the name of a block's row. No id has it, since it is not UTF-8.
const blockRowMark = "\xff"

// A pb.RequestRow lists each member as its text, its digest and its position.
const memberBytes = ids.MemberTextBytes + 2*numberBytes

func blockKey(generation uint64, subject string, m ids.Member) rowKey {
	return append(append(requestTable.key().request(generation, subject, 0, blockRowMark), m.Block...), m.Era...)
}

// openBlock is the block that an upload is adding to.
type openBlock struct {
	// uploading is the subject whose upload may open one, or "".
	uploading string
	// of has no text, and is zero while no block is open.
	of ids.Member
	// members are those of the present generation, of which the tables have stored bytes. earlier are the last generation's.
	members, earlier []byte
	stored           int
	// queued says that a request with one of its ids may be in the inbox.
	queued bool
}

func (b *openBlock) has(subject string, m ids.Member) bool {
	return b != nil && b.of.Block == m.Block && b.of.Era == m.Era && b.uploading == subject
}

// findMember returns nil if a list lacks an id's text.
func findMember(members []byte, text string) *pb.RequestRow {
	sought := binary.BigEndian.Uint64([]byte(text))
	for ; len(members) >= memberBytes; members = members[memberBytes:] {
		if binary.BigEndian.Uint64(members) == sought {
			return &pb.RequestRow{Digest: decodeNumber(members[ids.MemberTextBytes:]), Position: decodeNumber(members[ids.MemberTextBytes+numberBytes:])}
		}
	}
	return nil
}

// membersOf reads the lists of both generations that are kept.
func (v *view) membersOf(subject string, m ids.Member) (members, earlier []byte) {
	now := generation(v.clock)
	if now > 0 {
		earlier = read[pb.RequestRow](v, blockKey(now-1, subject, m)).GetMembers()
	}
	return read[pb.RequestRow](v, blockKey(now, subject, m)).GetMembers(), earlier
}

// recallMember returns nil unless an id is filed with its block.
func (v *view) recallMember(subject, name string) *pb.RequestRow {
	m, ok := ids.MemberOf(name)
	if !ok {
		return nil
	}
	var members, earlier []byte
	if v.block.has(subject, m) {
		members, earlier = v.block.members, v.block.earlier
	} else {
		members, earlier = v.membersOf(subject, m)
	}
	if row := findMember(members, m.Text); row != nil {
		return row
	}
	return findMember(earlier, m.Text)
}

// sharingRows lets the ids of a subject's steps share rows, until done is called.
func (rq *requestStore) sharingRows(subject string) (done func()) {
	if !rq.follows(uploadedIDsShareRows) {
		return func() {}
	}
	rq.block = &rq.spare.block
	rq.block.uploading = subject
	return func() {
		rq.closeBlock()
		rq.block.uploading, rq.block = "", nil
	}
}

func (rq *requestStore) closeBlock() {
	b := rq.block
	if len(b.members) > b.stored {
		rq.write(blockKey(generation(rq.clock), b.uploading, b.of), &pb.RequestRow{Members: b.members})
	}
	b.of, b.members, b.earlier, b.stored = ids.Member{}, b.members[:0], nil, 0
}

// joinsBlock reports whether a step's id is to be filed with its block, and then leaves that open.
// It looks for no row of the id's own. That would change no verdict, since a tractor's step is never refused for its id, and the first result stands.
func (rq *requestStore) joinsBlock(d *draft) bool {
	id, b, h := d.entry.Request.Id, rq.block, d.head
	m, ok := ids.MemberOf(id.Name)
	if !ok || id.Sequence != 0 || !d.byTractor || d.taken != nil {
		return false
	}
	if !b.has(h.subject, m) {
		rq.closeBlock()
		members, earlier := rq.membersOf(h.subject, m)
		b.of = ids.Member{Block: strings.Clone(m.Block), Era: strings.Clone(m.Era)}
		b.members, b.earlier, b.stored = append(b.members, members...), earlier, len(members)
		b.queued = h.MailItems > 0 && rq.mayHaveQueued(h, m)
	}
	return len(b.members) < ids.BlockIDs*memberBytes && findMember(b.members, m.Text) == nil && findMember(b.earlier, m.Text) == nil &&
		(!b.queued || rq.waiting(h, aboutRequest(id)) == nil) && (h.ParkedItems == 0 || rq.parkedRequest(h, id) == nil)
}

// mayHaveQueued looks through a short inbox, which spares each step of the block a lookup.
func (v *view) mayHaveQueued(h *head, m ids.Member) (found bool) {
	const shortBytes = 64 << 10
	if h.LastSequence-h.InboxFloor > ids.BlockIDs || h.MailBytes > shortBytes {
		return true
	}
	v.inboxRows(h, h.InboxFloor, func(_, item []byte) bool {
		found = bytes.Contains(item, []byte(m.Block))
		return !found
	})
	return found
}

// addMember follows joinsBlock.
func (rq *requestStore) addMember(d *draft) {
	m, _ := ids.MemberOf(d.entry.Request.Id.Name)
	rq.block.members = rowKey(append(rq.block.members, m.Text...)).number(d.entry.Request.Digest).number(d.entry.Position)
}

// eachID visits the ids in a row that is filed under a subject and a name.
func eachID(name []byte, row *pb.RequestRow, visit func(name []byte, position uint64)) {
	shared, isBlock := bytes.CutPrefix(name, []byte(blockRowMark))
	if !isBlock {
		visit(name, row.Position)
		return
	}
	for member := range slices.Chunk(row.Members, memberBytes) {
		visit(slices.Concat(shared[:ids.BlockLength], member[:ids.MemberTextBytes], shared[ids.BlockLength:]), decodeNumber(member[memberBytes-numberBytes:]))
	}
}

package lane

import (
	"crypto/rand"
	"strconv"
)

// A provisional answer retires its lane, so a tractor that is out of touch would use up one for each request.
// Its requests get ids from blocks instead. Each is an ordinary id of its own, with no sequence, that is shaped
// like a lane's name. Those of one block begin alike, so a shard files them in one row. See journal/ids-in-blocks.md.
const (
	// BlockIDs is how many a block has.
	BlockIDs = 128
	// An id has blockMark and random text, then its index and more random text, and then its era.
	// The second text keeps apart the ids of a process that was cloned in the middle of a block.
	blockMark = "77"
	// BlockLength is that of each Member.Block.
	BlockLength = 10
)

// block gives out the ids of one block after another.
type block struct {
	name string
	used int
}

func (b *block) next(era uint64) string {
	if b.name == "" || b.used == BlockIDs {
		*b = block{name: (blockMark + rand.Text())[:BlockLength]}
	}
	var room [randomLength + len(eraMark) + 13]byte
	id := append(append(room[:0], b.name...), alphabet[b.used/len(alphabet)], alphabet[b.used%len(alphabet)])
	b.used++
	random := room[len(id):randomLength]
	_, _ = rand.Read(random) // It cannot fail.
	for _, bits := range random {
		id = append(id, alphabet[int(bits)%len(alphabet)])
	}
	return string(strconv.AppendUint(append(id, eraMark...), max(era, FirstEra), 36))
}

// Member is an id's place in a block.
type Member struct {
	// Block and Era are what the ids of the block have before and after their own Text.
	Block, Text, Era string
}

// MemberOf takes an id apart, if it has the form of one from a block. Anyone may have made it.
func MemberOf(id string) (_ Member, ok bool) {
	if len(id) <= randomLength || id[:len(blockMark)] != blockMark || id[randomLength] != eraMark[0] {
		return Member{}, false
	}
	return Member{id[:BlockLength], id[BlockLength:randomLength], id[randomLength:]}, true
}

// MemberTextBytes is the length of each Member.Text.
const MemberTextBytes = randomLength - BlockLength

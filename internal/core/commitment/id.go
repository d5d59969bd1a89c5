package commitment

import (
	"encoding/binary"
	"strconv"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// HasOrigins is the first format in which a host ends each new id with its Origin.
const HasOrigins = 5

// Origin says where in the journals a commitment was opened, so that it can be found with no row of its own.
// It does not make an id unique: an entry may open many, and a restore uses positions again.
type Origin struct {
	Tag      SubjectTag
	Position uint64
}

// SubjectTag is a short hash of a subject's id. A few subjects may have the same.
type SubjectTag [8]byte

// TagOf uses the bits that do not choose the subject's shard.
func TagOf(owner string) (tag SubjectTag) {
	binary.BigEndian.PutUint64(tag[:], tagWord(subject.HashOf(owner)))
	return tag
}

// tagWord is the low half of a hash as eight hexadecimal digits.
func tagWord(owner subject.Hash) uint64 {
	const each = 0x0101010101010101
	digits := uint64(uint32(owner))
	digits = (digits | digits<<16) & 0x0000ffff0000ffff
	digits = (digits | digits<<8) & 0x00ff00ff00ff00ff
	digits = (digits | digits<<4) & (0x0f * each)
	letters := (digits + 6*each) >> 4 & each
	return digits + '0'*each + letters*('a'-'0'-10)
}

// WithOrigin returns the id of a commitment that a subject opens at a position, given a name that no other has.
func WithOrigin(unique, owner string, position uint64) string {
	tag := TagOf(owner)
	id := append(append(make([]byte, 0, 80), unique...), '-')
	return string(strconv.AppendUint(append(append(id, tag[:]...), '-'), position, 10))
}

// OriginOf returns the zero Origin for an id that has none.
func OriginOf(id string) Origin {
	tag, position := cutOrigin(id)
	if tag == "" {
		return Origin{}
	}
	return Origin{SubjectTag([]byte(tag)), position}
}

// PositionIn returns the position of an id's origin, if that may be in the journal of the subject with this hash, and otherwise 0.
func PositionIn(owner subject.Hash, id string) uint64 {
	if tag, position := cutOrigin(id); tag != "" && binary.BigEndian.Uint64([]byte(tag)) == tagWord(owner) {
		return position
	}
	return 0
}

func cutOrigin(id string) (tag string, position uint64) {
	end, scale := len(id)-1, uint64(1)
	for ; end >= 0 && id[end]-'0' <= 9; end, scale = end-1, scale*10 {
		position += uint64(id[end]-'0') * scale
	}
	start, digits := end-len(SubjectTag{}), len(id)-1-end
	if digits == 0 || start < 1 || id[end] != '-' || id[start-1] != '-' {
		return "", 0
	}
	if digits >= 20 { // It may have overflowed.
		if _, err := strconv.ParseUint(id[end+1:], 10, 64); err != nil {
			return "", 0
		}
	}
	return id[start:end], position
}

// IsIn reports whether an origin may be in a subject's journal.
func (o Origin) IsIn(owner string) bool { return o.Position != 0 && o.Tag == TagOf(owner) }

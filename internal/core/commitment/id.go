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
func TagOf(owner string) SubjectTag { return TagOfHash(subject.HashOf(owner)) }

// TagOfHash is TagOf for a subject's hash: its low half, in hexadecimal.
func TagOfHash(owner subject.Hash) (tag SubjectTag) {
	const each = 0x0101010101010101
	digits := uint64(uint32(owner))
	digits = (digits | digits<<16) & 0x0000ffff0000ffff
	digits = (digits | digits<<8) & 0x00ff00ff00ff00ff
	digits = (digits | digits<<4) & (0x0f * each)
	letters := (digits + 6*each) >> 4 & each
	binary.BigEndian.PutUint64(tag[:], digits+'0'*each+letters*('a'-'0'-10))
	return tag
}

// WithOrigin returns the id of a commitment that a subject opens at a position, given a name that no other has.
func WithOrigin(unique, owner string, position uint64) string {
	tag := TagOf(owner)
	id := append(append(make([]byte, 0, 80), unique...), '-')
	return string(strconv.AppendUint(append(append(id, tag[:]...), '-'), position, 10))
}

// OriginOf returns the zero Origin for an id that has none.
func OriginOf(id string) (origin Origin) {
	end, scale := len(id)-1, uint64(1)
	for ; end >= 0 && id[end]-'0' <= 9; end, scale = end-1, scale*10 {
		origin.Position += uint64(id[end]-'0') * scale
	}
	start, digits := end-len(origin.Tag), len(id)-1-end
	if digits == 0 || start < 1 || id[end] != '-' || id[start-1] != '-' {
		return Origin{}
	}
	if digits >= 20 {
		if _, err := strconv.ParseUint(id[end+1:], 10, 64); err != nil {
			return Origin{}
		}
	}
	return Origin{SubjectTag([]byte(id[start:end])), origin.Position}
}

// IsIn reports whether an origin may be in a subject's journal.
func (o Origin) IsIn(owner string) bool { return o.Position != 0 && o.Tag == TagOf(owner) }

package commitment

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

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
	var low [len(tag) / 2]byte
	binary.BigEndian.PutUint32(low[:], uint32(subject.HashOf(owner)))
	hex.Encode(tag[:], low[:])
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
	end := strings.LastIndexByte(id, '-')
	start := end - len(origin.Tag)
	if start < 1 || id[start-1] != '-' {
		return Origin{}
	}
	position, err := strconv.ParseUint(id[end+1:], 10, 64)
	if err != nil {
		return Origin{}
	}
	return Origin{SubjectTag([]byte(id[start:end])), position}
}

// IsIn reports whether an origin may be in a subject's journal.
func (o Origin) IsIn(owner string) bool { return o.Position != 0 && o.Tag == TagOf(owner) }

// Package subject parses subject ids and maps them to shards.
package subject

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/limits"
)

// ID is a subject's name for life: site/kind/name.
type ID struct{ Site, Kind, Name string }

// LogKind is the name of the built-in kind.
const LogKind = "log"

// Parse checks and splits an id. The name is free-form text, slashes included.
func Parse(id string) (ID, error) {
	if len(id) > limits.SubjectBytes {
		return ID{}, fmt.Errorf("subject id has %d bytes; the limit is %d", len(id), limits.SubjectBytes)
	}
	site, rest, _ := strings.Cut(id, "/")
	kind, name, _ := strings.Cut(rest, "/")
	if name == "" {
		return ID{}, fmt.Errorf("subject id %q is not site/kind/name", id)
	}
	if err := CheckLabel("site", site); err != nil {
		return ID{}, err
	}
	if err := CheckLabel("kind", kind); err != nil {
		return ID{}, err
	}
	return ID{site, kind, name}, CheckText("subject name", name)
}

func (id ID) String() string { return id.Site + "/" + id.Kind + "/" + id.Name }

// CheckLabel checks the name of a site, kind or host. what says which, for the error.
func CheckLabel(what, label string) error {
	if label == "" || len(label) > limits.LabelBytes || !labelBytes.holds(label) {
		return fmt.Errorf("%s %q must be 1 to %d ASCII letters, digits, '-', '_' or '.'", what, label, limits.LabelBytes)
	}
	return nil
}

// byteSet says which bytes are in it.
type byteSet [256]bool

var labelBytes = spans("az", "AZ", "09", "--", "__", "..")

// IsPrintableASCII finds the usual text, which needs no decoding, eight bytes at a time.
func IsPrintableASCII(text string) bool {
	const each = 0x0101010101010101
	// A byte gets its top bit from the subtraction if it is below a space or is 0xff, and from the addition if it is any other above '~'.
	odd := func(word uint64) uint64 { return ((word - ' '*each) | (word + each)) & (0x80 * each) }
	switch size := len(text); {
	case size >= 8:
		found := odd(binary.LittleEndian.Uint64([]byte(text[size-8:])))
		for ; len(text) > 8; text = text[8:] {
			found |= odd(binary.LittleEndian.Uint64([]byte(text[:8])))
		}
		return found == 0
	case size >= 4:
		return odd(uint64(binary.LittleEndian.Uint32([]byte(text[:4])))<<32|uint64(binary.LittleEndian.Uint32([]byte(text[size-4:])))) == 0
	}
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// spans makes a set from pairs of a first and a last byte.
func spans(pairs ...string) (set byteSet) {
	for _, pair := range pairs {
		for b := pair[0]; b <= pair[1]; b++ {
			set[b] = true
		}
	}
	return set
}

func (s *byteSet) holds(text string) bool {
	for i := range len(text) {
		if !s[text[i]] {
			return false
		}
	}
	return true
}

// CheckName checks a request id, a key, or the name of a command, event, action or timer.
func CheckName(what, name string) error {
	if name == "" || len(name) > limits.NameBytes {
		return fmt.Errorf("%s must have 1 to %d bytes, not %d", what, limits.NameBytes, len(name))
	}
	return CheckText(what, name)
}

// CheckText checks free-form text that identifies something. Stored keys rely
// on it to hold no zero byte.
func CheckText(what, text string) error {
	if !IsPrintableASCII(text) && (!utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl)) {
		return fmt.Errorf("%s %q must be UTF-8 without control characters", what, text)
	}
	return nil
}

// Shard maps a subject id, or a site-wide key, to one of count equal hash ranges.
func Shard(id string, count int) uint32 { return HashOf(id).Shard(count) }

// Hash is the part of Shard that does not depend on the count.
type Hash uint64

// HashOf hashes a subject id, or a site-wide key.
func HashOf(id string) Hash { return Hash(xxhash.Sum64String(id)) }

// Shard is the one of count equal ranges that holds the hash.
func (h Hash) Shard(count int) uint32 {
	shard, _ := bits.Mul64(uint64(h), uint64(count))
	return uint32(shard)
}

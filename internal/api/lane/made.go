package lane

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// NewDated returns a UUIDv7, for a request whose id must be plain text and be known before its site is.
func NewDated(now time.Time) string {
	var random [10]byte
	_, _ = rand.Read(random[:]) // It cannot fail.
	random[0], random[2] = 0x70|random[0]&0x0f, 0x80|random[2]&0x3f
	return fmt.Sprintf("%08x-%04x-%x-%x-%x", now.UnixMilli()>>16, now.UnixMilli()&0xffff, random[:2], random[2:4], random[4:])
}

// MadeAt returns the time in a UUIDv7 or a ULID, in Unix milliseconds, or 0 for any other id.
func MadeAt(id string) int64 {
	const (
		uuidLength = 36
		ulidLength = 26
		crockford  = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	)
	var unixMS int64
	switch {
	case len(id) == uuidLength && id[8] == '-' && id[13:15] == "-7" && id[18] == '-' && id[23] == '-':
		unixMS, _ = strconv.ParseInt(id[:8]+id[9:13], 16, 64)
	case len(id) == ulidLength && id[0] == '0' && strings.Trim(strings.ToUpper(id), crockford) == "":
		for _, digit := range strings.ToUpper(id[:10]) {
			unixMS = unixMS<<5 | int64(strings.IndexRune(crockford, digit))
		}
	}
	return max(unixMS, 0)
}

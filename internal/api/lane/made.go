package lane

import (
	"strconv"
	"strings"
)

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

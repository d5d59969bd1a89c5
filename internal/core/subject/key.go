package subject

import (
	"strconv"
	"strings"
)

// An idempotency key is a site's name, one of these marks, and the rest.
const (
	chosenKeyMark = "/k/"
	ownKeyMark    = "/c/"
)

// IdempotencyKey is what an outside system sees of a commitment: the key that the application chose, or else the commitment's id.
func IdempotencyKey(subject, commitment, chosen string) string {
	site, mark, rest := keyParts(subject, commitment, chosen)
	return site + mark + rest
}

// AppendIdempotencyKey is IdempotencyKey into its caller's memory.
func AppendIdempotencyKey(key []byte, subject, commitment, chosen string) []byte {
	site, mark, rest := keyParts(subject, commitment, chosen)
	return append(append(append(key, site...), mark...), rest...)
}

func keyParts(subject, commitment, chosen string) (site, mark, rest string) {
	if site, _, _ = strings.Cut(subject, "/"); chosen != "" {
		return site, chosenKeyMark, chosen
	}
	return site, ownKeyMark, commitment
}

// FreshKey is the key that the runtime makes for a commitment once it has replaced n earlier ones.
func FreshKey(subject, commitment string, n uint32) string {
	if n > 0 {
		commitment += "." + strconv.FormatUint(uint64(n), 10)
	}
	return IdempotencyKey(subject, commitment, "")
}

// FullKey returns a site's idempotency key as it is, and takes any other text for a key that the application chose.
func FullKey(site, key string) string {
	if strings.HasPrefix(key, site+chosenKeyMark) || strings.HasPrefix(key, site+ownKeyMark) {
		return key
	}
	return site + chosenKeyMark + key
}

// ChosenKey undoes FullKey. It returns false for a key that the runtime made.
func ChosenKey(site, key string) (string, bool) {
	return strings.CutPrefix(FullKey(site, key), site+chosenKeyMark)
}

// CommitmentIn returns the id in a commitment's first key, if the runtime made that, and otherwise "".
func CommitmentIn(key string) string {
	site, _, _ := strings.Cut(key, "/")
	if id, own := strings.CutPrefix(key, site+ownKeyMark); own {
		return id
	}
	return ""
}

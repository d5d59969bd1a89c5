package lane

import (
	"crypto/rand"
	"strconv"
	"strings"
)

// A name is random text, which may end with the era of the site that it was made for: see tesselv1.Routes.
// A site that was restored since cannot tell whether such a request has run.
const (
	randomLength = 18
	eraMark      = "~"
	// alphabet is that of rand.Text.
	alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

// FirstEra is that of a site which was never restored.
const FirstEra = 1

// NewNameIn returns 90 random bits and an era. For era 0, which is unknown, it takes the
// first: an era that is too early has a request refused, and never run again.
func NewNameIn(era uint64) string {
	return rand.Text()[:randomLength] + eraMark + strconv.FormatUint(max(era, FirstEra), 36)
}

// EraOf returns the era in which a name was made, or 0 if it does not say.
func EraOf(name string) uint64 {
	random, digits, _ := strings.Cut(name, eraMark)
	if len(random) != randomLength || strings.Trim(random, alphabet) != "" {
		return 0
	}
	era, err := strconv.ParseUint(digits, 36, 64)
	if err != nil {
		return 0
	}
	return era
}

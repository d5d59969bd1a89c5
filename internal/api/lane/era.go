package lane

import (
	"crypto/rand"
	"strconv"
	"strings"
)

// A name is random text, which may end with the era of the site that it was made for: see tesselv1.Routes.
// A site that was restored since cannot tell whether such a request has run.
const (
	nameLength   = 20
	randomLength = 18
	eraMark      = "~"
	// alphabet is that of rand.Text.
	alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

// FirstEra is that of a site which was never restored.
const FirstEra = 1

// NewName returns 100 random bits as text.
func NewName() string { return rand.Text()[:nameLength] }

// NewNameIn returns 90 random bits and an era. With era 0, which is unknown, it is NewName.
func NewNameIn(era uint64) string {
	if era == 0 {
		return NewName()
	}
	return rand.Text()[:randomLength] + eraMark + strconv.FormatUint(era, 36)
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

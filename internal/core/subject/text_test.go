package subject

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Neighbours matter, since a carry may pass from one byte to the next.
func TestPrintableTextIsToldByEveryPairOfBytesAtEveryPlace(t *testing.T) {
	printable := func(b byte) bool { return b >= ' ' && b <= '~' }
	for place := range 18 {
		text := []byte("a plain name ~ 0123")
		for pair := range 1 << 16 {
			a, b := byte(pair), byte(pair>>8)
			if text[place], text[place+1] = a, b; IsPrintableASCII(string(text)) != (printable(a) && printable(b)) {
				require.FailNow(t, "misjudged", "%q", text)
			}
		}
	}
}

package apijson

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/platform/proptest"
)

func anyJSON(levels int) *rapid.Generator[string] {
	return rapid.Custom(func(t *rapid.T) string {
		space := rapid.SampledFrom([]string{"", " ", "\n\t\r"})
		quoted := func() string {
			parts := rapid.SliceOfN(rapid.SampledFrom([]string{`\\`, `\"`, `\u0041`, " ", ",", ":", "{", "]", "é"}), 0, 4)
			return `"` + strings.Join(parts.Draw(t, "text"), "") + `"`
		}
		form := rapid.IntRange(0, min(3, 1+2*levels)).Draw(t, "form")
		switch form {
		case 0:
			return rapid.SampledFrom([]string{"null", "true", "-1.5e3", "0"}).Draw(t, "scalar")
		case 1:
			return quoted()
		}
		members := rapid.SliceOfN(anyJSON(levels-1), 0, 3).Draw(t, "members")
		for i, member := range members {
			if member = space.Draw(t, "before") + member + space.Draw(t, "after"); form == 3 {
				member = quoted() + space.Draw(t, "colon") + ":" + member
			}
			members[i] = member
		}
		inside := space.Draw(t, "open") + strings.Join(members, ",")
		return map[int]string{2: "[" + inside + "]", 3: "{" + inside + "}"}[form]
	})
}

func TestScanningAgreesWithEncodingJSON(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		text := []byte(`{"a" : ` + anyJSON(3).Draw(t, "a") + ` ,"\u0062":[` + anyJSON(3).Draw(t, "b") + "\n]}")
		var compact bytes.Buffer
		require.NoError(t, json.Compact(&compact, text))
		require.Equal(t, compact.String(), string(appendCompact(nil, text)))

		require.True(t, (&scanner{text: text}).whole())

		for range 20 {
			broken, at := bytes.Clone(text), rapid.IntRange(0, len(text)-1).Draw(t, "at")
			broken[at] = rapid.SampledFrom([]byte("\x00\n \"\\{}[],:-+.0eEu1tg")).Draw(t, "byte")
			for _, other := range [][]byte{broken, text[:at], text[at:], slices.Delete(bytes.Clone(text), at, at+1)} {
				require.Equal(t, json.Valid(other), (&scanner{text: other}).whole(), "%q", other)
			}
		}
	})
}

func FuzzScanner(f *testing.F) {
	f.Add([]byte(`{"a":[-1.5e+3,0,"\u00e9\n",true,false,null],"":{}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		s := scanner{text: text}
		if whole := s.whole(); s.deepest <= MaxDepth {
			require.Equal(t, json.Valid(text), whole)
		}
	})
}

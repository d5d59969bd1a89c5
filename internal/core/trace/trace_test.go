package trace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const sound = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

func TestOnlyASoundParentIsKept(t *testing.T) {
	for given, want := range map[string]string{
		sound:                              sound,
		" " + sound + "\t":                 sound,
		"01" + sound[2:] + "-what\r\nis:1": sound,
		"01" + sound[2:] + "0":             "",
		"ff" + sound[2:]:                   "",
		sound + "-more":                    "",
		sound[1:]:                          "",
		strings.ToUpper(sound):             "",
		"00-" + strings.Repeat("0", 32) + sound[35:]: "",
		sound[:36] + strings.Repeat("0", 16) + "-01": "",
		"": "",
	} {
		require.Equal(t, want, Clean(&tesselv1.Trace{Traceparent: given}).GetTraceparent(), "%q", given)
	}
	require.Nil(t, Clean(nil))
	require.Nil(t, FromHeaders([]string{sound, sound}, nil))
}

func TestAStateKeepsItsFirstWholeMembers(t *testing.T) {
	long := "b=" + strings.Repeat("x", StateBytes-len("a=1,b="))
	for want, given := range map[string][]string{
		"a=1,b=2 3,c=4": {"a=1 ,, b=2 3", "c=4"},
		"a=1," + long:   {"a=1", long, "c=3"},
		"a=1":           {"a=1", long + "x", "c=3"},
		"":              {"a=1,b=\r\nHost: elsewhere"},
	} {
		require.Equal(t, want, FromHeaders([]string{sound}, given).Tracestate)
	}
}

func TestACleanTraceIsFitForAHeader(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cut := rapid.IntRange(0, len(sound)).Draw(t, "cut")
		parent := rapid.SampledFrom([]string{sound, sound[:cut] + rapid.String().Draw(t, "rest")}).Draw(t, "parent")
		if clean := Clean(&tesselv1.Trace{Traceparent: parent, Tracestate: rapid.String().Draw(t, "state")}); clean != nil {
			require.Regexp(t, `^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`, clean.Traceparent)
			require.Regexp(t, `^[ -~]{0,512}$`, clean.Tracestate)
			require.True(t, IsClean(clean))
			require.Equal(t, clean.String(), Clean(clean).String())
		}
	})
}

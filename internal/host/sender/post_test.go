package sender

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/platform/proptest"
)

func TestAnyTextSurvivesAHeader(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.String(), rapid.StringMatching(`[%2F+ /\r\n]*`)).Draw(t, "text")
		escaped := string(appendEscaped(nil, text))
		require.Regexp(t, `^[A-Za-z0-9_.~/%-]*$`, escaped)
		for _, unescape := range []func(string) (string, error){url.PathUnescape, url.QueryUnescape} {
			back, err := unescape(escaped)
			require.NoError(t, err)
			require.Equal(t, text, back)
		}
	})
}

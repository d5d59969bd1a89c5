package s3_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABrokenListingIsAnError(t *testing.T) {
	const object = "<Contents><Key>f/a</Key><Size>1</Size></Contents>"
	for name, body := range map[string]string{
		"no token":       "<ListBucketResult><IsTruncated>true</IsTruncated>" + object + "</ListBucketResult>",
		"the same token": "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>" + object + "</ListBucketResult>",
		"a web page":     "<html><body>Please log in</body></html>",
		"nothing":        "",
		"half":           "<ListBucketResult><IsTruncated>false</IsTruncated>" + object,
	} {
		t.Run(name, func(t *testing.T) {
			store := openOverTLS(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
			var last error
			pages := 0
			for _, last = range store.List(t.Context(), "f") {
				pages++
				require.Less(t, pages, 5)
			}
			require.Error(t, last)
		})
	}
}

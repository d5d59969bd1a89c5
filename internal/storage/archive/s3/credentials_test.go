package s3_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/archive/s3"
)

func withoutKeys(t *testing.T) {
	archivetest.Isolate(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
}

func TestANewKeyInTheCredentialsFileIsUsed(t *testing.T) {
	withoutKeys(t)
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	synctest.Test(t, func(t *testing.T) {
		provider := s3.FreshCredentials("r", time.Second)
		for _, key := range []string{"old", "new"} {
			require.NoError(t, os.WriteFile(file, []byte("[default]\naws_access_key_id = "+key+"\naws_secret_access_key = s\n"), 0o600))
			time.Sleep(6 * time.Second)
			found, err := provider.Retrieve(t.Context())
			require.NoError(t, err)
			require.Equal(t, key, found.AccessKeyID)
		}
	})
}

func TestARefreshThatHangsIsGivenUpAndMadeAgain(t *testing.T) {
	withoutKeys(t)
	var answers atomic.Bool
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answers.Load() {
			<-r.Context().Done()
			return
		}
		_, _ = io.WriteString(w, `{"AccessKeyId": "fresh", "SecretAccessKey": "s"}`)
	}))
	defer agent.Close() // It waits until the hung request has been given up.
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.URL)
	provider := s3.FreshCredentials("r", 300*time.Millisecond)
	_, err := provider.Retrieve(t.Context())
	require.ErrorContains(t, err, "credentials")
	answers.Store(true)
	require.Eventually(t, func() bool {
		found, _ := provider.Retrieve(t.Context())
		return found.AccessKeyID == "fresh"
	}, time.Minute, 10*time.Millisecond)
}

package atomicfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/ca"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
)

func TestARevocationOutlastsAPowerCutInEveryCopyOfTheList(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	_, err := ca.Init(dir, ca.Plan{Cluster: "c", Operator: "kim", Sites: []string{"yard=a,b,c"}, APIPort: 7411, PeerPort: 7511})
	require.NoError(t, err)
	issuer, err := ca.Open(dir)
	require.NoError(t, err)
	operator, err := ca.Read(issuer.Path(ca.OperatorFile))
	require.NoError(t, err)
	lists, err := filepath.Glob(issuer.Path("yard", "*", ca.RevocationsFile))
	require.NoError(t, err)
	lists = append(lists, issuer.Path(ca.RevocationsFile))
	require.Len(t, lists, 4)

	// A cut leaves a file what it held when it was flushed. A name may lead to its file of now, or of its folder's last flush.
	type file struct {
		os.FileInfo
		content []byte
	}
	look := func(path string) file {
		info, err := os.Stat(path)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return file{info, content}
	}
	var flushed []file
	safelyNamed := map[string]file{}
	for _, path := range lists {
		flushed, safelyNamed[path] = append(flushed, look(path)), look(path)
	}
	afterCut := func(f file) (content []byte) {
		for _, kept := range flushed {
			if os.SameFile(kept.FileInfo, f.FileInfo) {
				content = kept.content
			}
		}
		return content
	}
	atomicfile.OnFlush(t, func(f *os.File) error {
		for _, path := range lists {
			require.Equal(t, look(path).content, afterCut(look(path)), "a cut now could tear %s", path)
			if filepath.Dir(path) == f.Name() {
				safelyNamed[path] = look(path)
			}
		}
		if info, _ := f.Stat(); !info.IsDir() {
			flushed = append(flushed, look(f.Name()))
		}
		return nil
	})
	require.NoError(t, issuer.Revoke([]pki.Summary{operator}))

	for _, path := range lists {
		require.NoError(t, os.WriteFile(issuer.Path(ca.RevocationsFile), afterCut(safelyNamed[path]), 0o600))
		records, err := issuer.Issued()
		require.NoError(t, err)
		require.Contains(t, records, ca.Record{Summary: operator, Revoked: true}, path)
	}
}

package archive_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/archive/s3"
)

func checkStore(t *testing.T, s archive.Store) {
	ctx, data := t.Context(), make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	size, hash := int64(len(data)), sha256.Sum256(data)
	require.ErrorIs(t, archive.Copy(ctx, s, "a/one", size, hash, io.Discard), archive.ErrMissing)
	require.Empty(t, archivetest.Names(t, s, "a"))
	require.NoError(t, archive.PutChecked(ctx, s, "a/one", archive.Bytes(data), hash))
	for _, r := range [][2]int64{{0, 1}, {5, 70_000}, {size - 3, 10}, {size, 10}, {size + 9, 10}} {
		got, err := s.Get(ctx, "a/one", r[0], r[1])
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[min(r[0], size):min(r[0]+r[1], size)], got), r)
	}
	archivetest.Damage(t, s, "a/one")
	require.ErrorIs(t, archive.Copy(ctx, s, "a/one", size, hash, io.Discard), archive.ErrDamaged)
	for _, wrong := range [][]byte{nil, data[:size-1], append(data, 0)} {
		require.NoError(t, s.Put(ctx, "a/one", archive.Bytes(wrong)))
		require.ErrorIs(t, archive.Copy(ctx, s, "a/one", size, hash, io.Discard), archive.ErrDamaged)
	}

	// S3 lists 1,000 objects to a page.
	var want []string
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range 1010 {
		name := fmt.Sprintf("%04d", i)
		want = append(want, name)
		puts.Go(func() error { return s.Put(ctx, "a/many/"+name, archive.Bytes([]byte(name))) })
	}
	require.NoError(t, puts.Wait())
	require.Equal(t, want, archivetest.Names(t, s, "a/many"))
	require.Equal(t, []string{"one"}, archivetest.Names(t, s, "a"))
	require.NoError(t, s.Delete(ctx, "a/one"))
	require.NoError(t, s.Delete(ctx, "a/one"))
	require.Empty(t, archivetest.Names(t, s, "a"))
}

func TestTheSimulatedArchiveIsAStore(t *testing.T) { checkStore(t, fault.NewArchive(1)) }

func TestAFolderIsAStoreThatOutlastsAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := archive.Folder(disk, "/mount")
	_, err := s.Get(t.Context(), "a/one", 0, 1)
	require.False(t, err == nil || archive.IsBad(err), "a folder that is not mounted has lost nothing: %v", err)
	require.Error(t, s.Put(t.Context(), "a/one", archive.Bytes(nil)))
	require.NoError(t, disk.MkdirAll("/mount", 0o700))
	checkStore(t, s)
	require.Len(t, archivetest.Names(t, archive.Folder(disk.CrashClone(vfs.CrashCloneCfg{}), "/mount"), "a/many"), 1010)
}

func TestAFolderThatGoesAwayDuringACallIsNotMadeAgainAndLosesNothing(t *testing.T) {
	for lastOp, struck := 1, true; struck; lastOp++ {
		disk, ops := vfs.NewMem(), 0
		require.NoError(t, disk.MkdirAll("/mount", 0o700))
		require.NoError(t, archive.Folder(disk, "/mount").Put(t.Context(), "a/one", archive.Bytes([]byte("1"))))
		s := archive.Folder(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if ops++; ops == lastOp {
				return disk.Rename("/mount", "/away")
			}
			return nil
		})), "/mount")
		_, err := s.Get(t.Context(), "a/one", 0, 1)
		require.False(t, archive.IsBad(err), "before operation %d: %v", lastOp, err)
		err = s.Put(t.Context(), "a/two", archive.Bytes([]byte("2")))
		struck = ops >= lastOp
		require.Equal(t, struck, err != nil, "before operation %d: %v", lastOp, err)
		_, err = disk.Stat("/mount")
		require.Equal(t, struck, err != nil, "before operation %d", lastOp)
	}
}

func TestARealS3ServerIsAStore(t *testing.T) {
	server := archivetest.StartServer(t)
	s, err := s3.Open(t.Context(), server.Address)
	require.NoError(t, err)
	checkStore(t, s)

	data := bytes.Repeat([]byte("again"), 1<<20)
	server.Set(archivetest.Failing(3))
	require.NoError(t, s.Put(t.Context(), "b", archive.Bytes(data)), "the third try sends the whole body again")
	require.NoError(t, archive.Copy(t.Context(), server.Direct, "b", int64(len(data)), sha256.Sum256(data), io.Discard))
	server.Set(nil)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "a-wrong-secret")
	s, err = s3.Open(t.Context(), server.Address)
	require.NoError(t, err)
	_, err = s.Get(t.Context(), "b", 0, 1)
	require.False(t, err == nil || archive.IsBad(err), "%v", err)
	require.NotContains(t, err.Error(), "a-wrong-secret")
}

func TestWithNoCredentialsNoMetadataServiceIsAsked(t *testing.T) {
	var calls atomic.Int32
	mock := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }))
	defer mock.Close()
	archivetest.Isolate(t)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", mock.URL)
	s, err := s3.Open(t.Context(), "s3://bucket?endpoint="+mock.URL)
	require.NoError(t, err)
	_, err = s.Get(t.Context(), "a", 0, 1)
	require.ErrorContains(t, err, "credentials")
	require.Zero(t, calls.Load())
}

func TestAnAddressIsCheckedAndNeverRepeated(t *testing.T) {
	for text, want := range map[string]archive.Address{
		"file:///mnt/a/": {Folder: "/mnt/a"},
		"s3://b":         {Bucket: "b"},
		"s3://b/p/q/?endpoint=http://127.0.0.1:1&region=r": {Bucket: "b", Prefix: "p/q", Endpoint: "http://127.0.0.1:1", Region: "r"},
	} {
		got, err := archive.ParseAddress(text)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	for _, bad := range []string{
		"", "hush", "file://hush/a", "s3://", "s3://k:hush@b", "s3://k:hush/x@b", "s3://b?secret=hush", "s3://b?endpoint=hush", "s3://b?endpoint=http://k:hush@127.0.0.1",
	} {
		_, err := archive.ParseAddress(bad)
		require.Error(t, err, bad)
		require.NotContains(t, err.Error(), "hush")
	}
}

func TestNothingIsWrittenToAMountPointThatIsListedAndNotMounted(t *testing.T) {
	disk := vfs.NewMem()
	write := func(path, text string) {
		require.NoError(t, disk.MkdirAll(disk.PathDir(path), 0o750))
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(text))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	put := func(root string) error {
		require.NoError(t, disk.MkdirAll(root, 0o750))
		return archive.Folder(disk, root).Put(t.Context(), "a/one", archive.Bytes(nil))
	}
	write("/etc/fstab", "/dev/a / ext4\n#nas:/old /other nfs\n/dev/b none swap\nnas:/x /the\\040share/ nfs nofail\n")
	write("/proc/self/mounts", "/dev/a / ext4\n")
	require.ErrorContains(t, put("/the share"), "not mounted")
	require.ErrorContains(t, put("/the share/tessel"), "not mounted")
	require.NoError(t, put("/the shared"))
	require.NoError(t, put("/other"))

	write("/proc/self/mounts", "/dev/a / ext4\nnas:/x /the\\040share nfs\n")
	require.NoError(t, put("/the share/tessel"))
}

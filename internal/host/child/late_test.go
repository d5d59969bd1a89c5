package child

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

func TestASnapshotIsPassedOverIfAFileThatWasLoadedLateHasChanged(t *testing.T) {
	first, tariff := startFake(t), filepath.Join(t.TempDir(), "tariff")
	snapshot := func(s kind.State) []byte {
		_, data, err := s.Snapshot()
		require.NoError(t, err)
		return data
	}
	restore := func(price string, data []byte) (kind.State, error) {
		require.NoError(t, os.WriteFile(tariff, []byte(price), 0o600))
		next, err := Start(Config{Path: first.Path, Log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(next.Close)
		return next.Kinds()[0].Kind.Restore(1, data)
	}
	require.NoError(t, os.WriteFile(tariff, []byte("1"), 0o600))
	require.Equal(t, "6b86b273ff34fce1", hashOfFile(tariff), "as in the SDK's test")
	s := first.Kinds()[0].Kind.New()
	require.NoError(t, s.Apply(1, &tesselv1.Event{Type: "e", Version: 1, Data: []byte(tariff)}))
	data := snapshot(s)

	_, err := restore("10", data)
	require.Error(t, err)
	s, err = restore("1", data)
	require.NoError(t, err)
	_, err = restore("10", snapshot(s))
	require.Error(t, err, "a host that never loaded the file has passed the state on")
}

func TestAHostEndsIfItsChildrenLoadTwoFormsOfAFile(t *testing.T) {
	app, tariff := startFake(t), filepath.Join(t.TempDir(), "tariff")
	load := func(price string) error {
		require.NoError(t, os.WriteFile(tariff, []byte(price), 0o600))
		s := app.Kinds()[0].Kind.New()
		require.NoError(t, s.Apply(1, &tesselv1.Event{Type: "e", Version: 1, Data: []byte(tariff)}))
		_, _, err := s.Snapshot()
		return err
	}
	require.NoError(t, load("1"))
	require.ErrorIs(t, load("10"), errNoChild)
	require.ErrorIs(t, <-app.Failed(), errChanged)
}

func TestASnapshotServesOnUnchangedFilesHoweverManyWereSought(t *testing.T) {
	const customers = 300
	write := func(folder, path, text string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(folder, path), []byte(text), 0o600))
	}
	for _, form := range []string{"tariffs/C%d.json", "tariffs/%d/rate.json", "%d.json", "../tariffs/%d.json"} {
		t.Run(form, func(t *testing.T) {
			name := func(i int) string { return fmt.Sprintf(form, i) }
			folder := filepath.Join(t.TempDir(), "app")
			write(folder, "log", "")
			first := lateFiles{folder: folder}
			for i := range customers {
				write(folder, name(i), "1")
			}
			require.NoError(t, os.Remove(filepath.Join(folder, name(1))))
			require.NoError(t, os.Symlink(filepath.Join(folder, "../target"), filepath.Join(folder, name(1))))
			write(folder, "../target/not a file", "")
			for i := range 10 * customers {
				require.NoError(t, first.add(fileHashes{name(i): hashOfFile(filepath.Join(folder, name(i)))}))
			}
			named := first.all()
			require.LessOrEqual(t, len(named), customers+1, "callers' data must not swell a snapshot")
			require.True(t, first.adopt(named))
			serves := func() bool { return (&lateFiles{folder: folder}).adopt(named) }

			write(folder, "log", "a line")
			next := lateFiles{folder: folder}
			require.True(t, next.adopt(named))
			require.Equal(t, named, next.all())
			require.NoError(t, next.add(fileHashes{name(0): named[name(0)], name(-1): ""}))

			write(folder, name(0), "10")
			require.False(t, serves(), "a file has changed")
			write(folder, name(0), "1")
			require.True(t, serves())

			require.NoError(t, os.RemoveAll(filepath.Join(folder, "../target")))
			write(folder, "../target", "1")
			require.False(t, serves(), "a link now leads to a file")
			require.NoError(t, os.Remove(filepath.Join(folder, "../target")))
			write(folder, "../target/not a file", "")
			require.True(t, serves())

			write(folder, name(customers), "1")
			require.False(t, serves(), "a missing file has come")
			come := fileHashes{name(customers): named[name(0)]}
			require.False(t, next.adopt(come))
			require.ErrorIs(t, next.add(come), errChanged)

			loaded := lateFiles{folder: folder}
			require.NoError(t, loaded.add(come))
			require.NoError(t, os.RemoveAll(filepath.Join(folder, strings.TrimSuffix(name(customers), "/rate.json"))))
			require.True(t, serves())
			require.False(t, loaded.adopt(named), "a child still has the file")
		})
	}
}

package entrylog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
)

func TestAFreedFileIsWrittenAgainOnlyOnceItsReadersAreDone(t *testing.T) {
	fs := vfs.NewCrashableMem()
	folder := Folder{FS: fs, FileBytes: 1000, Spares: new(Spares)}
	first, end := folder.Open(ID{1, 1}, Front{}), int64(0)
	var places []Place
	write := func(to *EntryLog, count int) {
		w := to.Extend(end)
		for range count {
			place, _ := w.Add([]byte("job"), []shard.Link{{Position: uint64(len(places)), Entry: bytes.Repeat([]byte{byte(len(places))}, 450)}})
			places = append(places, place)
		}
		require.NoError(t, w.Close())
		end = w.End()
	}
	requireWhole := func(entryLog *EntryLog, from int) {
		for i := from; i < len(places); i++ {
			c, err := entryLog.Read(places[i], nil)
			require.NoError(t, err)
			require.EqualValues(t, i, c.Entries().first)
		}
	}
	files := func(fs vfs.FS) int {
		names, err := fs.List("")
		require.NoError(t, err)
		return len(names)
	}
	write(first, 10)
	front := Front{Start: places[7].At}
	second := folder.Open(first.ID, front)
	first.Retain()
	require.NoError(t, first.YieldTo(second))
	write(second, 4)
	requireWhole(first, 0)
	require.NoError(t, first.Release())

	before := files(fs)
	write(second, 4)
	require.Equal(t, before, files(fs), "new files were made while spares waited")
	requireWhole(second, 7)

	survivor := Folder{FS: fs.CrashClone(vfs.CrashCloneCfg{}), FileBytes: folder.FileBytes}
	require.NoError(t, survivor.Sweep(map[ID]Extent{first.ID: {front, end}}))
	require.Equal(t, before-1, files(survivor.FS), "the last spare must go")
	requireWhole(survivor.Open(first.ID, front), 7)
}

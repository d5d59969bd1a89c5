package backup_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

func largeEvent(seed byte) []byte {
	data := make([]byte, 512<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "large", Data: data}}})
}

func skim(t *testing.T, file []byte) error {
	from, err := backup.Open(t.Context(), bytes.NewReader(file))
	if err != nil {
		return err
	}
	return from.Skim()
}

func TestEveryCutAndEveryChangedByteIsNoticed(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Note: "kept"})
		file := y.Backup()
		from, err := backup.Open(t.Context(), bytes.NewReader(file))
		require.NoError(t, err)
		scratch, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "/scratch", Site: "yard"})
		require.NoError(t, err)
		defer scratch.Close()
		require.NoError(t, from.Verify(t.Context(), scratch))
		require.Equal(t, [3]uint64{uint64(len(file)), 1, 1}, [3]uint64{from.Summary.Bytes, from.Summary.Subjects, from.Summary.Entries})

		for i := range file {
			require.ErrorIs(t, skim(t, file[:i]), backup.ErrCutShort, i)
			changed := slices.Clone(file)
			changed[i] ^= 1
			require.Error(t, skim(t, changed), i)
		}
	})
}

func TestABadRestoreSaysWhyAndLeavesNothing(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Note: "kept"})
		time.Sleep(time.Second)
		file := y.Backup()
		require.ErrorContains(t, y.TryRestore("yard1", file), "in use")
		y.Kill(y.Servers()...)
		require.ErrorContains(t, y.TryRestore("yard1", file), "is not empty")
		clear(y.Disks)

		with := func(at int, b byte) []byte { return slices.Concat(file[:at], []byte{b}, file[at+1:]) }
		adjust := y.Adjust
		for want, c := range map[string]struct {
			file   []byte
			change func(*node.Config)
		}{
			"not a Tessel backup":                             {file: []byte("a shopping list, and a long one")},
			"format 4, and this version reads formats 1 to 3": {file: with(17, 4)},
			"cut short":                 {file: file[:len(file)-1]},
			"fails its checksum":        {file: with(len(file)-30, ^file[len(file)-30])},
			"something follows its end": {file: slices.Concat(file, file)},
			`and not of "quay"`:         {file, func(cfg *node.Config) { cfg.Site = "quay" }},
			`in "staging"`:              {file, func(cfg *node.Config) { cfg.Cluster = "staging" }},
			"has 6 shards":              {file, func(cfg *node.Config) { cfg.Shards = 24 }},
			"not among the founders":    {file, func(cfg *node.Config) { cfg.Name = "yard9" }},
			"the backup was taken later": {file, func(cfg *node.Config) {
				behind := fault.NewClock(cfg.Env.Clock)
				behind.Jump(-time.Hour)
				cfg.Env.Clock = behind
			}},
		} {
			y.Adjust = c.change
			require.ErrorContains(t, y.TryRestore("yard1", c.file), want)
			if disk := y.Disks["yard1"]; disk != nil {
				left, _ := disk.List("/data")
				require.Subset(t, []string{"LOCK"}, left, want)
			}
		}
		y.Adjust = adjust
		require.NoError(t, y.TryRestore("yard1", file))
		y.Found()
		require.Equal(t, []string{"kept"}, y.notes(named("a")))
	})
}

// cloningClock keeps what is flushed on a disk each time that it is read.
type cloningClock struct {
	*fault.Clock
	read func()
}

func (c cloningClock) Now() time.Time {
	c.read()
	return c.Clock.Now()
}

func TestARestoreThatIsCutShortStartsNoServerAndCanBeRunAgain(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Note: "kept"})
		file := y.Backup()
		y.Kill(y.Servers()...)
		clear(y.Disks)
		// A restore last reads the clock when the shards are unpacked, and nothing is fenced yet.
		var halfWay *vfs.MemFS
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			cfg.Env.Clock = cloningClock{fault.NewClock(cfg.Env.Clock), func() { halfWay = y.Copy("yard1") }}
		}
		require.NoError(t, y.TryRestore("yard1", file))
		y.Adjust, y.Disks["yard1"] = adjust, halfWay
		_, err := y.TryStart("yard1")
		require.ErrorContains(t, err, "did not finish")
		require.NoError(t, y.TryRestore("yard1", file))
		y.Found()
		require.Equal(t, []string{"kept"}, y.notes(named("a")))
	})
}

func TestARestoredSiteWaitsIfItsOnlyCopyIsLost(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Note: "kept"})
		file := y.Backup()
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.NoError(t, y.TryRestore("yard1", file))
		// The second server gets copies, but cannot show that nothing was saved on the other two.
		y.Start("yard1", "yard2")
		time.Sleep(5 * time.Second)
		y.Kill("yard1")
		restored := y.Disks["yard1"]
		delete(y.Disks, "yard1")
		y.Start("yard1", "yard3")
		time.Sleep(5 * time.Second)
		_, _, err := y.obey.Send(t.Context(), y.client, named("a"), order{Note: "too soon"})
		require.Error(t, err)
		y.Kill("yard1")
		y.Disks["yard1"] = restored
		y.Start("yard1")
		y.AwaitHealth()
		require.Equal(t, "kept", y.notes(named("a"))[0])
	})
}

func TestARestoreTakesTheFolderOfAServerThatWaitedForASite(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Note: "kept"})
		file := y.Backup()
		y.Kill(y.Servers()...)
		clear(y.Disks)
		adjust, dir := y.Adjust, ""
		y.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.FoundsOnWord, cfg.Shards, dir = true, 0, cfg.DataDir
		}
		y.Start("yard2", "yard3", "yard1")
		time.Sleep(time.Minute)
		y.Kill("yard1")
		// A real program makes this too. A test's code has no identity to keep standbys by.
		require.NoError(t, y.Disks["yard1"].MkdirAll(dir+"/standbys", 0o700))
		for _, name := range []string{"yard.backup", "segments/history"} {
			disk := y.Disks["yard1"]
			other, err := disk.Create(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, other.Close())
			require.ErrorContains(t, y.TryRestore("yard1", file), "is not empty")
			require.NoError(t, disk.Remove(disk.PathJoin(dir, name)))
		}
		require.NoError(t, y.TryRestore("yard1", file))
		y.Start("yard1")
		y.AwaitHealth()
		require.Equal(t, []string{"kept"}, y.notes(named("a")))
	})
}

package edge_test

import (
	"archive/zip"
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

var archiveAs = flag.String("archive", "", "write the disks of this version to this new `file` in testdata")

const archivedSteps = 400

// TestArchiveDisks leaves something of every kind on the disks of three servers
// and a tractor, and cuts their power. Run it when a stored format changes.
func TestArchiveDisks(t *testing.T) {
	if *archiveAs == "" {
		t.Skip("needs -archive")
	}
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.leaveSomethingOfEveryKind()
		tr.kill()
		y.Kill(y.Servers()...)
		y.Disks[tr.name] = tr.disk

		var archive bytes.Buffer
		files := zip.NewWriter(&archive)
		for machine, disk := range y.Disks {
			pack(t, files, machine, disk, "/data")
		}
		require.NoError(t, files.Close())
		require.NoError(t, os.MkdirAll("testdata", 0o755))
		require.NoError(t, os.WriteFile(filepath.Join("testdata", *archiveAs), archive.Bytes(), 0o644))
	}, func(y *yard) {
		adjust := y.Adjust
		// A small log is trimmed, so that part of the journal is in the store alone.
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.LogBudget = 64 << 10 }
	})
}

func (tr *tractor) leaveSomethingOfEveryKind() {
	tr.recordMany(tesselv1.Status_SAVED, "saved", archivedSteps)
	done := tr.record(tesselv1.Status_SAVED, "done", &tesselv1.Call{Target: "crane", Key: "k", Data: []byte("done")})
	tr.awaitState(done.Commitments[0], fulfilled)
	tr.released("owed")
	tr.goOffline()
	tr.recordMany(tesselv1.Status_PROVISIONAL, "offline", 5)
	queued := tr.request("queued")
	queued.QueueSeconds = 3600
	receipt, err := tr.client.Send(tr.ctx, queued)
	require.NoError(tr.T, err)
	require.Equal(tr.T, tesselv1.Status_QUEUED, receipt.Status)
}

func pack(t *testing.T, files *zip.Writer, machine string, disk vfs.FS, dir string) {
	names, err := disk.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		name = path.Join(dir, name)
		if info, err := disk.Stat(name); err == nil && info.IsDir() {
			pack(t, files, machine, disk, name)
			continue
		}
		from, err := disk.Open(name)
		require.NoError(t, err)
		to, err := files.Create(machine + name)
		require.NoError(t, err)
		_, err = io.Copy(to, from)
		require.NoError(t, err)
	}
}

// The archives in testdata were written by released versions, and must never be replaced.
func TestReleasedDisksOpenWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			inYard(t, 1, checkReleasedDisks, func(y *yard) { y.Disks = nodetest.UnpackUpgraded(y.T, archive, "yard1", "yard2", "yard3") })
		})
	}
}

func checkReleasedDisks(t *testing.T, y *yard) {
	tr := y.park("t1")
	var want []string
	for i := range archivedSteps {
		want = append(want, fmt.Sprint("saved", i))
	}
	want = append(want, "done", "owed")
	require.Equal(t, want, tr.events())
	repeat, err := y.client.Send(y.ctx, tr.request("saved0"))
	require.NoError(t, err)
	require.Equal(t, "saved0", tr.journal()[repeat.Position-1].Events[0].Type, "its request id is remembered")
	before := tr.describe()
	require.Len(t, before.Owes, 1)
	require.Len(t, before.Inbox, 1)

	tr.disk = y.Disks[tr.name]
	tr.start().awaitHolding()
	want = append(want, "offline0", "offline1", "offline2", "offline3", "offline4", "queued")
	y.await("the spool and the inbox are in the journal", func() bool { return len(tr.events()) >= len(want) })
	require.Equal(t, want, tr.events())
	tr.awaitState(before.Owes[0].Id, inDoubt)
	again := tr.record(tesselv1.Status_SAVED, "again", &tesselv1.Call{Target: "crane", Key: "k", Data: []byte("done")})
	tr.awaitState(again.Commitments[0], cancelled)
	require.Zero(t, y.crane.started("done")+y.crane.started("owed"))
}

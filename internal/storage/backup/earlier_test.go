package backup_test

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// elsewhere describes the same site on other machines, NAME1 and so on, whose servers have the yard's names.
func (y *yard) elsewhere(name string, adjust func(*node.Config)) *nodetest.Site {
	other := nodetest.NewSite(y.T, y.Net, name, 3)
	for i := range other.Founders {
		other.Founders[i].Name = y.Founders[i].Name
	}
	other.Adjust = func(cfg *node.Config) {
		cfg.Site, cfg.Name = y.Name, strings.Replace(cfg.Name, name, y.Name, 1)
		if adjust != nil {
			adjust(cfg)
		}
	}
	return other
}

func TestNoRestoreReplacesASiteThatLeadsShards(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		file, heir := y.found().Backup(), y.elsewhere("heir", nil)
		err := heir.TryRestore("heir1", file)
		require.ErrorIs(t, err, node.ErrEarlierSiteRuns)
		require.ErrorContains(t, err, "yard1:1")
		require.Empty(t, y.AwaitHealth().Warnings, "the question harms nothing")
		heir.RestoresUnasked = true
		require.NoError(t, heir.TryRestore("heir1", file), "the folder can take a drill, as the refusal says")
		heir.RestoresUnasked = false
		clear(heir.Disks)

		y.Kill("yard1", "yard2")
		require.NoError(t, heir.TryRestore("heir1", file), "a survivor that cannot save bars nothing")
	})
}

func TestARestoreAsksItsOwnFoundersToo(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		file, heir := y.found().Backup(), y.elsewhere("heir", nil)
		y.Kill(y.Servers()...)
		require.NoError(t, heir.TryRestore("heir1", file))
		heir.Start("heir1", "heir2", "heir3")
		heir.AwaitHealth()
		heir.Kill("heir1")
		time.Sleep(10 * time.Second)
		delete(heir.Disks, "heir1")
		require.ErrorIs(t, heir.TryRestore("heir1", file), node.ErrEarlierSiteRuns)
	})
}

func TestARestoreFindsARunningSiteThroughTLS(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Authority = pkitest.New(t)
		file := y.found().Backup()
		y.Kill("yard1")
		time.Sleep(10 * time.Second)
		delete(y.Disks, "yard1")
		require.ErrorContains(t, y.TryRestore("yard1", file), "leads shards")
		y.Authority = pkitest.New(t)
		require.ErrorContains(t, y.TryRestore("yard1", file), "cannot be asked")
		y.Kill(y.Servers()...)
		require.NoError(t, y.TryRestore("yard1", file))
	})
}

func TestNoRestoreReplacesASiteWhoseBackupAdvances(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found()
		heir := y.elsewhere("heir", nil)
		y.Net.CutBoth("heir1", fault.Anyone)
		restore := func() error {
			from, err := catalog.Open(t.Context(), "")
			require.NoError(t, err)
			defer from.Close()
			return heir.TryRestoreFrom("heir1", from)
		}
		require.ErrorContains(t, restore(), "its continuous backup advances")
		y.Kill(y.Servers()...)
		require.NoError(t, restore(), "the refusal left the folder empty")
	})
}

// unlistable fails each listing of points, as a bucket may whose folder is full of delete markers.
type unlistable struct{ archive.Store }

func (u unlistable) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	if !strings.HasSuffix(folder, "/points") {
		return u.Store.List(ctx, folder)
	}
	return func(yield func(archive.Object, error) bool) {
		yield(archive.Object{}, errors.New("the listing timed out"))
	}
}

func TestANamedBackupReplacesItsSiteThoughNoneCanBeListed(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		catalog := y.withArchive(objects, true)
		y.found()
		heir := y.elsewhere("heir", nil)
		y.Net.CutBoth("heir1", fault.Anyone)
		restore := func() error {
			name, _ := openNewest(t, catalog)
			broken := catalog
			broken.Store = unlistable{objects}
			from, err := broken.Open(t.Context(), name)
			require.NoError(t, err)
			defer from.Close()
			return heir.TryRestoreFrom("heir1", from)
		}
		require.ErrorContains(t, restore(), "its continuous backup advances")
		y.Kill(y.Servers()...)
		require.NoError(t, restore())
	})
}

package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
	"github.com/tessel-freight/tessel/internal/storage/diskhealth"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

const (
	storeFolder = "store"
	// segmentFolder is outside the store, and stays when that is set aside.
	segmentFolder = "segments"
	logFolder     = "log"
	// maxSetAside bounds the damaged stores that a server keeps, and the damaged
	// logs. It deletes none, so past that it stops: the disk is not to be trusted.
	maxSetAside = 3
)

var errDamagedStore = errors.New("the store is damaged")

func storeIsDamaged(err error) bool {
	return errors.Is(err, errDamagedStore) || errors.Is(err, shard.ErrDamaged)
}

// openStore sets a damaged store aside and makes an empty one. The restart rule
// then has its replicas catch up before they count.
func (n *lifetime) openStore(files vfs.FS, data *datadir.Folder) (*store.Store, error) {
	if _, err := listSetAside(data); err != nil {
		return nil, err
	}
	if data.SiteID != 0 {
		if _, err := data.CheckParts(datadir.Label{SiteID: data.SiteID, Server: n.cfg.Name}, logFolder, storeFolder); err != nil {
			return nil, err
		}
	}
	damage := n.cfg.damage
	if damage == nil {
		state, err := n.tryStore(files, data)
		if !store.Damaged(err) {
			return state, err
		}
		damage = err
	}
	n.cfg.Log.Error("setting the store aside; this server will catch up from the others", "reason", damage)
	if err := data.SetAside(storeFolder); err != nil {
		return nil, err
	}
	if err := errors.Join(data.Remove(disputedFile), data.Remove(dissentFile)); err != nil {
		return nil, err
	}
	if _, err := listSetAside(data); err != nil {
		return nil, err
	}
	return n.tryStore(files, data)
}

func (n *lifetime) tryStore(files vfs.FS, data *datadir.Folder) (*store.Store, error) {
	files, err := diskhealth.GuardManifest(files, data.Path(storeFolder))
	if err != nil {
		return nil, err
	}
	_, heads := n.cfg.cacheShares()
	state, err := store.Open(store.Config{
		FS: files, Dir: data.Path(storeFolder), SegmentDir: data.Path(segmentFolder), Site: n.cfg.Site,
		CacheBytes: heads, SegmentBytes: n.cfg.SegmentBytes, Log: n.cfg.Log,
		Fatal: func(err error) {
			if store.Damaged(err) {
				err = fmt.Errorf("%w: %w", errDamagedStore, err)
			}
			n.failed.Report(err)
		},
	})
	if err != nil {
		// A store that did not open may have reported that as fatal too.
		select {
		case again := <-n.failed:
			n.cfg.Log.Debug("the store did not open", "error", again)
		default:
		}
	}
	return state, err
}

// listSetAside fails if too much has been set aside.
func listSetAside(data *datadir.Folder) (all []string, _ error) {
	for _, under := range []string{"", logFolder} {
		paths, err := data.Aside(under)
		if err != nil {
			return nil, err
		}
		if len(paths) > maxSetAside {
			return nil, fmt.Errorf("this disk has damaged its data %d times; replace it, or move these away to go on: %s", len(paths), strings.Join(paths, ", "))
		}
		all = append(all, paths...)
	}
	return all, nil
}

func (g *groups) reportSetAside() error {
	paths, err := listSetAside(g.data)
	g.node.roster.Announce(func(p *pb.Presence) { p.SetAside = paths })
	return err
}

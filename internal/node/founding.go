package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/internal/cluster/cloneguard"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// AllowFounding gives the first founder an operator's word that its site is new.
func AllowFounding(cfg Config) error {
	if founders := cfg.founders(); slices.Index(founders, cfg.Name) != 0 {
		return fmt.Errorf("a site is founded by the first by name of its founders %v, and this is %s", founders, cfg.Name)
	}
	return datadir.GiveWord(cfg.Env.FS, cfg.DataDir)
}

// archived names a folder in which the archive has something of the site, if there is one.
func (c *Config) archived(ctx context.Context) (string, error) {
	if c.Archive == nil {
		return "", nil
	}
	folders := c.catalog().Folders()
	for shard := range uint32(c.Shards) {
		folders = append(folders, archiver.Segments{Site: c.Site}.Folder(shard))
	}
	for _, folder := range folders {
		for _, err := range c.Archive.List(ctx, folder) {
			return folder, err
		}
	}
	return "", nil
}

// holdsNothing reports whether all of this server's replicas run, and none has had an entry.
func (n *lifetime) holdsNothing() bool {
	m, self := n.maps.Map(), n.maps.Map().ID(n.cfg.Name)
	for group, placed := range m.Groups {
		if raft := n.groups.Raft(uint32(group)); placed.Keeps(self) && (raft == nil || raft.Status().Commit > 1) {
			return false
		}
	}
	return true
}

// leaveSite makes the folder of such a server an empty one. The map goes last, so a crash only has it done again.
func leaveSite(data *datadir.Folder) error {
	if err := forgetImports(data); err != nil {
		return err
	}
	for _, name := range []string{logFolder, storeFolder, segmentFolder, topology.AbandonmentsFile, cloneguard.File} {
		if err := data.SetAside(name); err != nil {
			return err
		}
	}
	if err := errors.Join(controller.Erase(data), data.LeaveSite()); err != nil {
		return err
	}
	return data.SetAside(topology.File)
}

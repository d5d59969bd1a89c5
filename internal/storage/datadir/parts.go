package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A part of the folder may be a volume of its own, and the wrong one may be mounted. So an empty file in it names its site and its server.
const labelPrefix = "belongs-to-"

// Label says whose a part of a data folder is.
type Label struct {
	SiteID uint64
	Server string
}

func (l Label) name() string {
	return fmt.Sprintf("%s%016x-%016x", labelPrefix, l.SiteID, xxhash.Sum64String(l.Server))
}

// CheckParts refuses any that has another label. It returns those that exist, and have none.
func (f *Folder) CheckParts(own Label, parts ...string) (bare []string, _ error) {
	for _, part := range parts {
		names, err := f.fs.List(f.Path(part))
		if errors.Is(err, fs.ErrNotExist) || env.Unreadable(err) {
			continue // Whoever opens it makes it anew.
		} else if err != nil {
			return nil, err
		}
		labelled := false
		for _, name := range names {
			if labelled = labelled || name == own.name(); name != own.name() && strings.HasPrefix(name, labelPrefix) {
				return nil, fmt.Errorf("%s is from another server, or from another cluster or an earlier site of this name; put back this server's own, or start it with an empty data folder", f.Path(part))
			}
		}
		if !labelled {
			bare = append(bare, part)
		}
	}
	return bare, nil
}

// LabelParts is CheckParts, and gives the label to those that have none.
func (f *Folder) LabelParts(own Label, parts ...string) error {
	bare, err := f.CheckParts(own, parts...)
	if err != nil {
		return err
	}
	for _, part := range bare {
		file, err := f.fs.Create(f.fs.PathJoin(f.Path(part), own.name()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Close(), env.SyncDir(f.fs, f.Path(part))); err != nil {
			return err
		}
	}
	return nil
}

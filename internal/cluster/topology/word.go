package topology

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Founders that have lost their disks cannot tell that from a first start. An operator can, and so may the archive.

// archiveTime bounds one look at the archive.
const archiveTime = 10 * time.Second

// forbidden says why the first founder may not found the site, though no server knows of one.
func (k *Keeper) forbidden(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, archiveTime)
	defer cancel()
	switch object, err := k.cfg.Archived(ctx); {
	case err != nil:
		return fmt.Sprintf("the site is not founded until its archive can be read: %v", err)
	case object != "":
		return fmt.Sprintf("the site is not founded again, since its archive has %s; restore a backup, or give a new site another archive", object)
	case k.awaitsWord():
		return k.lacksWord()
	}
	return ""
}

func (k *Keeper) lacksWord() string {
	return fmt.Sprintf("if the site is new, run `tessel server found` on %s; if it is not, start a server that has its data, or restore a backup", k.cfg.Founders[0])
}

func (k *Keeper) awaitsWord() bool {
	return k.cfg.NeedsWord && !k.cfg.Folder.Has(datadir.WordFile)
}

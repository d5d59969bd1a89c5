// Package datadir guards a data folder: one process uses it at a time, and only
// as the member of the cluster that it was made for.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// format covers all that a folder holds. Raise keeps earlier releases out before anything is written that they would misread.
	format = version.Current
	// openingFormat is the least that a folder has once this version has opened it.
	openingFormat = version.Oldest
	lockFile      = "LOCK"
	identityFile  = "identity.json"
	// rememberedBoots is how many earlier lifetimes a folder can vouch for.
	rememberedBoots = 8
)

// Owner says whose data a folder holds.
type Owner struct {
	Cluster string `json:"cluster"`
	Site    string `json:"site"`
	Name    string `json:"name"`
	// Layout is the settings that the data would be misread without.
	Layout string `json:"layout"`
}

func (o Owner) String() string {
	return fmt.Sprintf("%s of site %s in cluster %q (%s)", o.Name, o.Site, o.Cluster, o.Layout)
}

type identity struct {
	Format int   `json:"format"`
	Owner  Owner `json:"owner"`
	// SiteID tells the site from others of its name. It is zero until the server has had a map.
	SiteID uint64 `json:"site_id,omitempty"`
	// Place tells the folder from a copy of it, whose lock proves nothing about the original.
	Place    string   `json:"place"`
	Boots    []uint64 `json:"boots"`
	Checksum uint64   `json:"checksum"`
	// Hardware is outside the checksum, which the first release must be able to verify. If damaged, it matches no machine.
	Hardware string `json:"hardware,omitempty"`
}

// Folder is a locked data folder.
type Folder struct {
	// StoppedBoots are the earlier lifetimes that are known to have stopped: they
	// held this very lock, or ran on this hardware before it last booted.
	StoppedBoots []uint64
	// SiteID is what SetSite has recorded, or zero.
	SiteID uint64

	fs   vfs.FS
	dir  string
	lock io.Closer
	// aside names the folder for what this lifetime finds damaged.
	aside string
	// format is the identity's, and amending is held while that file changes.
	format   atomic.Uint32
	amending syncx.Lock
}

// Open makes or checks a folder, locks it, and records this lifetime in it.
// machine is as in env.Env. Such a folder vouches for no lifetime before a reboot, which outlasts a server's lease anyway.
func Open(disk vfs.FS, dir, machine string, owner Owner, boot uint64) (*Folder, error) {
	return OpenOn(env.Env{FS: disk, Machine: machine}, dir, owner, boot)
}

// OpenOn is Open for a folder that also knows its hardware.
func OpenOn(machine env.Env, dir string, owner Owner, boot uint64) (*Folder, error) {
	disk := machine.FS
	if err := env.MakeDir(disk, dir, 0o700); err != nil {
		return nil, err
	}
	held, err := lock(disk, dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{fs: disk, dir: dir, lock: held, amending: syncx.NewLock(), aside: fmt.Sprintf("%s%016x", asidePrefix, boot)}
	if err := f.claim(machine, owner, boot); err != nil {
		return nil, errors.Join(fmt.Errorf("data folder %s: %w", dir, err), f.Close())
	}
	return f, nil
}

func lock(disk vfs.FS, dir string) (io.Closer, error) {
	held, err := disk.Lock(disk.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("the data folder %s is in use by another process: %w", dir, err)
	}
	return held, nil
}

func (f *Folder) claim(machine env.Env, owner Owner, boot uint64) error {
	found, err := f.readIdentity()
	if errors.Is(err, ErrDamaged) {
		// The rest is kept. The site map says which site it is of, and a server that has lost both does not start.
		found, err = identity{Owner: owner}, f.SetAside(identityFile)
	} else if errors.Is(err, fs.ErrNotExist) {
		found, err = identity{Owner: owner}, nil
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", identityFile, err)
	case found.Format > format:
		return fmt.Errorf("it has format %d, and this version reads formats 1 to %d", found.Format, format)
	case found.Owner != owner:
		return fmt.Errorf("it belongs to %s, not to %s", found.Owner, owner)
	}
	lock, err := f.fs.Stat(f.Path(lockFile))
	if err != nil {
		return err
	}
	place := machine.Machine + " " + fileID(lock)
	rebooted := machine.Hardware != "" && found.Hardware == machine.Hardware && !strings.HasPrefix(found.Place, machine.Machine+" ")
	if found.Place == place || rebooted {
		f.StoppedBoots = found.Boots[max(0, len(found.Boots)-rememberedBoots):]
	}
	found.Place, found.Hardware, found.Boots = place, machine.Hardware, append([]uint64{}, f.StoppedBoots...)
	found.Boots = append(found.Boots, boot)
	found.Format, f.SiteID = max(found.Format, openingFormat), found.SiteID
	f.format.Store(uint32(found.Format))
	return f.writeIdentity(found)
}

func (f *Folder) writeIdentity(i identity) error {
	i.Checksum = i.sum()
	data, err := json.Marshal(i)
	if err != nil {
		return err
	}
	return f.Write(identityFile, data)
}

// StoredLayout returns the layout of a folder's owner without opening it. It is empty if that cannot be read, and Open then tells why.
func StoredLayout(disk vfs.FS, dir string) string {
	found, err := (&Folder{fs: disk, dir: dir}).readIdentity()
	if err != nil {
		return ""
	}
	return found.Owner.Layout
}

// SetLayout corrects a layout that was only assumed when the folder was opened.
func (f *Folder) SetLayout(layout string) error {
	return f.amend(func(i *identity) { i.Owner.Layout = layout })
}

// SetSite records which site the folder's data is of.
func (f *Folder) SetSite(id uint64) error {
	f.SiteID = id
	return f.amend(func(i *identity) { i.SiteID = id })
}

// LeaveSite is for a folder that was emptied. It forgets the format too, which its next site would take for a finish that had begun.
func (f *Folder) LeaveSite() error {
	f.SiteID = 0
	f.format.Store(openingFormat)
	return f.amend(func(i *identity) { i.SiteID, i.Format = 0, openingFormat })
}

// Format is the oldest version that may open the folder.
func (f *Folder) Format() uint32 { return f.format.Load() }

// Raise closes the folder to the versions before a format. It costs nothing if it is closed to them already.
func (f *Folder) Raise(to uint32) error {
	if f.Format() >= to {
		return nil
	}
	err := f.amend(func(i *identity) { i.Format = max(i.Format, int(to)) })
	if err == nil {
		f.format.Store(to)
	}
	return err
}

func (f *Folder) amend(change func(*identity)) error {
	f.amending.Lock()
	defer f.amending.Unlock()
	found, err := f.readIdentity()
	if err != nil {
		return err
	}
	change(&found)
	return f.writeIdentity(found)
}

func (i identity) sum() uint64 {
	summed := fmt.Appendf(nil, "%d %q %q %q %q %q %d", i.Format, i.Owner.Cluster, i.Owner.Site, i.Owner.Name, i.Owner.Layout, i.Place, i.Boots)
	if i.SiteID != 0 {
		summed = fmt.Appendf(summed, " %d", i.SiteID)
	}
	return xxhash.Sum64(summed)
}

// hasFlippedFormat reports whether the format is one bit from a known one, under which the checksum is right.
func (i identity) hasFlippedFormat() bool {
	found := i.Format
	for i.Format = 1; i.Format <= format; i.Format++ {
		if bits.OnesCount(uint(found^i.Format)) == 1 && i.Checksum == i.sum() {
			return true
		}
	}
	return false
}

// readIdentity does not take another format for damage, whatever else the file holds.
func (f *Folder) readIdentity() (found identity, _ error) {
	data, err := f.Read(identityFile)
	if err != nil {
		return found, err
	}
	err = json.Unmarshal(data, &found)
	if found.Format <= format && (err != nil || found.Checksum != found.sum()) || found.hasFlippedFormat() {
		return found, ErrDamaged
	}
	return found, nil
}

// Path returns the path of something in the folder.
func (f *Folder) Path(name string) string { return f.fs.PathJoin(f.dir, name) }

// Has reports whether something is known to be in the folder.
func (f *Folder) Has(name string) bool {
	_, err := f.fs.Stat(f.Path(name))
	return err == nil
}

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }

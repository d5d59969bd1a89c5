package seeded

import (
	"bytes"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// These are the same disk, after harm to some of its files.
const (
	diskDamaged    scenario.Disk = "damaged"
	diskUnreadable scenario.Disk = "unreadable"
)

var harms = map[scenario.Disk]func(vfs.FS, dice) (harmed string, _ error){diskDamaged: damage, diskUnreadable: spoil}

// mostDamages is how often a server recovers from damage before it gives its disk up.
const mostDamages = 3

// disks is what a killed machine's disk is drawn from.
var disks = []scenario.Disk{scenario.DiskSame, scenario.DiskSynced, scenario.DiskSynced, scenario.DiskOld, scenario.DiskEmpty}

// The parts of a data folder.
var (
	storeDir   = path.Join(dataDir, "store")
	segmentDir = path.Join(dataDir, "segments")
	logDir     = path.Join(dataDir, "log", "log")
	smallFiles = []string{path.Join(dataDir, "site-map"), path.Join(dataDir, "control-state")}
)

// copyOf keeps what was flushed, and about this much of the other blocks and names.
func (m *machine) copyOf(disk *vfs.MemFS, percent int) *vfs.MemFS {
	if disk == nil {
		return vfs.NewCrashableMem()
	}
	return fault.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: newDice(m.dice.Uint64(), 0).Rand})
}

// restore returns a version of the machine's disk, or a better one if the site could not bear the loss.
func (m *machine) restore(version scenario.Disk) *vfs.MemFS {
	if version == scenario.DiskOld && m.carried && m.day.has(BadSectors) && m.luck.oneIn(2) {
		version = diskUnreadable // The record already allows for the loss of a tractor's old disk.
	}
	worn := harms[version] != nil && m.damages >= mostDamages
	if worn || version != scenario.DiskSame && version != scenario.DiskSynced && !m.site.allowLoss(m) {
		version = scenario.DiskSynced
	}
	m.log.Info("starting", "server", m.cfg.Name, "disk", version)
	harm := harms[version]
	if harm == nil {
		return m.copyOf(m.disks[version], 100)
	}
	m.damages++
	disk := m.copyOf(m.disks[scenario.DiskSame], 100)
	harmed, err := harm(disk, m.dice)
	m.log.Info("damaged", "server", m.cfg.Name, "what", harmed, "error", err) // It may not have the file yet.
	if strings.HasPrefix(harmed, storeDir+"/") || strings.HasPrefix(harmed, segmentDir+"/") {
		m.scarred.Store(true)
	}
	return m.copyOf(disk, 100)
}

// damage garbles a file, or deletes a file or a folder.
func damage(disk vfs.FS, d dice) (harmed string, err error) {
	if harmed = pick(d, smallFiles...); !d.oneIn(4) {
		harmed = someFile(disk, pick(d, logDir, storeDir), d)
	}
	if d.oneIn(2) {
		return harmed, garble(disk, harmed, d)
	}
	harmed = pick(d, harmed, harmed, harmed, storeDir, logDir)
	return harmed + " deleted", errors.Join(disk.RemoveAll(harmed), env.SyncDir(disk, path.Dir(harmed)))
}

// spoil makes one sector of a file unreadable.
func spoil(disk vfs.FS, d dice) (harmed string, err error) {
	for range 20 { // Many files are empty.
		harmed = someFile(disk, dataDir, d)
		if err = fault.SpoilSector(disk, harmed, d.Rand); err == nil {
			break
		}
	}
	return harmed, err
}

// someFile returns the name that it is given, unless that is a folder with something in it.
func someFile(disk vfs.FS, name string, d dice) string {
	inside, _ := disk.List(name)
	if slices.Sort(inside); len(inside) == 0 {
		return name
	}
	return someFile(disk, path.Join(name, pick(d, inside...)), d)
}

// garble flips a bit, or zeroes all that follows it.
func garble(disk vfs.FS, name string, d dice) error {
	if info, err := disk.Stat(name); err != nil || info.IsDir() {
		return err
	}
	file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	used := len(bytes.TrimRight(data, "\x00"))
	if err != nil || used == 0 {
		return err
	}
	if at := d.IntN(used); d.oneIn(2) {
		data[at] ^= 1 << d.IntN(8)
	} else {
		clear(data[at:])
	}
	_, err = file.WriteAt(data, 0)
	return err
}

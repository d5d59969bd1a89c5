package launch

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapShare leaves some of a cgroup's memory to what Go does not count.
const heapShare = 0.9

const unlimited uint64 = math.MaxUint64

// cgroupLimit is the size at which the process is killed or throttled, whichever is less.
func cgroupLimit() (uint64, error) {
	least := memoryHigh(os.DirFS("/"))
	if most, err := memlimit.FromCgroup(); err == nil {
		least = min(least, most)
	}
	if least == unlimited {
		return 0, memlimit.ErrNoLimit
	}
	return least, nil
}

// memoryHigh is the least memory.high of the process's cgroup and those above it. Only version 2 has that.
func memoryHigh(root fs.FS) uint64 {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	least := unlimited
	for line := range strings.Lines(string(groups)) {
		own, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for group, more := path.Clean("/"+own), isUnified; more; group, more = path.Dir(group), group != "/" {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.high"))
			if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, bytes)
			}
		}
	}
	return least
}

// limitHeap has Go collect garbage before the process reaches a limit, unless GOMEMLIMIT is set or the program has chosen one.
func limitHeap(limit memlimit.Provider) (undo func()) {
	bytes, err := limit()
	if err != nil || os.Getenv("GOMEMLIMIT") != "" || debug.SetMemoryLimit(-1) != math.MaxInt64 {
		return func() {}
	}
	debug.SetMemoryLimit(int64(heapShare * float64(min(bytes, math.MaxInt64))))
	return func() { debug.SetMemoryLimit(math.MaxInt64) }
}

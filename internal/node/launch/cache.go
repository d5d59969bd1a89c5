package launch

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// The default size of the caches is a share of the process's memory, up to a bound.
// The collector's room and the store's buffers come on top, and the journals need the page cache.
const (
	cacheShare       = 4
	mostDefaultCache = 4 << 30
)

// cacheBytes is the size that the setting gives, or else the one that suits the least of the limits that are known.
func cacheBytes(settingMiB int, limits ...memlimit.Provider) int64 {
	if settingMiB > 0 {
		return int64(settingMiB) << 20
	}
	size := uint64(mostDefaultCache)
	for _, limit := range limits {
		if bytes, err := limit(); err == nil {
			size = min(size, bytes/cacheShare)
		}
	}
	return int64(size)
}

func goMemoryLimit() (uint64, error) { return uint64(debug.SetMemoryLimit(-1)), nil }

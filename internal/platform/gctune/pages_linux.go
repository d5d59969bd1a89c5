package gctune

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// hugeBytes is about as large as a server's heap gets with few subjects.
	hugeBytes = 1 << 30
	// pieceBytes bounds what Go clears when a piece overlaps memory that was in use.
	pieceBytes = 8 << 20
	// leastMemory keeps the request for it far from what a kernel might refuse.
	leastMemory = 4 * hugeBytes
)

// askForHugePages marks the addresses that the heap will grow into, on a kernel that gives
// huge pages only on request. A step touches dozens of scattered objects, and a virtual
// machine pays dearly for each miss of the page table's cache. Unused memory stays untouched.
func askForHugePages(moreBytes int64) {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil || float64(machine.Totalram)*float64(machine.Unit) < leastMemory ||
		!says("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || says("/proc/sys/vm/overcommit_memory", "2") ||
		strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || limited(unix.RLIMIT_AS) || limited(unix.RLIMIT_DATA) {
		return
	}
	total := int64(float64(machine.Totalram) * float64(machine.Unit))
	pieces := make([][]byte, min(hugeBytes+moreBytes, total/4, debug.SetMemoryLimit(-1)/2)/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // Small pages will do.
	}
	debug.FreeOSMemory()
}

func says(path, text string) bool {
	setting, _ := os.ReadFile(path)
	return strings.Contains(string(setting), text)
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}

package env

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A machine is crowded if other processes use crowdedShare of the cores that this one may.
	crowdedShare = 2.0 / 3
	// The kernel counts in hundredths of a second, so a verdict takes at least crowdSpan. A reading that is staleAfter old gives none.
	crowdSpan, staleAfter = 50 * time.Millisecond, time.Second
)

// coreUse is a reading of the cores that the process may use. Its times are in seconds.
type coreUse struct {
	at             time.Time
	all, idle, own float64
}

func readCoreUse() (use coreUse) {
	use.at = time.Now()
	var allowed unix.CPUSet
	var own unix.Rusage
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil || unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
		return use
	}
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, idle, disk, irq, softIRQ, stolen float64
		_, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f", &core, &user, &nice, &system, &idle, &disk, &irq, &softIRQ, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed.IsSet(core) {
			use.idle += (idle + disk) / 100
			use.all += (user + nice + system + idle + disk + irq + softIRQ + stolen) / 100
		}
	}
	use.own = time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	return use
}

func (u coreUse) crowdedSince(last coreUse) bool {
	all := u.all - last.all
	return u.at.Sub(last.at) < staleAfter && all > 0 && all-(u.idle-last.idle)-(u.own-last.own) >= crowdedShare*all
}

// crowding returns Env.Crowded.
func crowding() func() bool {
	var (
		mu      sync.Mutex
		last    coreUse
		crowded bool
	)
	return func() bool {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last.at) >= crowdSpan {
			now := readCoreUse()
			last, crowded = now, now.crowdedSince(last)
		}
		return crowded
	}
}

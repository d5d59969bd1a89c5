package launch

import (
	"math"
	"runtime/debug"
	"testing"
	"testing/fstest"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestTheLeastMemoryHighAboveTheProcessCounts(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup": {Data: []byte("1:name=systemd:/other\n0::/system.slice/tessel.service\n")},
		"sys/fs/cgroup/system.slice/tessel.service/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/other/memory.high":                       {Data: []byte("1\n")},
	}
	require.Equal(t, unlimited, memoryHigh(root))
	root["sys/fs/cgroup/memory.high"] = &fstest.MapFile{Data: []byte("3000\n")}
	root["sys/fs/cgroup/system.slice/memory.high"] = &fstest.MapFile{Data: []byte("2000\n")}
	require.EqualValues(t, 2000, memoryHigh(root))
}

func TestACgroupLimitsTheHeapUnlessTheProgramHas(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	undo := limitHeap(memlimit.Limit(10 << 30))
	require.EqualValues(t, 9<<30, debug.SetMemoryLimit(-1))
	limitHeap(memlimit.Limit(5 << 30))()
	require.EqualValues(t, 9<<30, debug.SetMemoryLimit(-1))
	undo()
	require.EqualValues(t, math.MaxInt64, debug.SetMemoryLimit(-1))
}

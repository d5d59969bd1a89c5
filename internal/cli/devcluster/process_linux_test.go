package devcluster

import (
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// TestMain lets the test binary play the children.
func TestMain(m *testing.M) {
	switch {
	case slices.Contains(os.Args, "serve"):
		log.Fatal("no disk today")
	case slices.Contains(os.Args, "idle"):
		cores, _ := Cores()
		fmt.Printf("%v %q\n", cores, os.Getenv("TESSEL_DATA_DIR"))
	case slices.Contains(os.Args, "parent"):
		child := &Process{Args: []string{"idle"}, LogPath: os.DevNull}
		if err := child.Start(); err != nil {
			log.Fatal(err)
		}
		fmt.Println(child.PID())
	default:
		m.Run()
		return
	}
	time.Sleep(time.Hour)
}

// start returns a child and the first line that it printed.
func start(t *testing.T, role string, cores ...int) (*Process, string) {
	p := &Process{Name: role, Args: []string{role}, LogPath: filepath.Join(t.TempDir(), "log"), Cores: cores}
	require.NoError(t, p.Start())
	t.Cleanup(p.Kill)
	var line []byte
	require.Eventually(t, func() bool {
		line, _ = os.ReadFile(p.LogPath)
		return strings.HasSuffix(string(line), "\n")
	}, time.Minute, time.Millisecond)
	return p, strings.TrimSpace(string(line))
}

// awaitState waits for one of the kernel's letters. A process that is gone is X.
func awaitState(t *testing.T, pid int, states string) {
	require.Eventually(t, func() bool {
		stat := procfs.ProcStat{State: "X"}
		if proc, err := procfs.NewProc(pid); err == nil {
			stat, _ = proc.Stat()
		}
		return strings.ContainsAny(stat.State, states)
	}, time.Minute, time.Millisecond)
}

func TestFreezeKillAndRestart(t *testing.T) {
	t.Setenv("TESSEL_DATA_DIR", "/the/parent's")
	cores, err := Cores()
	require.NoError(t, err)
	p, line := start(t, "idle", cores[0])
	require.Equal(t, fmt.Sprintf(`[%d] ""`, cores[0]), line)
	require.Error(t, p.Start())
	usage, err := p.Usage()
	require.NoError(t, err)
	require.Positive(t, usage.PeakMemoryBytes)

	require.NoError(t, p.Freeze())
	threads, err := procfs.AllThreads(p.PID())
	require.NoError(t, err)
	for _, thread := range threads {
		stat, err := thread.Stat()
		require.NoError(t, err)
		require.Equal(t, "T", stat.State)
	}
	require.NoError(t, p.Thaw())
	awaitState(t, p.PID(), "SR")
	p.Kill()
	require.ErrorContains(t, p.Obituary(), "killed")
	require.NoError(t, p.Start())
	require.NoError(t, p.Obituary())
}

func TestChildDiesWithItsParent(t *testing.T) {
	parent, line := start(t, "parent")
	var child int
	_, err := fmt.Sscan(line, &child)
	require.NoError(t, err)
	awaitState(t, child, "SR")
	parent.Kill()
	awaitState(t, child, "XZ")
}

func TestReservedPortRefusesUntilItsOwnerListens(t *testing.T) {
	address, release, err := ReservePort(0)
	require.NoError(t, err)
	defer release()
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()

	_, err = Start(t.Context(), Options{FirstPort: listener.Addr().(*net.TCPAddr).Port})
	require.ErrorIs(t, err, ErrPort)
}

func TestFailedStartSaysWhyAndCleansUp(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	_, err := Start(t.Context(), Options{})
	require.ErrorContains(t, err, "no disk today")
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

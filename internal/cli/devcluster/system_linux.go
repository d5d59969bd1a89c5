package devcluster

import (
	"errors"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A child has a process group of its own, so that Ctrl-C reaches only the parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

func setFrozen(process *os.Process, frozen bool) error {
	if !frozen {
		return process.Signal(syscall.SIGCONT)
	}
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	// On a busy machine, threads run on for a while after the signal is sent.
	for {
		err := unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// ReservePort binds a loopback port, any free one if port is 0, without
// listening. The kernel then gives it to no one who does not ask for it by
// number, and still refuses connections while the child is down.
func ReservePort(port int) (address string, release func(), err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", nil, err
	}
	release = func() { _ = unix.Close(fd) }
	loopback := [4]byte{127, 0, 0, 1}
	err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(fd, &unix.SockaddrInet4{Addr: loopback, Port: port}))
	bound, nameErr := unix.Getsockname(fd)
	if err := errors.Join(err, nameErr); err != nil {
		release()
		return "", nil, err
	}
	return (&net.TCPAddr{IP: loopback[:], Port: bound.(*unix.SockaddrInet4).Port}).String(), release, nil
}

// Cores lists the cores that this process may use.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinSelf confines this process to some cores.
func PinSelf(cores []int) error {
	runtime.GOMAXPROCS(min(len(cores), runtime.GOMAXPROCS(0)))
	// A thread may start another before its turn comes, so repeat until none is new.
	pinned := map[int]bool{}
	for known := -1; known < len(pinned); {
		known = len(pinned)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := pinThread(thread.PID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			pinned[thread.PID] = true
		}
	}
	return nil
}

// pinThread confines a thread, or the calling one if thread is 0.
func pinThread(thread int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

func usageOf(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	status, statusErr := proc.NewStatus()
	all, listErr := procfs.AllProcs()
	usage := Usage{PeakMemoryBytes: int64(status.VmHWM)}
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil || (p.PID != pid && stat.PPID != pid) {
			continue
		}
		stat.UTime += uint(stat.CUTime + stat.CSTime) // Those of children that have ended.
		usage.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return usage, errors.Join(statusErr, listErr)
}

// Children lists the processes that a process has started, and that have not been waited for.
func Children(pid int) (children []int) {
	all, _ := procfs.AllProcs() // Without that list it knows of none.
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && pid > 0 && stat.PPID == pid {
			children = append(children, p.PID)
		}
	}
	return children
}

//go:build !linux

package devcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

var errNeedsLinux = fmt.Errorf("%w: this needs Linux", errors.ErrUnsupported)

func childAttributes() *syscall.SysProcAttr { return nil }

func setFrozen(*os.Process, bool) error { return errNeedsLinux }

// ReservePort only finds a free port: elsewhere than on Linux, a child cannot bind one that is held.
func ReservePort(port int) (address string, release func(), err error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return "", nil, err
	}
	return listener.Addr().String(), func() {}, listener.Close()
}

// Cores lists the cores that this process may use.
func Cores() ([]int, error) { return nil, errNeedsLinux }

// PinSelf confines this process to some cores.
func PinSelf([]int) error { return errNeedsLinux }

func pinThread(_ int, cores []int) error {
	if len(cores) > 0 {
		return errNeedsLinux
	}
	return nil
}

func usageOf(int) (Usage, error) { return Usage{}, errNeedsLinux }

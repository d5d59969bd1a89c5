//go:build long && linux

package blackbox

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// census remembers which process has each socket.
type census struct {
	mu     sync.Mutex
	taken  time.Time
	owners map[string]string
}

// dialler names the process that has the other end of a connection. It asks the kernel, since every process dials the
// same address and TLS hides what they say. A process that has gone has no name.
func (m *machine) dialler(conn net.Conn) string {
	asked, inode := time.Now(), inodeOf(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	socket, c := fmt.Sprintf("socket:[%d]", inode), &m.census
	c.mu.Lock()
	defer c.mu.Unlock()
	if inode == 0 || c.owners[socket] != "" || c.taken.After(asked) {
		return c.owners[socket]
	}
	// A census is dear, so all who ask at about one time share it. One for each would starve two cores.
	time.Sleep(time.Until(c.taken.Add(50 * time.Millisecond)))
	c.taken, c.owners = time.Now(), map[string]string{}
	for name, p := range m.processes {
		if proc, err := procfs.NewProc(int(p.pid.Load())); err == nil {
			files, _ := proc.FileDescriptorTargets() // It may have just ended.
			for _, file := range files {
				c.owners[file] = name
			}
		}
	}
	return c.owners[socket]
}

// inodeOf looks one socket up as sock_diag(7) describes, and gives 0 if it has closed. Reading all of /proc/net/tcp
// instead takes 80 ms on a busy machine.
func inodeOf(local, remote *net.TCPAddr) uint32 {
	type endpoints struct {
		Ports     [2][2]byte
		Addresses [2][16]byte
		Interface uint32
		Cookie    uint64
	}
	id := endpoints{Cookie: ^uint64(0)}
	for i, end := range []*net.TCPAddr{local, remote} {
		binary.BigEndian.PutUint16(id.Ports[i][:], uint16(end.Port))
		copy(id.Addresses[i][:], end.IP.To4())
	}
	query := struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               endpoints
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: id}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	var answer struct {
		Header unix.NlMsghdr
		_      [4]byte
		_      endpoints
		_      [4]uint32
		Inode  uint32
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	must(err)
	socket := os.NewFile(uintptr(fd), "sock_diag")
	defer socket.Close()
	must(binary.Write(socket, binary.NativeEndian, query))
	reply := make([]byte, 1024)
	_, err = socket.Read(reply)
	must(err)
	if _, err := binary.Decode(reply, binary.NativeEndian, &answer); err != nil || answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return answer.Inode
}

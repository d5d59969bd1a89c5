package env

import "golang.org/x/sys/unix"

// Packets is for PacketsOf.
func (s socket) Packets() (p Packets) {
	// It fails only on a connection that has closed.
	_ = s.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = Packets{Sent: info.Data_segs_out, Repeated: info.Total_retrans, Needless: info.Dsack_dups}
		}
	})
	return p
}

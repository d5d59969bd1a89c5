package env

import "net"

// Packets counts what a connection has sent, and how many of those TCP had to send again.
// Needless are the repeats of packets that turned out to be only late. All wrap round.
type Packets struct{ Sent, Repeated, Needless uint32 }

// PacketsOf looks through wrappers that have a NetConn method, as TLS does. It is zero where the system does not tell.
func PacketsOf(conn net.Conn) Packets {
	switch conn := conn.(type) {
	case interface{ Packets() Packets }:
		return conn.Packets()
	case interface{ NetConn() net.Conn }:
		return PacketsOf(conn.NetConn())
	}
	return Packets{}
}

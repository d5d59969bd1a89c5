package gateway

import (
	"net"

	"github.com/tessel-freight/tessel/internal/core/chain"
)

// TractorCaller is the SendRequest.Caller of all that the tractor of a subject forwards.
func TractorCaller(subject string) uint64 { return callerDigest("tractor", subject) }

// callerDigest is the same on every server, and never 0.
func callerDigest(sort, name string) uint64 { return chain.Digest(sort, name, nil) | 1 }

// caller is the SendRequest.Caller of a connection's requests. It stands for a credential's name, or else for an IP address.
func (c *conn) caller() uint64 {
	if known := c.callerDigest.Load(); known != 0 {
		return known
	}
	var digest uint64
	if c.proof != nil {
		digest = callerDigest("name", c.proof.id.Name)
	} else {
		address, _, _ := net.SplitHostPort(c.raw.RemoteAddr().String())
		digest = callerDigest("address", address)
	}
	c.callerDigest.Store(digest)
	return digest
}

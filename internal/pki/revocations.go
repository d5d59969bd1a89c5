package pki

import (
	"net"
	"slices"
)

// RevocationsFile is the usual name of the list.
const RevocationsFile = "revocations.pem"

// Revocations returns the signed list in use, which anyone may be given. It is nil without one.
func (k *Keys) Revocations() []byte {
	if k == nil {
		return nil
	}
	return k.current.Load().list
}

// Learn takes up a list of revocations that came from elsewhere than the keys' own file, if the
// authority signed it and it is newer. It is for keys that do not Follow their files.
func (k *Keys) Learn(list []byte) {
	old := k.current.Load()
	ring, err := k.parse(old.credential, slices.Clone(list))
	if err == nil && ring.edition.Cmp(&old.edition) > 0 {
		k.current.Store(ring)
	}
}

// Rejects says why the other end of a connection that Greet made is no longer to be trusted, if it is not.
func (k *Keys) Rejects(conn net.Conn) error {
	return k.current.Load().checkStanding(conn.(*Conn).ConnectionState().PeerCertificates[0], k.env.Clock.Now())
}

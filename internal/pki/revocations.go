package pki

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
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

// Edition is the number of the list in use, or empty if that revokes nothing.
func (k *Keys) Edition() string {
	if k == nil || len(k.current.Load().revoked) == 0 {
		return ""
	}
	return k.current.Load().edition.String()
}

// Learn takes up a list of revocations that came from elsewhere than the keys' own file, if the
// authority signed it and it is newer.
func (k *Keys) Learn(list []byte) {
	if k == nil || len(list) == 0 || bytes.Equal(list, k.Revocations()) {
		return
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	old := k.current.Load()
	ring, err := k.parse(old.credential, slices.Clone(list))
	if err == nil && ring.edition.Cmp(&old.edition) > 0 {
		k.current.Store(ring)
	}
}

// NewsAfter returns the list to pass on to whoever was last given another, or nil if there is no news.
// The connections of those whom it revokes are closed by then.
func (k *Keys) NewsAfter(given []byte) []byte {
	if k == nil {
		return nil
	}
	if ring := k.enforced.Load(); len(ring.revoked) > 0 && !bytes.Equal(ring.list, given) {
		return ring.list
	}
	return nil
}

// Folder is a process's data folder.
type Folder interface {
	Read(name string) ([]byte, error)
	Write(name string, data []byte) error
}

// Recall takes up the list that Keep has stored. If that is damaged, a server passes it on again.
func (k *Keys) Recall(folder Folder) {
	if k != nil {
		list, _ := folder.Read(RevocationsFile)
		k.Learn(list)
	}
}

// Keep stores each new list until ctx ends, so that no restart goes back to an older one.
func (k *Keys) Keep(ctx context.Context, folder Folder, log *slog.Logger) {
	var kept, failed []byte
	for k != nil && syncx.Sleep(ctx, reloadEvery/4) {
		if list := k.NewsAfter(kept); list == nil {
			continue
		} else if err := folder.Write(RevocationsFile, slices.Clone(list)); err == nil { // A file may change what it is given.
			kept = list
		} else if !bytes.Equal(list, failed) {
			failed = list
			log.Warn("storing the list of revocations", "error", err)
		}
	}
}

// Rejects says why the other end of a connection that Greet made is no longer to be trusted, if it is not.
func (k *Keys) Rejects(conn net.Conn) error {
	return k.current.Load().checkStanding(conn.(*Conn).ConnectionState().PeerCertificates[0], k.env.Clock.Now())
}

// Expiry returns when the credential at the other end of such a connection expires.
func Expiry(conn net.Conn) time.Time {
	return conn.(*Conn).ConnectionState().PeerCertificates[0].NotAfter
}

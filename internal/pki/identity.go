// Package pki is a cluster's certificates: who has which role, how they are
// issued and revoked, and the mutual TLS that proves them.
package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Role is what a credential may do.
type Role string

// Callers' roles, each of which includes the one before.
const (
	Read    Role = "read"
	Send    Role = "send"
	Operate Role = "operate"
)

// Report is the role of an outside system, which may only report on long actions. Operate includes it.
const Report Role = "report"

// The roles of the cluster's own processes.
const (
	Server  Role = "server"
	Worker  Role = "worker"
	Tractor Role = "tractor"
)

// Includes reports whether a role may do what needs another.
func (r Role) Includes(needed Role) bool {
	callers := []Role{Read, Send, Operate}
	rank := slices.Index(callers, needed)
	return r == needed || r == Operate && needed == Report || rank >= 0 && slices.Index(callers, r) > rank
}

// Identity is who a credential says that its holder is.
type Identity struct {
	Role Role
	Name string
	// Site is that of a server or worker.
	Site string
	// Subject is the one that a tractor may host.
	Subject string
	// SendTo is what a tractor's messages may address.
	SendTo Reach
	// Systems is those whose work a credential of the role Report may report on.
	Systems Systems
}

// Is reports whether two credentials are of one holder, whatever their reach.
func (id Identity) Is(other Identity) bool {
	id.SendTo, id.Systems = other.SendTo, other.Systems
	return id == other
}

func (id Identity) String() string {
	switch id.Role {
	case Server, Worker:
		return fmt.Sprintf("the %s %s of site %s", id.Role, id.Name, id.Site)
	case Tractor:
		return fmt.Sprintf("the tractor %s of %q", id.Name, id.Subject)
	}
	return fmt.Sprintf("%q with the role %s", id.Name, id.Role)
}

// Check reports what an identity lacks for its role.
func (id Identity) Check() error {
	hasSite := id.Role == Server || id.Role == Worker
	if id.Site != "" && !hasSite || id.Subject != "" && id.Role != Tractor {
		return errors.New("only a server or worker is tied to a site, and only a tractor to a subject")
	}
	if id.SendTo != "" && id.Role != Tractor {
		return errors.New("only a tractor's credential names what it may send to")
	}
	if id.Role != Report && id.Systems != "" {
		return errors.New("only a credential of the role report names systems")
	}
	if err := id.Systems.check(); id.Role == Report && err != nil {
		return err
	}
	switch id.Role {
	case Read, Send, Operate, Report:
		if id.Name == "" || len(id.Name) > maxNameBytes {
			return fmt.Errorf("a caller's name has 1 to %d bytes", maxNameBytes)
		}
		return subject.CheckText("name", id.Name)
	case Server, Worker:
		return errors.Join(subject.CheckLabel("name", id.Name), subject.CheckLabel("site", id.Site))
	case Tractor:
		_, err := subject.Parse(id.Subject)
		return errors.Join(subject.CheckLabel("name", id.Name), err, id.SendTo.check())
	}
	return fmt.Errorf("role %q is not read, send, operate, report, server, worker or tractor", id.Role)
}

// maxNameBytes is what X.509 allows a common name.
const maxNameBytes = 64

// An identity is stored in its certificate as a URI: tessel:1?role=...
const (
	uriScheme = "tessel"
	uriFormat = "1"
)

func (id Identity) uri() *url.URL {
	fields := url.Values{"role": {string(id.Role)}, "name": {id.Name}, "site": {id.Site}, "subject": {id.Subject}, "send_to": {string(id.SendTo)}}
	if id.Role == Report {
		fields.Set("systems", string(id.Systems))
	}
	return &url.URL{Scheme: uriScheme, Opaque: uriFormat, RawQuery: fields.Encode()}
}

func identityOf(certificate *x509.Certificate) (Identity, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == uriScheme && uri.Opaque == uriFormat {
			fields := uri.Query()
			id := Identity{Role(fields.Get("role")), fields.Get("name"), fields.Get("site"), fields.Get("subject"), Reach(fields.Get("send_to")), Systems(fields.Get("systems"))}
			if id.Role == Tractor && !fields.Has("send_to") {
				id.SendTo = Everywhere
			}
			if id.Role == Report && !fields.Has("systems") {
				id.Systems = AnySystem
			}
			return id, id.Check()
		}
	}
	return Identity{}, fmt.Errorf("the certificate of %.64q names no role that this version knows", certificate.Subject.CommonName)
}

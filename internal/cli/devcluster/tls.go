package devcluster

import (
	"path/filepath"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/ca"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// secure gives a new cluster an authority, and an operator's credential.
func (c *Cluster) secure() (err error) {
	if c.issuer, err = ca.Create(filepath.Join(c.Dir, "trust"), "local"); err != nil {
		return err
	}
	c.Credential = c.issuer.Path(ca.OperatorFile)
	if _, err = c.issuer.Issue(c.Credential, pki.Identity{Role: pki.Operate, Name: "operator"}, nil, ca.DefaultLife); err != nil {
		return err
	}
	c.keys, err = pki.Load(env.Real(), pki.Files{Credential: c.Credential})
	return err
}

// enrol returns the paths for a process's settings, which are empty without TLS.
func (c *Cluster) enrol(id pki.Identity) (credential, revocations string, err error) {
	if c.issuer == nil {
		return "", "", nil
	}
	credential = c.issuer.Path(id.Name + ".pem")
	_, err = c.issuer.Issue(credential, id, []string{"127.0.0.1"}, ca.DefaultLife)
	return credential, c.issuer.Path(ca.RevocationsFile), err
}

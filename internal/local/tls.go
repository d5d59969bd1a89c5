package local

import (
	"path/filepath"

	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/issuer"
	"github.com/tessel-freight/tessel/internal/trust"
)

// secure gives a new cluster an authority, and an operator's credential.
func (c *Cluster) secure() (err error) {
	if c.issuer, err = issuer.Create(filepath.Join(c.Dir, "trust"), "local"); err != nil {
		return err
	}
	c.Credential = c.issuer.Path(issuer.OperatorFile)
	if _, err = c.issuer.Issue(c.Credential, trust.Identity{Role: trust.Operate, Name: "operator"}, nil, issuer.DefaultLife); err != nil {
		return err
	}
	c.keys, err = trust.Load(env.Real(), trust.Files{Credential: c.Credential})
	return err
}

// enrol returns the paths for a process's settings, which are empty without TLS.
func (c *Cluster) enrol(id trust.Identity) (credential, revocations string, err error) {
	if c.issuer == nil {
		return "", "", nil
	}
	credential = c.issuer.Path(id.Name + ".pem")
	_, err = c.issuer.Issue(credential, id, []string{"127.0.0.1"}, issuer.DefaultLife)
	return credential, c.issuer.Path(issuer.RevocationsFile), err
}

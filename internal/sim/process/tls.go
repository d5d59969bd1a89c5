package process

import (
	"path/filepath"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/ca"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// operatorName is that of the credential with which callers, readers and operators work.
const operatorName = "operator"

// secure makes an authority in a new folder, and a credential for everyone in a plan.
func (s *setup) secure(plan *scenario.Plan, dir string) error {
	folder, err := ca.Create(dir, "sim")
	if err != nil {
		return err
	}
	s.Trust = dir
	everyone := []pki.Identity{{Role: pki.Operate, Name: operatorName}}
	for _, site := range plan.Sites {
		for _, number := range site.Servers {
			everyone = append(everyone, pki.Identity{Role: pki.Server, Name: plan.ServerName(number), Site: site.Name})
		}
		for _, number := range site.Tractors {
			everyone = append(everyone, pki.Identity{Role: pki.Tractor, Name: plan.TractorName(number), Subject: plan.SubjectID(number), SendTo: pki.Everywhere})
		}
	}
	for _, id := range everyone {
		if _, err := folder.Issue(s.files(id.Name).Credential, id, nil, ca.DefaultLife); err != nil {
			return err
		}
	}
	return nil
}

// files is zero in a run without TLS.
func (s *setup) files(name string) pki.Files {
	if s.Trust == "" {
		return pki.Files{}
	}
	return pki.Files{Credential: filepath.Join(s.Trust, name+".pem"), Revocations: filepath.Join(s.Trust, ca.RevocationsFile)}
}
